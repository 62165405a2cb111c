#!/usr/bin/env python3
"""Records clients of a cluster that follows PostgreSQL under faults, and checks every result at every version.

The expected results come from a second replication slot, with `test_decoding`. Needs root, nftables, and the packages
aiohttp, psycopg and zstandard. The fault `failover` needs PostgreSQL 17 or later. Exits with status 1 after a violation.
"""

import argparse
import asyncio
import contextlib
import json
import pickle
import random
import re
import signal
import sys
import time
import uuid
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import aiohttp
import application
import psycopg  # type: ignore[import-not-found, unused-ignore]
from branches import Branch, VersionMap
from check import Event, Recording, check_recording
from cluster import PRIVATE_PORT, ROLES, WAIT_TIMEOUT_S, Cluster, Database, wait_until
from network import enter_network_namespace
from tab import Observation, Subscription, Tab, create_view

NODE_FAULTS = [
    f"{action}:{role}" for action in ("kill", "pause", "throttle", "terminate", "partition") for role in ROLES
]
DATABASE_FAULTS = ["terminate_sender", "crash_database", "reload", "lossy_failover"]
STALL_POLL_INTERVAL_S = 0.01
METRIC_PATTERN = re.compile(
    r"^livejoin_(\w*(?:reloads|table_copies|standbys|gateway_views|standby_views|violations|broken_chains)\w*)\S* (\S+)$",
    re.MULTILINE,
)


