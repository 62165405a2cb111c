"""A private PostgreSQL with an optional standby, a `livejoin up` that follows it, and their faults."""

import argparse
import asyncio
import base64
import contextlib
import hmac
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import aiohttp
import application
import psycopg  # type: ignore[import-not-found, unused-ignore]

WAIT_TIMEOUT_S = 180
ROLES = ("log", "primary", "engine", "gateway")


async def wait_until(description: str, condition: Callable[[], Awaitable[Any]]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while True:
        with contextlib.suppress(OSError, aiohttp.ClientError, psycopg.Error):
            if await condition():
                return
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {WAIT_TIMEOUT_S} s: {description}")
        await asyncio.sleep(0.1)


class Database:
    """`ports[0]` is that of the primary, and `ports[1]` that of the standby."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
            self.ports = [first.getsockname()[1], second.getsockname()[1]]
        self.has_standby = "failover" in options.faults
        hosts = ",".join(f"127.0.0.1:{port}" for port in self.ports[: 1 + self.has_standby])
        self.url = f"postgresql://postgres@{hosts}/postgres?target_session_attrs=read-write"

    async def run_program(self, name: str, *arguments: str) -> None:
        command = ["runuser", "-u", "postgres", "--", str(self.options.postgres_directory / name), *arguments]
        await asyncio.to_thread(subprocess.run, command, cwd=self.directory, check=True, stdout=subprocess.DEVNULL)

    async def connect(self, port: int | None = None) -> Any:
        url = f"postgresql://postgres@127.0.0.1:{port}/postgres" if port else self.url
        return await psycopg.AsyncConnection.connect(url, autocommit=True, prepare_threshold=None)

    async def run_sql(self, statement: str, port: int | None = None) -> Any:
        async with await self.connect(port) as connection:
            cursor = await connection.execute(statement)
            return await cursor.fetchall() if cursor.description else None

    async def start_server(self, port: int) -> None:
        settings = ["wal_level=logical", "unix_socket_directories=", "fsync=off", *self.options.postgres_setting]
        settings += ["sync_replication_slots=on", "hot_standby_feedback=on"] * self.has_standby
        arguments = " ".join([f"-p {port}", *(f"-c {setting}" for setting in settings)])
        await self.run_program("pg_ctl", "-D", str(port), "-l", f"{port}.log", "-o", arguments, "start")

    async def stop_server(self, port: int) -> None:
        await self.run_program("pg_ctl", "-D", str(port), "-m", "immediate", "stop")

    async def create_primary(self) -> None:
        self.directory.mkdir()
        shutil.chown(self.directory, "postgres")
        await self.run_program("initdb", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync", str(self.ports[0]))
        await self.start_server(self.ports[0])
        await self.run_sql(application.SCHEMA)
        flags = ", false, false, true" * self.has_standby
        await self.run_sql(f"SELECT pg_create_logical_replication_slot('model', 'test_decoding'{flags})")
        await self.run_sql(application.INITIAL_ROWS)

    async def create_standby(self) -> None:
        primary_port, port = self.ports
        shutil.rmtree(self.directory / str(port), ignore_errors=True)
        url = f"postgresql://postgres@127.0.0.1:{primary_port}/postgres"
        await self.run_program("pg_basebackup", "-RCN", "-S", "standby", "-c", "fast", "-d", url, "-D", str(port))
        await self.start_server(port)
        for server_port, names in ((port, ""), (primary_port, "standby")):
            await self.run_sql(f"ALTER SYSTEM SET synchronized_standby_slots = '{names}'", server_port)
            await self.run_sql("SELECT pg_reload_conf()", server_port)

    async def has_synchronized_slots(self) -> bool:
        query = "SELECT 1 FROM pg_replication_slots WHERE synced AND NOT temporary AND invalidation_reason IS NULL"
        return len(await self.run_sql(query, self.ports[1])) == 2

    async def promote_standby(self) -> None:
        await self.stop_server(self.ports[0])
        self.ports.reverse()
        await self.run_program("pg_ctl", "-D", str(self.ports[0]), "promote")

    async def stop_servers(self) -> None:
        for port in self.ports:
            if (self.directory / str(port) / "postmaster.pid").exists():
                await self.stop_server(port)
            shutil.rmtree(self.directory / str(port), ignore_errors=True)


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path, http: aiohttp.ClientSession) -> None:
        self.options, self.directory, self.http = options, directory, http
        self.secret = secrets.token_hex(32)
        self.environment = os.environ | {"LIVEJOIN_JWT_SECRET": self.secret, "LIVEJOIN_ADMIN_TOKEN": self.secret}
        self.supervisor: subprocess.Popen[bytes] | None = None

    def sign_token(self, user_id: int) -> str:
        claims = {"sub": str(user_id), "user": user_id, "exp": int(time.time()) + 3600}
        sections = [json.dumps(section).encode() for section in ({"alg": "HS256"}, claims)]
        payload = b".".join(base64.urlsafe_b64encode(section).rstrip(b"=") for section in sections)
        signature = base64.urlsafe_b64encode(hmac.digest(self.secret.encode(), payload, "sha256")).rstrip(b"=")
        return (payload + b"." + signature).decode()

    def read_manifest(self) -> Any:
        return json.loads((self.directory / "state/cluster.json").read_text())

    def get_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.read_manifest()["nodes"] if node["role"] == role]

    async def start_nodes(self, url: str) -> None:
        for name in ("app", "upgrades"):
            (self.directory / name).mkdir()
        queries = "".join(f"-- name: {name}\n{text};\n" for name, text in application.QUERIES.items())
        (self.directory / "app/queries.sql").write_text(queries)
        (self.directory / "app/livejoin.toml").write_text(application.CONFIGURATION)
        command = [self.options.binary.resolve(), "up", "--app=app", "--port=0", f"--postgres={url}", "--zones=3"]
        command += ["--engines=3", "--gateways=2", "--upgrade-dir=upgrades", *self.options.up_arg]
        with (self.directory / "up.log").open("wb") as log:
            self.supervisor = subprocess.Popen(  # noqa: ASYNC220
                command, cwd=self.directory, env=self.environment, stdout=log, stderr=log, start_new_session=True
            )
        while not (self.directory / "state/cluster.json").exists():
            if self.supervisor.poll() is not None:
                raise RuntimeError(f"`livejoin up` has exited; see {self.directory / 'up.log'}")
            await asyncio.sleep(0.1)

    async def fetch_text(self, url: str) -> str | None:
        """Returns None unless the status is 200."""
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            headers, timeout = {"Authorization": f"Bearer {self.secret}"}, aiohttp.ClientTimeout(total=6)
            async with self.http.get(url, headers=headers, timeout=timeout) as response:
                return await response.text() if response.status == 200 else None
        return None

    async def run_command(self, *arguments: str) -> bool:
        command, directory = [self.options.binary.resolve(), *arguments], self.directory
        process = await asyncio.to_thread(
            subprocess.run, command, cwd=directory, env=self.environment, capture_output=True
        )
        return process.returncode == 0

    async def restart_node(self, node: dict[str, Any], signal_number: int) -> None:
        async def is_ready() -> bool:
            is_replaced = all(other["pid"] != node["pid"] for other in self.get_nodes(node["role"]))
            return is_replaced and await self.fetch_text(node["http_url"] + "/readyz") is not None

        os.kill(node["pid"], signal_number)
        await wait_until(f"{node['name']} is ready", is_ready)

    async def pause_node(self, node: dict[str, Any], duration_s: float) -> None:
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            await asyncio.sleep(duration_s)
        finally:
            os.kill(node["pid"], signal.SIGCONT)

    async def throttle_node(self, node: dict[str, Any], duration_s: float) -> None:
        """Lets the node run for about 2% of the time, without a pause that counts as silence."""
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            await self.pause_node(node, 0.1)
            await asyncio.sleep(0.002)

    async def upgrade_node(self, node: dict[str, Any]) -> None:
        (self.directory / "upgrades" / node["name"]).symlink_to(self.options.next_binary.resolve())
        await self.restart_node(node, signal.SIGTERM)
        await wait_until("status --check", lambda: self.run_command("status", "--check"))

    def stop_nodes(self) -> None:
        if self.supervisor:
            self.supervisor.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.supervisor.wait(10)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.supervisor.pid, signal.SIGKILL)
        shutil.rmtree(self.directory / "state", ignore_errors=True)
