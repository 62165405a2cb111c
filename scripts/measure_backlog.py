#!/usr/bin/env python3
"""Runs `livejoin bench --backlog` against a private PostgreSQL across a veth pair. Linux only, and needs root.

It prints the rate of the catch-up without the source's reconnect, and the CPU time per commit of the walsender and of the
source's state machine. Options that this script does not know are passed to `livejoin bench`.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

SETTINGS = """
listen_addresses = '*'
unix_socket_directories = ''
wal_level = logical
shared_buffers = 2GB
max_wal_size = 8GB
max_connections = 200
max_replication_slots = 100
"""
SAMPLE_INTERVAL_S = 0.2
# The measured part of the backlog, as shares of its commits.
MEASURED_SHARES = (0.1, 0.95)


@dataclass
class Sample:
    time_s: float
    commit_count: int
    source_cpu_ns: int
    walsender_cpu_ns: int


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def start_server(directory: Path, index: int) -> Iterator[str]:
    """Yields the server's address."""
    name, subnet = f"backlog{index}", f"10.217.{index}"
    programs = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
    program_prefix = f"ip netns exec {name} setpriv --reuid=65534 --regid=65534 --clear-groups {programs}"
    with contextlib.ExitStack() as stack:
        run_command(f"ip netns add {name}")
        stack.callback(run_command, f"ip netns delete {name}")
        run_command(f"ip link add {name} up type veth peer name server netns {name}")
        run_command(f"ip address add {subnet}.1/24 dev {name}")
        run_command(f"ip -n {name} address add {subnet}.2/24 dev server")
        run_command(f"ip -n {name} link set server up")
        directory.mkdir(mode=0o700)
        shutil.chown(directory, 65534)
        run_command(f"{program_prefix}/initdb -D {directory} -U postgres -E UTF8 --locale=C --auth=trust --no-sync")
        (directory / "pg_hba.conf").write_text(f"host all,replication all {subnet}.1/32 trust\n")
        (directory / "postgresql.auto.conf").write_text(SETTINGS)
        run_command(f"{program_prefix}/pg_ctl start -D {directory} -l {directory}/log")
        stack.callback(run_command, f"{program_prefix}/pg_ctl stop -D {directory} --mode=immediate")
        yield f"{subnet}.2"


def read_cpu_time_ns(pid: int) -> int:
    """Of the process's main thread."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])


def take_sample(manifest_path: Path, server_directory: Path) -> Sample | None:
    """Returns None unless a source streams."""
    postmaster_pid = (server_directory / "postmaster.pid").read_text().split()[0]
    backend_pids = Path(f"/proc/{postmaster_pid}/task/{postmaster_pid}/children").read_text().split()
    sender_pids = [int(pid) for pid in backend_pids if "START_REPL" in Path(f"/proc/{pid}/cmdline").read_text()]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for node in json.loads(manifest_path.read_text())["nodes"]:
        if node["role"] == "primary" and sender_pids:
            lines = opener.open(f"{node['http_url']}/metrics", timeout=1).read().decode().splitlines()
            metrics = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
            if metrics["livejoin_postgres_is_streaming"] == "1":
                commit_count = int(metrics["livejoin_postgres_transactions_total"])
                cpu_times_ns = [read_cpu_time_ns(pid) for pid in (node["pid"], sender_pids[0])]
                return Sample(time.monotonic(), commit_count, *cpu_times_ns)
    return None


def summarize_samples(samples: list[Sample], backlog_count: float) -> str:
    start_count = samples[-1].commit_count - backlog_count
    low_count, high_count = (start_count + share * backlog_count for share in MEASURED_SHARES)
    first, *_, last = (sample for sample in samples if low_count <= sample.commit_count <= high_count)
    commit_count = last.commit_count - first.commit_count
    return (
        f"{commit_count / (last.time_s - first.time_s):.0f} commits/s; µs per commit: "
        f"walsender {(last.walsender_cpu_ns - first.walsender_cpu_ns) / commit_count / 1000:.1f}, "
        f"source {(last.source_cpu_ns - first.source_cpu_ns) / commit_count / 1000:.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary")
    parser.add_argument("--network-index", type=int, default=0, help="distinguishes concurrent runs")
    options, bench_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="livejoin-backlog-") as directory_name:
        directory = Path(directory_name)
        directory.chmod(0o755)
        with start_server(directory / "postgres", options.network_index) as address:
            url = f"postgresql://postgres@{address}/postgres?sslmode=disable"
            command = [options.binary, "bench", "--upstream=postgres", "--backlog", f"--postgres={url}"]
            command += [f"--data-dir={directory}/bench", f"--report={directory}/report.json", *bench_arguments]
            samples: list[Sample] = []
            with subprocess.Popen(command) as bench:
                while bench.poll() is None:
                    time.sleep(SAMPLE_INTERVAL_S)
                    # The sources are paused, or a process has not started or has ended.
                    with contextlib.suppress(OSError):
                        if sample := take_sample(directory / "bench/state/cluster.json", directory / "postgres"):
                            samples.append(sample)
        if bench.returncode != 0:
            raise SystemExit(bench.returncode)
        backlog = json.loads((directory / "report.json").read_text())["postgres"]["backlog"]
        summary = summarize_samples(samples, backlog["commits_per_s"] * backlog["drain_s"])
        print(f"backlog: {summary}; {backlog['commits_per_s']:.0f} commits/s with the reconnect")


if __name__ == "__main__":
    main()