class Run:
    def __init__(self, options: argparse.Namespace, http: aiohttp.ClientSession) -> None:
        self.options, self.http, self.recording = options, http, Recording()
        self.database = Database(options, options.output_directory / "postgres")
        self.cluster = Cluster(options, options.output_directory, http)
        self.generator = random.Random(options.seed)
        self.recording.branches.append(Branch(options.output_directory / "changes-0.txt"))
        self.decoded_position = 0
        self.decoding_lock = asyncio.Lock()
        # Each has the index of its branch, a transaction id and its `sync_version`.
        self.confirmations: list[tuple[int, int, list[int]]] = []
        self.is_writing = True

    async def record_event(self, name: str, action: Awaitable[Any], gateway_url: str | None = None) -> None:
        start_time = time.monotonic()
        try:
            await action
        finally:
            self.recording.events.append(Event(name, start_time, time.monotonic(), gateway_url))
            print(time.strftime("%T"), name, f"{time.monotonic() - start_time:.1f} s", file=sys.stderr)

    async def commit_transaction(self, connection: Any, statements: str) -> int:
        branch = self.recording.branches[-1]
        cursor = await connection.execute(f"BEGIN; {statements}; SELECT txid_current()")
        while cursor.nextset():
            pass
        [(transaction_id,)] = await cursor.fetchall()
        await connection.execute("COMMIT")
        branch.acknowledgement_times[transaction_id] = time.monotonic()
        return int(transaction_id)

    async def repeat_step(self, step: Callable[[Any], Awaitable[None]], interval_s: float) -> None:
        """Calls `step` with a connection, which is replaced after an error, until the writes end."""
        while self.is_writing and interval_s:
            try:
                async with await self.database.connect() as connection:
                    while self.is_writing:
                        await asyncio.sleep(interval_s * self.generator.uniform(0.5, 1.5))
                        await step(connection)
            except psycopg.Error as error:
                self.recording.counts[f"database error {type(error).__name__}"] += 1
                await asyncio.sleep(0.05)

    def create_small_transaction(self) -> str:
        statements = [application.create_small_statement(self.generator) for _ in range(self.generator.randint(1, 3))]
        return "; ".join(["SET LOCAL lock_timeout = 50", *statements])

    async def write_small(self, connection: Any) -> None:
        await self.commit_transaction(connection, self.create_small_transaction())

    async def write_large(self, connection: Any) -> None:
        name, statements = application.create_large_transaction(self.generator, self.options.large_prefix)
        await self.record_event(f"large {name}", self.commit_transaction(connection, statements))
        self.recording.counts["finished large transactions"] += 1

    async def write_migration(self, connection: Any) -> None:
        name, statements = application.create_migration(self.generator)
        await self.record_event(name, self.commit_transaction(connection, statements))

    async def confirm_write(self, connection: Any, statements: str) -> list[int] | None:
        """Commits `statements` with a mutation id, and returns the `sync_version` of a source that confirms it."""
        mutation_id = uuid.uuid4()
        message = f"SELECT pg_logical_emit_message(true, 'livejoin.mutation', '{mutation_id}')"
        branch_index = len(self.recording.branches) - 1
        transaction_id = await self.commit_transaction(connection, f"{message}; {statements}")
        for url in self.cluster.read_manifest()["primary_urls"]:
            if text := await self.cluster.fetch_text(f"{url}/v1/status?mutation_id={mutation_id}"):
                version: list[int] = json.loads(text)["sync_version"]
                self.recording.branches[branch_index].confirmed_versions[transaction_id] = (version[0], version[1])
                self.confirmations.append((branch_index, transaction_id, version))
                return version
        return None

    async def read_own_write(self, connection: Any) -> None:
        if not await self.confirm_write(connection, self.create_small_transaction()):
            return
        # An earlier commit may have been lost since.
        confirmation = self.generator.choice([self.confirmations[-1], self.generator.choice(self.confirmations[-30:])])
        branch_index, transaction_id, version = confirmation
        view = create_view(self.generator, self.generator.randrange(application.USER_COUNT))
        url = self.generator.choice(self.cluster.read_manifest()["gateway_urls"]) + "/v1/query"
        body = {"query": view.query, "params": json.loads(view.params_json), "minimum_version": version}
        headers = {"Authorization": f"Bearer {self.cluster.sign_token(view.user_id)}"}
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self.http.post(url, json=body, headers=headers) as response:
                answer = await response.json()
            self.recording.counts[f"one-shot status {response.status}"] += 1
            if response.status == 200:
                assert answer["version"] >= version, f"answer at {answer['version']} for minimum_version {version}"
                observation = Observation(tuple(answer["version"]), json.dumps(answer["rows"]), 0, None, None)
                self.recording.subscriptions.append(Subscription(view, observations=[observation], end_time=0))
                self.recording.read_writes.append((observation.version, branch_index, transaction_id))

    async def deploy_queries(self, _connection: Any) -> None:
        queries = application.QUERIES | {"added": self.generator.choice(application.ADDED_QUERIES)}
        (self.cluster.directory / "app/queries.sql").write_text(application.format_queries(queries))

        async def run_deploy() -> None:
            is_applied = await self.cluster.run_command("deploy", "--app=app", "--allow-breaking")
            self.recording.counts["applied deploys" if is_applied else "failed deploys"] += 1

        await self.record_event("deploy", run_deploy())

    async def record_stalls(self) -> None:
        while True:
            due_time = time.monotonic() + STALL_POLL_INTERVAL_S
            await asyncio.sleep(STALL_POLL_INTERVAL_S)
            if time.monotonic() > due_time + STALL_POLL_INTERVAL_S:
                self.recording.stalls.append((due_time, time.monotonic()))

    async def read_changes(self, connection: Any) -> None:
        async with self.decoding_lock:
            await self.append_changes(connection)

    async def append_changes(self, connection: Any) -> None:
        """Appends to the newest branch before it advances the slot, and skips the commits that a failover repeats."""
        query = "SELECT (lsn - '0/0')::bigint, data FROM pg_logical_slot_peek_changes('model', NULL, NULL)"
        lines = []
        with self.recording.branches[-1].changes_path.open("a") as file:
            async with connection.cursor("changes", withhold=True) as cursor:
                await cursor.execute(query)
                while rows := await cursor.fetchmany(2000):
                    for position, text in rows:
                        lines.append(f"{position} {text}\n" * (not text.startswith("message")))
                        if text.startswith("COMMIT"):
                            file.writelines(lines if position > self.decoded_position else [])
                            self.decoded_position, lines = max(self.decoded_position, position), []
        lsn = f"'0/0'::pg_lsn + {self.decoded_position}"
        slot = f"FROM pg_replication_slots WHERE slot_name = 'model' AND confirmed_flush_lsn < {lsn}"
        await connection.execute(f"SELECT pg_replication_slot_advance(slot_name, {lsn}) {slot}")

    async def drop_slot(self) -> bool:
        slot = "FROM pg_replication_slots WHERE slot_name = 'livejoin'"
        await self.database.run_sql(
            f"SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name) {slot}"
        )
        return True

    async def crash_database(self) -> None:
        await self.database.stop_server(self.database.ports[0])
        await self.database.start_server(self.database.ports[0])

    async def fail_over_with_loss(self) -> None:
        """Promotes the stopped standby, once the model has the commits that only the primary had."""
        database, branches = self.database, self.recording.branches
        await database.stop_server(database.ports[0])
        async with self.decoding_lock:
            await database.start_server(database.ports[0], is_private=True)
            async with await database.connect(PRIVATE_PORT) as connection:
                await self.append_changes(connection)
            await database.stop_server(database.ports[0])
            self.decoded_position = switch_lsn = await database.promote_stopped_standby()
            path = self.options.output_directory / f"changes-{len(branches)}.txt"
            branches.append(await asyncio.to_thread(branches[-1].create_successor, path, switch_lsn, time.time()))
        await database.start_server(database.ports[0])

    async def inject_fault(self, fault: str) -> None:
        action, _, role = fault.partition(":")
        if role:
            node = self.generator.choice(self.cluster.get_nodes(role))
            if action == "pause":
                operation = self.cluster.pause_node(node, self.generator.choice([0.5, 2, 5, 9]))
            elif action == "throttle":
                operation = self.cluster.throttle_node(node, self.generator.choice([5, 15]))
            elif action == "partition":
                operation = self.cluster.partition_node(node, self.database.ports, self.generator)
            else:
                operation = self.cluster.restart_node(node, signal.SIGKILL if action == "kill" else signal.SIGTERM)
            is_stalled_gateway = role == "gateway" and action in ("pause", "throttle")
            urls = self.cluster.read_manifest()["gateway_urls"]
            url = urls[int(node["name"].removeprefix("gateway-"))] if is_stalled_gateway else None
            await self.record_event(f"{action} {role}", operation, url)
        elif fault == "terminate_sender":
            query = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = 'livejoin'"
            await self.record_event(fault, self.database.run_sql(query))
        elif fault == "crash_database":
            await self.record_event(fault, self.crash_database())
        elif fault == "reload":
            await self.record_event(fault, wait_until("the slot is dropped", self.drop_slot))
        elif fault == "lossy_failover":
            await self.record_event("base backup", self.database.create_standby(delays_slots=False))
            await asyncio.sleep(self.generator.uniform(0, 3))
            await self.database.stop_server(self.database.ports[1], "fast")
            await asyncio.sleep(self.generator.uniform(0.2, 4))
            await self.record_event("reload after a lossy failover", self.fail_over_with_loss())
        elif fault == "failover":
            await self.database.create_standby(delays_slots=True)
            await wait_until("the slots are synchronized", self.database.has_synchronized_slots)
            await asyncio.sleep(self.generator.uniform(0, 5))
            await self.record_event(fault, self.database.promote_standby())

    async def inject_faults(self) -> None:
        """Injects each fault once before it repeats any."""
        deadline, faults = time.monotonic() + self.options.duration, list[str]()
        while time.monotonic() < deadline and self.options.faults:
            await asyncio.sleep(self.options.fault_interval * self.generator.uniform(0.2, 1.8))
            faults = faults or self.generator.sample(self.options.faults, len(self.options.faults))
            await self.inject_fault(faults.pop())

    async def upgrade_cluster(self) -> None:
        for role in ROLES:
            for name in [node["name"] for node in self.cluster.get_nodes(role)]:
                [node] = [node for node in self.cluster.get_nodes(role) if node["name"] == name]
                await self.record_event("upgrade", self.cluster.upgrade_node(node))
        self.options.binary = self.options.next_binary
        finalization = wait_until("finalize-upgrade", lambda: self.cluster.run_command("finalize-upgrade"))
        await self.record_event("upgrade", finalization)

    async def wait_for_tabs(self, tabs: list[Tab]) -> None:
        version: list[int] = []

        async def has_version() -> bool:
            async with await self.database.connect() as connection:
                version[:] = await self.confirm_write(connection, "SELECT 1") or []
            return bool(version)

        await wait_until("a source confirms the last commit", has_version)
        # No `sync` is sent, since it could deliver a change that would not have come. An empty update takes up to 20 s.
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while time.monotonic() < deadline and not all(tab.has_reached(version) for tab in tabs):
            await asyncio.sleep(0.1)

    async def read_final_results(self) -> None:
        async with await self.database.connect() as connection:
            await self.read_changes(connection)
            await connection.execute("SET ROLE subscriber")
            for view in {item.view for item in self.recording.subscriptions if item.end_time is None}:
                if view.query not in ("filtered", "guarded", "livejoin.mutations"):
                    query = application.QUERIES[view.query]
                    for name, value in (json.loads(view.params_json) | {"jwt_user": view.user_id}).items():
                        query = query.replace(f":{name}", f"'{value}'")
                    await connection.execute(f"SET request.jwt.claims = '{json.dumps({'sub': view.user_id})}'")
                    rows = await (await connection.execute(f"SELECT to_json(q) FROM ({query}) q")).fetchall()
                    self.recording.final_results[view] = json.dumps([list(row.values()) for (row,) in rows])

    async def read_version_map(self) -> bool:
        for url in self.cluster.read_manifest()["primary_urls"]:
            if text := await self.cluster.fetch_text(f"{url}/v1/status"):
                log_path = self.cluster.directory / "up.log"
                self.recording.versions = VersionMap(self.recording.branches, log_path, json.loads(text)["forks"])
        return self.recording.versions is not None

    async def count_metrics(self) -> None:
        for node in self.cluster.read_manifest()["nodes"]:
            for name, value in METRIC_PATTERN.findall(
                await self.cluster.fetch_text(node["http_url"] + "/metrics") or ""
            ):
                self.recording.counts[f"metric {name}"] += int(float(value))

    async def record_history(self) -> None:
        options = self.options
        await self.database.create_primary()
        tabs = [Tab(index, options.seed, self.recording.counts) for index in range(options.tabs)]
        async with asyncio.TaskGroup() as group:
            # These writes run during the first snapshot too.
            writers = [group.create_task(self.repeat_step(self.write_small, 4 / options.commit_rate)) for _ in range(4)]
            await self.cluster.start_nodes(self.database.url)
            urls = self.cluster.read_manifest()["gateway_urls"]
            clients = [
                group.create_task(tab.maintain_connection(self.http, urls, self.cluster.sign_token)) for tab in tabs
            ]
            clients.append(group.create_task(self.record_stalls()))
            steps = {
                self.write_large: options.large_interval,
                self.write_migration: options.migration_interval,
                self.deploy_queries: options.deploy_interval,
                self.read_own_write: 0.2,
                self.read_changes: 2,
            }
            writers += [group.create_task(self.repeat_step(step, interval_s)) for step, interval_s in steps.items()]
            writers.append(group.create_task(self.repeat_step(self.write_large, 3 * options.large_interval)))
            if options.next_binary:
                await self.upgrade_cluster()
            # The writes continue until the last fault has ended: a standby synchronizes a slot only while that advances.
            await asyncio.gather(self.inject_faults(), asyncio.sleep(options.duration))
            self.is_writing = False
            await asyncio.gather(*writers)
            for tab in tabs:
                tab.has_churn = False
            await self.wait_for_tabs(tabs)
            await self.count_metrics()
            await wait_until("a source reports the forks", self.read_version_map)
            for client in clients:
                client.cancel()
        self.recording.subscriptions += [subscription for tab in tabs for subscription in tab.history]
        await self.read_final_results()


