"""The client against `livejoin up`, from `LIVEJOIN_BINARY` or else from Cargo's debug directory."""

import asyncio
import json
import os
import random
import signal
import subprocess
import tempfile
import unittest
from decimal import Decimal
from pathlib import Path

import aiohttp
from livejoin import LiveClient, LiveError, ResumeState

BINARY_PATH = os.environ.get("LIVEJOIN_BINARY", Path(__file__).parents[3] / "target/debug/livejoin")
SECRET = "a secret for tests, with 32 bytes or more"
ENVIRONMENT = {"LIVEJOIN_JWT_SECRET": SECRET, "LIVEJOIN_ADMIN_TOKEN": SECRET}
SCHEMA = "CREATE TABLE cards (id int PRIMARY KEY, owner text NOT NULL, rank int NOT NULL);"
QUERIES = """-- name: cards
SELECT id, rank FROM cards WHERE owner = :owner ORDER BY rank, id;
-- name: numbers
SELECT :amount::numeric AS amount, '[0.5, 0.12345678901234567890]'::jsonb AS list;
-- name: floats
SELECT :value::float8 AS value, '[1.00000000000000000001e+22]'::json AS list;"""
TIMEOUT_S = 60


def sign_token(lifetime="1h"):
    return subprocess.check_output([BINARY_PATH, "token", f"--lifetime={lifetime}"], env=ENVIRONMENT, text=True).strip()


class ClientTest(unittest.IsolatedAsyncioTestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.directory / "schema.sql").write_text(SCHEMA)
        (cls.directory / "queries.sql").write_text(QUERIES)
        command = [BINARY_PATH, "up", "--app=.", "--port=0", "--log-servers=1", "--primaries=1", "--engines=1"]
        process = subprocess.Popen(command, cwd=cls.directory, env=ENVIRONMENT, stderr=subprocess.PIPE, text=True)
        cls.addClassCleanup(process.communicate)
        cls.addClassCleanup(process.terminate)
        assert any("livejoin is ready" in line for line in process.stderr)

    def read_manifest(self):
        return json.loads((self.directory / "state/cluster.json").read_text())

    def subscribe(self, query, params, token=None, state=None):
        results = LiveClient(self.read_manifest()["gateway_urls"], token or sign_token()).subscribe(
            query, params, state=state
        )
        return results

    async def post_request(self, path, body):
        url = f"{self.read_manifest()['primary_urls'][0]}/v1/{path}"
        async with aiohttp.request("POST", url, json=body, headers={"authorization": f"Bearer {SECRET}"}) as response:
            return tuple((await response.json())["version"])

    async def insert_card(self, card_id, owner):
        row = {"id": card_id, "owner": owner, "rank": 0}
        return await self.post_request("transactions", {"operations": [{"op": "insert", "table": "cards", "row": row}]})

    async def read_until(self, results, predicate):
        async with asyncio.timeout(TIMEOUT_S):
            while not predicate(result := await anext(results)):
                pass
        return result

    async def test_follow_random_changes_through_a_gateway_kill_and_a_rewind(self):
        results, generator, ranks, history = self.subscribe("cards", {"owner": "a"}), random.Random(1), {}, []
        self.assertEqual((await anext(results)).rows, ())
        for step in range(60):
            card_id, rank = generator.randrange(12), generator.randrange(10**6)
            if card_id not in ranks:
                operation = {"op": "insert", "row": {"id": card_id, "owner": "a", "rank": rank}}
            elif rank % 3:
                operation = {"op": "update", "key": {"id": card_id}, "set": {"rank": rank}}
            else:
                operation = {"op": "delete", "key": {"id": card_id}}
            ranks[card_id] = rank
            if operation["op"] == "delete":
                del ranks[card_id]
            if step == 30:
                os.kill(
                    next(node["pid"] for node in self.read_manifest()["nodes"] if node["role"] == "gateway"),
                    signal.SIGKILL,
                )
                await self.read_until(results, lambda result: result.stale_cause == "disconnected")
            version = await self.post_request("transactions", {"operations": [{"table": "cards", **operation}]})
            history.append((version, tuple({"id": key, "rank": ranks[key]} for key in sorted(ranks, key=ranks.get))))
            result = await self.read_until(results, lambda result: result.version >= history[-1][0])
            self.assertEqual((result.rows, result.reset), (history[-1][1], None))
        (timeline, position), expected_rows = history[40]
        await self.post_request("admin/rewind", {"timeline": timeline, "position": position})
        result = await self.read_until(results, lambda result: result.version.timeline > timeline)
        self.assertEqual((result.rows, result.reset), (expected_rows, "rewind"))

    async def test_resume_with_the_same_row_objects_after_the_token_has_expired(self):
        lifetimes, state = iter(["3s", "1h"]), ResumeState()

        async def get_token():
            return sign_token(next(lifetimes))

        await self.insert_card(100, "b")
        results = self.subscribe("cards", {"owner": "b"}, get_token, state)
        first_result = await self.read_until(results, lambda result: result.rows)
        await self.read_until(results, lambda result: result.stale_cause == "disconnected")
        await self.insert_card(101, "b")
        for subscription in [results, self.subscribe("cards", {"owner": "b"}, state=state)]:
            result = await self.read_until(subscription, lambda result: len(result.rows) == 2)
            self.assertIs(result.rows[0], first_result.rows[0])

    async def test_keep_every_digit(self):
        result = await anext(self.subscribe("numbers", {"amount": Decimal("0.10")}))
        self.assertEqual(result.rows, ({"amount": "0.10", "list": [0.5, Decimal("0.12345678901234567890")]},))

    async def test_return_each_double_precision_value_as_a_float(self):
        for value in [1e23, -1e23, 8.41e21, 2e23, 5e-324, 0.1]:
            (row,) = (await anext(self.subscribe("floats", {"value": value}))).rows
            self.assertEqual((type(row["value"]), row["value"]), (float, value))
            self.assertEqual(row["list"], [Decimal("1.00000000000000000001e+22")])

    async def test_raise_errors_that_a_retry_cannot_cure(self):
        for query, token, expected_code in [("missing", None, "unknown_query"), ("cards", "wrong", "unauthorized")]:
            with self.assertRaises(LiveError) as context:
                await anext(self.subscribe(query, {"owner": "a"}, token))
            self.assertEqual(context.exception.code, expected_code)
