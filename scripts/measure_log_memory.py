#!/usr/bin/env python3
"""Measures the peak memory of three local log servers while they store, load, copy and merge one large stream.

Prints a Markdown row per stage, with the latencies of single-row commits to another table during that stage. Linux only.
"""

import argparse
import json
import os
import re
import secrets
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCHEMA = """
CREATE TABLE items (id bigint PRIMARY KEY, owner_id bigint NOT NULL, title text NOT NULL);
CREATE TABLE probes (id bigint PRIMARY KEY, padding text NOT NULL);
"""
QUERIES = "-- name: probe\nSELECT id FROM probes WHERE id = :id;\n"
BATCH_ROW_COUNT = 10_000
LOG_SERVER_COUNT = 3
STAGE_TIMEOUT_S = 900


class Cluster:
    def __init__(self, binary: Path, directory: Path, first_port: int, retention: str) -> None:
        self.binary = binary
        self.directory = directory
        self.first_port = first_port
        self.retention = retention
        self.token = secrets.token_hex(16)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.probe_count = 0
        addresses = ",".join(f"127.0.0.1:{first_port + index}" for index in range(LOG_SERVER_COUNT))
        self.environment = os.environ | {
            "LIVEJOIN_LOG_SERVERS": addresses,
            "LIVEJOIN_CLUSTER_SECRET": secrets.token_hex(16),
            "LIVEJOIN_CREATE_LOG": "true",
            "LIVEJOIN_ADMIN_TOKEN": self.token,
        }

    def start_node(self, index: int, role: str, options: list[str]) -> None:
        port = self.first_port + index
        addresses = ["--listen", f"127.0.0.1:{port}", "--http-listen", f"127.0.0.1:{port + 10}"]
        with (self.directory / "nodes.log").open("ab") as output:
            command = [str(self.binary), role, "--name", f"{role}-{index}", *addresses, *options]
            self.processes[index] = subprocess.Popen(command, env=self.environment, stdout=output, stderr=output)

    def start_log_server(self, index: int) -> None:
        data_directory = str(self.directory / f"log-{index}")
        options = ["--server-index", str(index), "--data-dir", data_directory, "--retention", self.retention]
        self.start_node(index, "log", options)

    def stop_node(self, index: int) -> None:
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def send_request(self, index: int, path: str, body: str | None = None) -> str:
        url = f"http://127.0.0.1:{self.first_port + index + 10}{path}"
        request = urllib.request.Request(
            url, body.encode() if body else None, {"Authorization": f"Bearer {self.token}"}
        )
        with urllib.request.urlopen(request, timeout=60) as response:
            return str(response.read().decode())

    def is_ready(self, index: int) -> bool:
        try:
            self.send_request(index, "/readyz")
        except OSError:
            return False
        return True

    def read_live_bytes(self, index: int) -> int:
        return int(
            re.findall(r"^livejoin_log_live_bytes\S* (\d+)", self.send_request(index, "/metrics"), re.MULTILINE)[0]
        )

    def read_peak_mib(self, index: int) -> int:
        return (
            int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.processes[index].pid}/status").read_text())[0]) >> 10
        )

    def commit_probe(self) -> float:
        """Returns the latency in milliseconds. The padding fills the journal, so that it is flushed."""
        self.probe_count += 1
        row = {"id": self.probe_count, "padding": " " * 20_000}
        body = json.dumps({"operations": [{"op": "insert", "table": "probes", "row": row}]})
        started_at = time.monotonic()
        self.send_request(LOG_SERVER_COUNT, "/v1/transactions", body)
        return (time.monotonic() - started_at) * 1000


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + STAGE_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a stage took longer than {STAGE_TIMEOUT_S} s")
        time.sleep(0.2)


