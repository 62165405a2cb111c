#!/usr/bin/env python3
"""Measures the memory and CPU time of an active and a standby PostgreSQL source for one large, routed table.

Starts a private PostgreSQL and one log server on loopback, and prints a Markdown row per stage. Linux only.
"""

import argparse
import functools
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
from pathlib import Path

SCHEMA = """
CREATE TABLE issues AS SELECT id, id % 10000 AS team_id FROM generate_series(1, {issue_count}) id;
CREATE TABLE comments AS
    SELECT id, 1 + (random() * ({issue_count} - 1))::int AS issue_id, left(repeat(md5(id::text), 64), {body_bytes}) AS body
    FROM generate_series(1, {row_count}) id;
ALTER TABLE issues ADD PRIMARY KEY (id);
ALTER TABLE comments ADD PRIMARY KEY (id);
VACUUM FREEZE ANALYZE;
"""
QUERIES = """-- name: threads
SELECT c.id, c.body FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.team_id = :jwt_team_id;
"""
UPDATE_SQL = "UPDATE comments SET body = reverse(body)"
POSTGRES_SETTINGS = (
    "wal_level=logical fsync=off full_page_writes=off max_wal_size=512MB autovacuum=off shared_buffers=1GB"
)
COMMENTS_PER_ISSUE = 50
WRITE_DURATION_S = 20
STAGE_TIMEOUT_S = 1800
POSTGRES_INDEX = 3
# PostgreSQL refuses to run as root.
POSTGRES_USER = "nobody" if os.getuid() == 0 else None