async def record_history(options: argparse.Namespace) -> Run:
    options.output_directory.mkdir()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        run = Run(options, http)
        try:
            await run.record_history()
        finally:
            run.cluster.stop_nodes()
            await run.database.stop_servers()
    return run


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument(
        "--next-binary", type=Path, help="upgrade every node to this build under load, before the faults"
    )
    parser.add_argument("--postgres-directory", type=Path, required=True, help="the directory of initdb")
    parser.add_argument("--output-directory", type=Path, required=True, help="a new directory that postgres can reach")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tabs", type=int, default=32)
    parser.add_argument("--commit-rate", type=float, default=100, help="small transactions per second")
    parser.add_argument("--duration", type=float, default=90, help="seconds")
    for name, default_s in (("fault", 6), ("large", 10), ("migration", 10), ("deploy", 20)):
        parser.add_argument(f"--{name}-interval", type=float, default=default_s, help="mean seconds; 0 for no writes")
    parser.add_argument(
        "--faults",
        nargs="*",
        default=NODE_FAULTS + DATABASE_FAULTS,
        choices=[*NODE_FAULTS, *DATABASE_FAULTS, "failover"],
    )
    parser.add_argument("--large-prefix", default="", help="only the large transactions whose names start with it")
    parser.add_argument("--up-arg", action="append", default=[], help="an argument of `livejoin up`")
    parser.add_argument("--postgres-setting", action="append", default=[], help="NAME=VALUE")
    options = parser.parse_args()
    enter_network_namespace()
    recording = asyncio.run(record_history(options)).recording
    (options.output_directory / "recording.pickle").write_bytes(pickle.dumps(recording))
    return 0 if check_recording(recording) else 1


if __name__ == "__main__":
    sys.exit(main())