def measure_stage(cluster: Cluster, name: str, run_stage: Callable[[], object]) -> None:
    started_at = time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        stage = executor.submit(run_stage)
        latencies_ms = [cluster.commit_probe()]
        while not stage.done():
            time.sleep(0.005)
            latencies_ms.append(cluster.commit_probe())
        stage.result()
    latencies_ms.sort()
    percentiles = ", ".join(f"{latencies_ms[int((len(latencies_ms) - 1) * share)]:.0f}" for share in (0.5, 0.99, 1))
    peak_mib = max(cluster.read_peak_mib(index) for index in range(LOG_SERVER_COUNT))
    print(f"| {name} | {time.monotonic() - started_at:.0f} | {peak_mib} | {percentiles} |", flush=True)


def send_batches(cluster: Cluster, path: str, row_count: int, format_batch: Callable[[range], str]) -> None:
    def send_batch(first_id: int) -> None:
        cluster.send_request(LOG_SERVER_COUNT, path, format_batch(range(first_id, first_id + BATCH_ROW_COUNT)))

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_batch, range(0, row_count, BATCH_ROW_COUNT)))


def format_inserts(ids: range) -> str:
    titles = secrets.token_hex(12 * len(ids))
    rows = ",".join([f'[{key},{key // 7},"{titles[index * 24 : index * 24 + 24]}"]' for index, key in enumerate(ids)])
    return f'{{"table":"items","columns":["id","owner_id","title"],"rows":[{rows}]}}'


def format_deletes(ids: range) -> str:
    operations = ",".join([f'{{"op":"delete","table":"items","key":{{"id":{key}}}}}' for key in ids])
    return f'{{"operations":[{operations}]}}'


def run_stages(cluster: Cluster, row_count: int) -> None:
    def load_stream() -> None:
        backup_path = cluster.directory / "backup"
        command = [str(cluster.binary), "backup", "--output", str(backup_path)]
        subprocess.run(command, env=cluster.environment, check=True, stdout=subprocess.DEVNULL)
        backup_path.unlink()

    def replace_disk() -> None:
        cluster.stop_node(2)
        shutil.rmtree(cluster.directory / "log-2")
        cluster.start_log_server(2)
        wait_until(lambda: cluster.is_ready(2))

    def delete_and_merge() -> None:
        live_bytes = cluster.read_live_bytes(0)
        send_batches(cluster, "/v1/transactions", row_count * 2 // 5, format_deletes)
        wait_until(lambda: all(cluster.read_live_bytes(index) < live_bytes * 0.85 for index in range(LOG_SERVER_COUNT)))

    print("| Stage | Duration (s) | Peak so far (MiB) | Commit p50, p99, maximum (ms) |\n| --- | ---: | ---: | --- |")
    measure_stage(cluster, "Idle", lambda: time.sleep(3))
    measure_stage(cluster, "Insert", lambda: send_batches(cluster, "/v1/load", row_count, format_inserts))
    measure_stage(cluster, "Load", load_stream)
    measure_stage(cluster, "Copy to an empty disk", replace_disk)
    measure_stage(cluster, "Delete 40% and merge", delete_and_merge)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--row-count", type=int, default=50_000_000)
    parser.add_argument("--first-port", type=int, default=17300, help="the first of 14 free ports on loopback")
    parser.add_argument("--retention", default="90s", help="must exceed the load's duration; the merge waits for it")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        cluster = Cluster(arguments.binary.resolve(), Path(directory_name), arguments.first_port, arguments.retention)
        application = cluster.directory / "application"
        application.mkdir()
        (application / "schema.sql").write_text(SCHEMA)
        (application / "queries.sql").write_text(QUERIES)
        try:
            for index in range(LOG_SERVER_COUNT):
                cluster.start_log_server(index)
            cluster.start_node(LOG_SERVER_COUNT, "primary", ["--app", str(application)])
            wait_until(lambda: all(cluster.is_ready(index) for index in cluster.processes))
            time.sleep(2)
            run_stages(cluster, arguments.row_count)
        finally:
            for index in list(cluster.processes):
                cluster.stop_node(index)


if __name__ == "__main__":
    main()