class Cluster:
    """The nodes 0 and 1 are the sources, and node 2 is the log server."""

    def __init__(self, arguments: argparse.Namespace, directory: Path, source_directory: str) -> None:
        self.arguments = arguments
        self.source_directory = source_directory
        self.directory = directory
        self.token = secrets.token_hex(16)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.url = f"postgresql://postgres@127.0.0.1:{arguments.first_port + POSTGRES_INDEX}/postgres"
        self.program_directory = max(Path("/usr/lib/postgresql").glob("*/bin"))
        self.environment = os.environ | {
            "LIVEJOIN_LOG_SERVERS": f"127.0.0.1:{arguments.first_port + 2}",
            "LIVEJOIN_CLUSTER_SECRET": secrets.token_hex(16),
            "LIVEJOIN_CREATE_LOG": "true",
            "LIVEJOIN_ADMIN_TOKEN": self.token,
        }

    def start_process(self, index: int, command: list[str], user: str | None = None) -> None:
        with (self.directory / "nodes.log").open("ab") as output:
            self.processes[index] = subprocess.Popen(
                command, env=self.environment, stdout=output, stderr=output, user=user, cwd=self.directory
            )

    def start_postgres(self) -> None:
        data_directory = self.directory / "postgres"
        data_directory.mkdir()
        if POSTGRES_USER:
            self.directory.chmod(0o755)
            shutil.chown(data_directory, POSTGRES_USER)
        command = [str(self.program_directory / "initdb"), "-Upostgres", "-Atrust", "-N", "--no-locale", "-EUTF8"]
        self.start_process(POSTGRES_INDEX, [*command, str(data_directory)], POSTGRES_USER)
        self.processes[POSTGRES_INDEX].wait()
        command = [str(self.program_directory / "postgres"), f"-D{data_directory}", "-h127.0.0.1", "-k", ""]
        settings = [f"-c{setting}" for setting in POSTGRES_SETTINGS.split()]
        port = f"-p{self.arguments.first_port + POSTGRES_INDEX}"
        self.start_process(POSTGRES_INDEX, [*command, port, *settings], POSTGRES_USER)
        wait_until(lambda: subprocess.call([self.program_directory / "pg_isready", "-qd", self.url]) == 0)

    def open_psql(self) -> subprocess.Popen[str]:
        command = [str(self.program_directory / "psql"), "-qAtX", "-vON_ERROR_STOP=1", self.url]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def start_node(self, index: int, role: str, options: list[str]) -> None:
        port = self.arguments.first_port + index
        addresses = ["--listen", f"127.0.0.1:{port}", "--http-listen", f"127.0.0.1:{port + 10}"]
        command = [str(self.arguments.binary.resolve()), role, "--name", f"{role}-{index}", *addresses, *options]
        self.start_process(index, command)

    def start_source(self, index: int) -> None:
        storage = ["--in-memory"] if self.arguments.in_memory else ["--data-dir", f"{self.source_directory}/{index}"]
        self.start_node(index, "postgres-source", ["--app", ".", "--postgres", self.url, *storage])

    def stop_process(self, index: int) -> None:
        process = self.processes.pop(index)
        process.terminate()
        process.wait()

    def send_request(self, index: int, path: str) -> str:
        """Returns an empty string if the request fails."""
        url = f"http://127.0.0.1:{self.arguments.first_port + index + 10}{path}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})
        try:
            with urllib.request.urlopen(request, timeout=60) as response:
                return str(response.read().decode())
        except OSError:
            return ""

    def read_metric(self, index: int, name: str) -> float:
        return float(re.findall(rf"^livejoin_{name}\S* (\S+)", self.send_request(index, "/metrics"), re.MULTILINE)[0])

    def wait_until_ready(self, index: int) -> None:
        wait_until(lambda: bool(self.send_request(index, "/readyz")))

    def wait_for_position(self, position: int) -> None:
        """Waits until the first source has committed `position`."""
        path = "/v1/status"
        wait_until(lambda: json.loads(self.send_request(0, path) or "{}").get("version", [0, 0])[1] >= position, 0.0005)

    def read_cpu_s(self, index: int) -> float:
        if index not in self.processes:
            return 0
        fields = Path(f"/proc/{self.processes[index].pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def take_peak_mib(self, index: int) -> int:
        """Returns the peak resident memory since the previous call."""
        if index not in self.processes:
            return 0
        directory = Path(f"/proc/{self.processes[index].pid}")
        peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", (directory / "status").read_text())[0])
        (directory / "clear_refs").write_text("5")
        return peak_kib >> 10


def wait_until(condition: Callable[[], bool], interval_s: float = 0.1) -> None:
    deadline = time.monotonic() + STAGE_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a stage took longer than {STAGE_TIMEOUT_S} s")
        time.sleep(interval_s)


def run_sql(psql: subprocess.Popen[str], sql: str) -> int:
    """Returns the flushed LSN after `sql`."""
    assert psql.stdin and psql.stdout
    psql.stdin.write(f"{sql}; SELECT pg_current_wal_flush_lsn() - '0/0';\n")
    return int(psql.stdout.readline())


def measure_stage(cluster: Cluster, name: str, run_stage: Callable[[], str | None]) -> None:
    started_at = time.monotonic()
    start_cpu_s = [cluster.read_cpu_s(index) for index in (0, 1)]
    result = run_stage() or ""
    cpu_s = ", ".join(f"{cluster.read_cpu_s(index) - start_cpu_s[index]:.1f}" for index in (0, 1))
    peak_mib = ", ".join(str(cluster.take_peak_mib(index)) for index in (0, 1))
    print(f"| {name} | {time.monotonic() - started_at:.1f} | {cpu_s} | {peak_mib} | {result} |", flush=True)


def run_stages(cluster: Cluster, psql: subprocess.Popen[str]) -> None:
    row_count = cluster.arguments.row_count

    def start_source(index: int) -> str:
        cluster.start_source(index)
        cluster.wait_until_ready(index)
        return f"{cluster.read_metric(index, 'row_file_disk_bytes') / row_count:.0f} bytes per row on disk"

    def update_random_rows() -> str:
        script_path = cluster.directory / "update.pgbench"
        script_path.write_text(f"\\set id random(1, {row_count})\n{UPDATE_SQL} WHERE id = :id;\n")
        options = f"-n -Mprepared -c8 -j4 -T{WRITE_DURATION_S} -R{cluster.arguments.commit_rate} -f{script_path}"
        start_count = cluster.read_metric(0, "postgres_transactions_total")
        command = [str(cluster.program_directory / "pgbench"), *options.split(), cluster.url]
        latencies_ms = []
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as pgbench:
            while pgbench.poll() is None:
                position = run_sql(psql, "")
                started_at = time.monotonic()
                cluster.wait_for_position(position)
                latencies_ms.append((time.monotonic() - started_at) * 1000)
                time.sleep(0.02)
        latencies_ms.sort()
        percentiles = ", ".join(f"{latencies_ms[int((len(latencies_ms) - 1) * share)]:.0f}" for share in (0.5, 0.99))
        commit_count = cluster.read_metric(0, "postgres_transactions_total") - start_count
        return f"{commit_count:.0f} commits; p50, p99 until the log has one: {percentiles} ms"

    def run_migration(sql: str) -> None:
        cluster.wait_for_position(run_sql(psql, sql))
        wait_until(lambda: '"waiting_tables":{}' in cluster.send_request(0, "/v1/node"))

    def rewrite_table() -> None:
        run_migration("ALTER TABLE comments ALTER body TYPE text USING reverse(body)")
        # The source commits until it has deleted the replaced rows from the log.
        positions = [0.0]
        while len(positions) < 2 or positions[-1] != positions[-2]:
            time.sleep(2)
            positions.append(cluster.read_metric(0, "postgres_committed_position"))

    print("| Stage | Duration (s) | CPU: active, standby (s) | Peak: active, standby (MiB) | Result |")
    print("| --- | ---: | ---: | ---: | --- |")
    measure_stage(cluster, "First copy", lambda: start_source(0))
    measure_stage(cluster, "Load from the log", lambda: start_source(1))
    measure_stage(cluster, "Updates of random rows", update_random_rows)
    # The source buffers the first, and stages the second.
    for count in (49_000, 100_000):
        sql = f"{UPDATE_SQL} WHERE id IN (SELECT generate_series(1, {row_count}, {row_count // count + 1}))"
        measure_stage(cluster, f"One update of {count:,} scattered rows", functools.partial(run_migration, sql))
    bulk_sql = f"{UPDATE_SQL} WHERE id <= {row_count // 50}"
    measure_stage(cluster, "One update of 2% of the rows", lambda: run_migration(bulk_sql))
    if cluster.arguments.rewrite:
        measure_stage(cluster, "A rewrite, its copy and the deletes", rewrite_table)
    log = (cluster.directory / "nodes.log").read_text()
    print(f"Writer epochs: {log.count('acquired the writer epoch')}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--row-count", type=int, default=50_000_000, help="the default needs 12 GB of disk")
    parser.add_argument("--body-bytes", type=int, default=7)
    parser.add_argument("--commit-rate", type=int, default=10_000, help="commits per second")
    parser.add_argument("--first-port", type=int, default=17400, help="the first of 14 free ports on loopback")
    parser.add_argument("--source-directory", help="for the sources' rows, if not in TMPDIR")
    parser.add_argument("--in-memory", action="store_true", help="pass this option to the sources")
    parser.add_argument("--rewrite", action="store_true", help="also rewrite the table, which doubles the disk use")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory_name,
        tempfile.TemporaryDirectory(dir=arguments.source_directory) as source_directory,
    ):
        cluster = Cluster(arguments, Path(directory_name), source_directory)
        (cluster.directory / "queries.sql").write_text(QUERIES)
        try:
            cluster.start_postgres()
            cluster.start_node(2, "log", ["--server-index", "0", "--data-dir", "log"])
            with cluster.open_psql() as psql:
                issue_count = arguments.row_count // COMMENTS_PER_ISSUE
                run_sql(psql, SCHEMA.format(issue_count=issue_count, **vars(arguments)))
                run_stages(cluster, psql)
        finally:
            for index in sorted(cluster.processes):
                cluster.stop_process(index)


if __name__ == "__main__":
    main()
