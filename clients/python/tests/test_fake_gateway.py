"""The client against a scripted gateway."""

import asyncio
import json
import time
import unittest
from unittest import mock

from aiohttp import web
from aiohttp.test_utils import TestServer
from livejoin import LiveClient

TIMEOUT_S = 60


def build_first_result(subscription_id, value):
    result = {"id": subscription_id, "handle": f"h{value}", "columns": [{"name": "value"}], "insert": {"k": [value]}}
    return {"type": "subscribed", "version": [1, value], "results": [result]}


def build_update(value, padding=""):
    result = {"id": 0, "handle": f"h{value}", "update": {"k": {"value": value}}}
    return {"type": "update", "version": [1, value], "results": [result], "padding": padding}


class FakeGatewayTest(unittest.IsolatedAsyncioTestCase):
    async def subscribe(self, *answers):
        """Each of `answers` is the message for the next `subscribe`. `self.socket` is the newest connection."""
        self.requests, remaining_answers = [], list(answers)
        self.late_update_values, self.token_delays_s = [], []

        async def handle_connection(request):
            self.socket = socket = web.WebSocketResponse()
            await socket.prepare(request)
            async for frame in socket:
                message = json.loads(frame.data)
                if message["type"] == "describe":
                    while self.late_update_values:
                        await asyncio.sleep(0.7)
                        await socket.send_json(build_update(self.late_update_values.pop(0)))
                    await socket.send_json({"type": "description"})
                elif message["type"] == "subscribe":
                    self.requests.append(message["subscriptions"][0])
                    await socket.send_json(remaining_answers.pop(0))
            return socket

        async def get_token():
            if self.token_delays_s:
                await asyncio.sleep(self.token_delays_s.pop())
            return "token"

        application = web.Application()
        application.router.add_get("/v1/live", handle_connection)
        server = TestServer(application)
        await server.start_server(shutdown_timeout=0.1)
        self.addAsyncCleanup(server.close)
        results = LiveClient(str(server.make_url("")), get_token).subscribe("counter")
        self.addAsyncCleanup(results.aclose)
        return results

    async def read_result(self, results):
        result = await asyncio.wait_for(anext(results), TIMEOUT_S)
        return result.rows[0]["value"], result.stale_cause

    async def test_merge_the_changes_that_have_waited_for_the_consumer(self):
        results = await self.subscribe(build_first_result(0, 1))
        await self.read_result(results)
        for value in range(2, 51):
            await self.socket.send_json(build_update(value))
        time.sleep(0.6)  # noqa: ASYNC251 - A loop's body can block the event loop too.
        self.assertEqual((await self.read_result(results))[0], 50)

    async def test_mark_the_rows_if_messages_arrive_slowly_in_front_of_a_probe(self):
        results = await self.subscribe(build_first_result(0, 1))
        await self.read_result(results)
        self.late_update_values += range(3, 8)
        result_task = asyncio.create_task(self.read_result(results))
        await asyncio.sleep(0.7)
        await self.socket.send_json(build_update(2))
        value, _ = await result_task
        # The other updates were sent before the first probe, and take 3.5 s.
        self.assertIn(value, (2, 7))
        if value == 2:
            self.assertEqual((await self.read_result(results))[0], 7)

    async def test_mark_the_first_delayed_result_after_a_stall_without_a_probe(self):
        results = await self.subscribe(build_first_result(0, 1))
        await self.read_result(results)
        self.late_update_values.append(3)
        result_task = asyncio.create_task(self.read_result(results))
        await asyncio.sleep(2.5)
        await self.socket.send_json(build_update(2))
        self.assertNotEqual(await result_task, (2, None))

    @mock.patch("livejoin.client.TOKEN_TIMEOUT_S", 1)
    async def test_call_a_hanging_token_function_again(self):
        results = await self.subscribe(build_first_result(0, 1))
        self.token_delays_s.append(2 * TIMEOUT_S)
        self.assertEqual((await self.read_result(results))[0], 1)

    async def test_resume_after_a_backlog_that_may_have_blocked_the_gateway(self):
        results = await self.subscribe(build_first_result(0, 1), build_first_result(1, 9))
        await self.read_result(results)
        await self.socket.send_json(build_update(2, "x" * 40_000))
        await asyncio.sleep(1.1)
        self.assertEqual((await self.read_result(results))[0], 9)
        self.assertEqual(self.requests[1]["resume"], {"handle": "h2", "version": [1, 2]})

    @mock.patch("livejoin.connection.SILENCE_TIMEOUT_S", 2)
    async def test_mark_the_rows_while_an_announced_message_is_overdue(self):
        results = await self.subscribe(build_first_result(0, 1))
        await self.read_result(results)
        await self.socket.send_json({"type": "heartbeat", "next_bytes": 2_000_000})
        await self.socket.send_json({"type": "current"})
        self.assertEqual(await self.read_result(results), (1, "disconnected"))
        await self.socket.send_json(build_update(2))
        self.assertEqual((await self.read_result(results))[0], 2)
        self.assertEqual(len(self.requests), 1)

    async def test_keep_the_rows_and_the_token_while_a_resume_is_refused_or_its_token_expires(self):
        results = await self.subscribe(
            build_first_result(0, 1),
            {"type": "error", "id": 0, "code": "unavailable", "message": "no memory"},
            {"type": "error", "code": "unauthorized", "message": "the token expired"},
            build_first_result(0, 2),
        )
        await self.read_result(results)
        await self.socket.close()
        self.assertEqual(await self.read_result(results), (1, "disconnected"))
        self.assertEqual((await self.read_result(results))[0], 2)
        self.assertEqual([it["resume"] for it in self.requests[1:]], 3 * [{"handle": "h1", "version": [1, 1]}])
