"""Runs haproxy.cfg, without TLS, in front of mock nodes. Needs `haproxy` on PATH."""

import asyncio
import os
import re
import socket
import tempfile
import unittest
from pathlib import Path

from aiohttp import ClientSession, ClientTimeout, web

TIMEOUT_S = 30


class MockNode:
    """Answers 503 while it is not ready, except for `/healthz` and on its open WebSockets."""

    def __init__(self) -> None:
        self.is_ready = True
        self.readiness_check_count = 0
        self.refusal_count = 0
        self.timeout_count = 0

    async def handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        self.readiness_check_count += request.path == "/readyz"
        if not self.is_ready and request.path != "/healthz":
            self.refusal_count += request.path != "/readyz"
            return web.Response(status=503)
        if "times_out" in request.query:
            self.timeout_count += 1
            return web.Response(status=int(request.headers.get("Livejoin-Timeout-Status", 503)))
        if request.path == "/v1/admin/deploy":
            await asyncio.sleep(2)
        if request.path != "/v1/live":
            return web.Response()
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        async for message in websocket:
            await websocket.send_str(message.data)
        return websocket


class HaproxyTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        text = Path(__file__).with_name("haproxy.cfg").read_text()
        text = re.sub(r".*ssl verify.*\n| check-ssl| port 8003", "", text)
        text = re.sub(r"maxconn \d+", "maxconn 200", text).replace("timeout server 60s", "timeout server 1s")
        text = text.replace("mode http", "mode http\n    timeout tunnel 60s")
        self.gateways = [MockNode() for _ in range(3)]
        nodes = {f"gateway-{index}": node for index, node in enumerate(self.gateways)}
        for name, node in (nodes | {"primary-0": MockNode(), "primary-1": MockNode()}).items():
            runner = web.ServerRunner(web.Server(node.handle_request), shutdown_timeout=0.1)
            await runner.setup()
            self.addAsyncCleanup(runner.cleanup)
            await web.TCPSite(runner, "127.0.0.1", 0).start()
            text = re.sub(rf"(server {name}) \S+", rf"\1 127.0.0.1:{runner.addresses[0][1]}", text)
        listeners = {port: self.enterContext(socket.create_server(("127.0.0.1", 0))) for port in (443, 8443)}
        for port, listener in listeners.items():
            text = re.sub(rf"bind :{port} .*", f"bind fd@{listener.fileno()}", text)
        self.client_url, self.writer_url = (f"http://127.0.0.1:{it.getsockname()[1]}" for it in listeners.values())
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "haproxy.cfg")
        path.write_text(text)
        process = await asyncio.create_subprocess_exec(
            *("haproxy", "-db", "-q", "-f", path),
            env=os.environ | {"LIVEJOIN_ADMIN_TOKEN": "token"},
            pass_fds=[listener.fileno() for listener in listeners.values()],
        )
        self.addAsyncCleanup(process.wait)
        self.addCleanup(process.kill)
        self.session = await self.enterAsyncContext(ClientSession(timeout=ClientTimeout(TIMEOUT_S)))

    async def wait_for_readiness_checks(self, check_count: int) -> None:
        expected_counts = [node.readiness_check_count + check_count for node in self.gateways]
        async with asyncio.timeout(TIMEOUT_S):
            while any(node.readiness_check_count < it for node, it in zip(self.gateways, expected_counts)):
                await asyncio.sleep(0.05)

    async def send_queries(self) -> list[int]:
        return [(await self.session.post(f"{self.client_url}/v1/query")).status for _ in range(20)]

    async def test_keep_connections_and_serve_queries_while_two_gateways_drain(self) -> None:
        urls = [f"{self.client_url}/v1/live?gateway=gateway-{index}" for index in (0, 0, 0, 1, 2)]
        websockets = [await self.enterAsyncContext(self.session.ws_connect(url)) for url in urls]
        for node in self.gateways[1:]:
            node.is_ready = False
        self.assertEqual(await self.send_queries(), [200] * 20)

        await self.wait_for_readiness_checks(5)
        refusal_counts = [node.refusal_count for node in self.gateways]
        self.assertEqual(await self.send_queries(), [200] * 20)
        self.assertEqual([node.refusal_count for node in self.gateways], refusal_counts)
        for websocket in websockets:
            await websocket.send_str("echo")
            self.assertEqual(await websocket.receive_str(timeout=TIMEOUT_S), "echo")

    async def test_run_a_query_that_times_out_once(self) -> None:
        status = (await self.session.post(f"{self.client_url}/v1/query?times_out")).status
        self.assertEqual((status, sum(node.timeout_count for node in self.gateways)), (503, 1))

    async def test_wait_for_a_deploy_beyond_the_default_timeout(self) -> None:
        self.assertEqual((await self.session.post(f"{self.writer_url}/v1/admin/deploy")).status, 200)
