"""A private PostgreSQL with an optional standby, a `livejoin up` that follows it, and their faults."""

import argparse
import asyncio
import base64
import contextlib
import hmac
import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import aiohttp
import application
import network
import psycopg  # type: ignore[import-not-found, unused-ignore]

WAIT_TIMEOUT_S = 180
# Neither a source nor a writer connects to it.
PRIVATE_PORT = 5434
ROLES = tuple(network.NODE_COUNTS)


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
        self.ports = [5432, 5433]
        self.synchronizes_slots = "failover" in options.faults
        has_standby = self.synchronizes_slots or "lossy_failover" in options.faults
        hosts = ",".join(f"127.0.0.1:{port}" for port in self.ports[: 1 + has_standby])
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

    async def start_server(self, port: int, is_private: bool = False) -> None:
        settings = ["wal_level=logical", "unix_socket_directories=", "fsync=off", *self.options.postgres_setting]
        settings += ["sync_replication_slots=on", "hot_standby_feedback=on"] * self.synchronizes_slots
        arguments = " ".join([f"-p {PRIVATE_PORT if is_private else port}", *(f"-c {setting}" for setting in settings)])
        await self.run_program("pg_ctl", "-D", str(port), "-l", f"{port}.log", "-o", arguments, "start")

    async def stop_server(self, port: int, mode: str = "immediate") -> None:
        await self.run_program("pg_ctl", "-D", str(port), "-m", mode, "stop")

    async def create_primary(self) -> None:
        self.directory.mkdir()
        shutil.chown(self.directory, "postgres")
        await self.run_program("initdb", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync", str(self.ports[0]))
        await self.start_server(self.ports[0])
        await self.run_sql(application.SCHEMA)
        await self.create_model_slot(self.ports[0])
        await self.run_sql(application.INITIAL_ROWS)

    async def create_model_slot(self, port: int) -> None:
        flags = ", false, false, true" * self.synchronizes_slots
        await self.run_sql(f"SELECT pg_create_logical_replication_slot('model', 'test_decoding'{flags})", port)

    async def create_standby(self, delays_slots: bool) -> None:
        primary_port, port = self.ports
        shutil.rmtree(self.directory / str(port), ignore_errors=True)
        url = f"postgresql://postgres@127.0.0.1:{primary_port}/postgres"
        await self.run_program("pg_basebackup", "-RCN", "-S", "standby", "-c", "fast", "-d", url, "-D", str(port))
        await self.start_server(port)
        for server_port, names in ((port, ""), (primary_port, "standby" * delays_slots)) * self.synchronizes_slots:
            await self.run_sql(f"ALTER SYSTEM SET synchronized_standby_slots = '{names}'", server_port)
            await self.run_sql("SELECT pg_reload_conf()", server_port)

    async def has_synchronized_slots(self) -> bool:
        query = "SELECT 1 FROM pg_replication_slots WHERE synced AND NOT temporary AND invalidation_reason IS NULL"
        return len(await self.run_sql(query, self.ports[1])) == 2

    async def promote_standby(self) -> None:
        await self.stop_server(self.ports[0])
        self.ports.reverse()
        await self.run_program("pg_ctl", "-D", str(self.ports[0]), "promote")

    async def promote_stopped_standby(self) -> int:
        """Returns the LSN at which it has left the history of the stopped primary. It stays stopped."""
        self.ports.reverse()
        directory = self.directory / str(self.ports[0])
        await self.start_server(self.ports[0], is_private=True)
        await self.run_program("pg_ctl", "-D", directory.name, "promote")
        query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 'model'"
        await self.run_sql(query, PRIVATE_PORT)
        await self.create_model_slot(PRIVATE_PORT)
        await self.stop_server(self.ports[0], "fast")
        high, low = max(directory.glob("pg_wal/*.history")).read_text().strip().splitlines()[-1].split()[1].split("/")
        return int(high, 16) << 32 | int(low, 16)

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

    def set_binary(self, node_name: str, binary: Path) -> None:
        """Applies from the node's next start on."""
        path = (self.directory / "launchers" / node_name).resolve()
        network.write_launcher(path, node_name, binary)
        (self.directory / "upgrades" / node_name).symlink_to(path)

    async def start_nodes(self, url: str) -> None:
        for name in ("app", "upgrades", "launchers"):
            (self.directory / name).mkdir()
        for name in network.NODE_NAMES:
            self.set_binary(name, self.options.binary)
        (self.directory / "app/queries.sql").write_text(application.format_queries(application.QUERIES))
        (self.directory / "app/livejoin.toml").write_text(application.CONFIGURATION)
        command = [self.options.binary.resolve(), "up", "--app=app", "--port=0", f"--postgres={url}", "--zones=3"]
        command += ["--engines=3", "--gateways=2", "--upgrade-dir=upgrades", "--log-format=json", *self.options.up_arg]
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

    async def partition_node(self, node: dict[str, Any], database_ports: list[int], generator: random.Random) -> None:
        """Cuts the node off from the other nodes, and a source instead or also from PostgreSQL. Clients still reach it."""
        urls = [node["http_url"], *self.read_manifest()["gateway_urls"]]
        client_condition = f"tcp sport != {{ {', '.join({url.rsplit(':', 1)[1] for url in urls})} }}"
        ports = f"{{ {', '.join(map(str, database_ports))} }}"
        conditions = [client_condition, f"tcp dport {ports}", f"{client_condition} tcp dport != {ports}"]
        condition = generator.choice(conditions) if node["role"] == "primary" else client_condition
        await network.drop_packets(node["name"], condition, generator.random() < 0.3, generator.choice([1, 3, 7, 12]))

    async def upgrade_node(self, node: dict[str, Any]) -> None:
        self.set_binary(node["name"], self.options.next_binary)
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
