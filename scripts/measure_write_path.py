#!/usr/bin/env python3
"""Runs `livejoin bench`, and accounts for the time and the traffic of the primaries and the log servers. Linux only.

Options that this script does not know are passed to `livejoin bench`.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

WARMUP_S = 3
ROLES = ("primary", "log")
RATE_METRICS = {
    "sent MB/s": ("livejoin_link_sent_bytes_total", 1e-6),
    "sent messages/s": ("livejoin_link_sent_messages_total", 1),
    "polls/s": ("livejoin_node_polls_total", 1),
    "records/s": ("livejoin_log_applied_records_total", 1),
    "journal fsyncs/s": ("livejoin_log_journal_write_seconds_count", 1),
    "journal MB/s": ("livejoin_log_journal_written_bytes_total", 1e-6),
    "flushed MB/s": ("livejoin_log_flushed_bytes_total", 1e-6),
    "compacted MB/s": ("livejoin_log_compacted_bytes_total", 1e-6),
    "repaired parts/s": ("livejoin_log_repaired_parts_total", 1),
}
HISTOGRAMS = (
    "livejoin_primary_commit_latency_seconds",
    "livejoin_writer_part_quorum_seconds",
    "livejoin_writer_append_seconds",
    "livejoin_log_journal_write_seconds",
)


@dataclass
class Node:
    name: str
    pid: int
    http_url: str


def read_counters(node: Node) -> defaultdict[str, float]:
    """Returns the node's metrics, and the scheduler's counters under the keys `thread NAME FIELD`."""
    counters: defaultdict[str, float] = defaultdict(float)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for line in opener.open(f"{node.http_url}/metrics").read().decode().splitlines():
        if not line.startswith("#"):
            name, value = line.rsplit(" ", 1)
            counters[name] = float(value)
    for task in Path(f"/proc/{node.pid}/task").iterdir():
        try:
            name = "main" if task.name == str(node.pid) else (task / "comm").read_text().strip()
            running_ns, waiting_ns, slice_count = map(int, (task / "schedstat").read_text().split())
        except (FileNotFoundError, ProcessLookupError):
            continue
        counters[f"thread {name} running"] += running_ns / 1e9
        counters[f"thread {name} waiting"] += waiting_ns / 1e9
        counters[f"thread {name} slices"] += slice_count
    return counters


def describe_histogram(name: str, deltas: defaultdict[str, float]) -> str:
    """Returns the mean, and the upper bound of the bucket that contains the 99th percentile."""
    count = deltas[f"{name}_count"]
    matches = ((re.fullmatch(rf'{name}_bucket{{le="(.*)"}}', key), value) for key, value in deltas.items())
    p99_s = min(float(match[1]) for match, value in matches if match and value >= 0.99 * count)
    return (
        f"{name.removeprefix('livejoin_')}: mean {1e3 * deltas[f'{name}_sum'] / count:.2f} ms, p99 <= {1e3 * p99_s:g}"
    )


def print_node(node: Node, deltas: defaultdict[str, float], duration_s: float) -> None:
    rates = {label: deltas[name] * factor / duration_s for label, (name, factor) in RATE_METRICS.items()}
    print(f"{node.name}: " + ", ".join(f"{rate:.0f} {label}" for label, rate in rates.items() if rate >= 0.5))
    for thread in sorted({key.split()[1] for key in deltas if key.startswith("thread ")}):
        running, waiting, slices = (
            deltas[f"thread {thread} {field}"] / duration_s for field in ("running", "waiting", "slices")
        )
        if running >= 0.005:
            print(f"  {thread:16} {running:.3f} cores, {waiting:.3f} in the run queue, {slices:.0f} wake-ups/s")
    if commit_count := deltas["livejoin_primary_transactions_total"]:
        cpu_time_us = 1e6 * deltas["thread main running"] / commit_count
        print(f"  {commit_count / duration_s:.0f} commits/s, {cpu_time_us:.2f} µs of the main thread each")
    for name in HISTOGRAMS:
        if deltas[f"{name}_count"] > 0:
            print(f"  {describe_histogram(name, deltas)}")


def print_report(report: dict[str, Any]) -> None:
    for key in ("ack_latency_ms", "end_to_end_latency_ms", "latency_ms", "generator_lag_ms"):
        print(f"{key}: " + " / ".join(str(report[key][field]) for field in ("p50", "p99", "max")))
    print(
        "acknowledgement p99 per second:", *(round(second["ack_latency_ms"]["p99"] or 0) for second in report["series"])
    )
    print("cores:", *(f"{role} {usage['cores']:.2f}" for role, usage in report["roles"].items()))
    print("failures:", report["failures"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("generator", type=Path, help="the `livejoin` executable that runs the benchmark")
    parser.add_argument("--duration", type=int, default=30, help="seconds")
    options, bench_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        report_path, data_directory = Path(directory, "report.json"), Path(directory, "cluster")
        command = [options.generator, "bench", f"--duration={options.duration}", f"--warmup={WARMUP_S}", *bench_options]
        command += [f"--report={report_path}", f"--data-dir={data_directory}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr is not None
            for line in bench.stderr:
                if line.startswith("Opening tabs"):
                    break
                print(line, end="")
            time.sleep(WARMUP_S)
            manifest = json.loads((data_directory / "state" / "cluster.json").read_text())
            nodes = [Node(it["name"], it["pid"], it["http_url"]) for it in manifest["nodes"] if it["role"] in ROLES]
            start_time, start_counters = time.monotonic(), [read_counters(node) for node in nodes]
            time.sleep(options.duration - 1)
            duration_s = time.monotonic() - start_time
            for node, start in zip(nodes, start_counters):
                deltas = {name: value - start[name] for name, value in read_counters(node).items()}
                print_node(node, defaultdict(float, deltas), duration_s)
            print(bench.stderr.read(), end="")
        print_report(json.loads(report_path.read_text()))


if __name__ == "__main__":
    main()
