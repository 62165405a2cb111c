#!/usr/bin/env python3
"""Runs `livejoin bench`, and prints each second's tail beside what may have caused it.

Usage: measure_stalls.py BINARY [BENCH_ARGUMENT...]. With `PERF_OUTPUT=FILE`, it also records a profile of the nodes, from
`PERF_DELAY_S` after the tabs have opened, or with a negative value while they open. With `SLICE_US=N`, the event loops
have that time slice in every other period of 4 s. See journal/peak-tail.md.
"""

import itertools
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from measure_time_slices import set_slice

ROLES = ["log", "engine", "gateway"]
METRICS = [
    "livejoin_node_stall_seconds_total",
    "livejoin_node_polls_total",
    "livejoin_gateway_moved_views_total",
    "livejoin_engine_skips_total",
    "livejoin_gateway_messages_total",
    "livejoin_engine_dropped_standbys_total",
]
Sample = dict[str, float]


def read_counters(nodes: list[dict[str, Any]]) -> Sample:
    """Returns cumulative counters. Times are in seconds, and those of a role are of its event loops."""
    counters: Sample = dict.fromkeys([f"{role} {name}" for role in ROLES for name in ["run", "wait", "faults"]], 0.0)
    for node in filter(lambda node: node["role"] in ROLES, nodes):
        directory = Path(f"/proc/{node['pid']}/task/{node['pid']}")
        run_ns, wait_ns, _ = map(int, (directory / "schedstat").read_text().split())
        counters[f"{node['role']} run"] += run_ns / 1e9
        counters[f"{node['role']} wait"] += wait_ns / 1e9
        counters[f"{node['role']} faults"] += int((directory / "stat").read_text().split()[9]) / 1e3
        with urllib.request.urlopen(f"{node['http_url']}/metrics", timeout=5) as response:
            values = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines() if " " in line)
        for name in filter(values.__contains__, METRICS):
            key = f"{node['role']} {name.split('_', 2)[2]}"
            counters[key] = counters.get(key, 0) + float(values[name])
    ticks = Path("/proc/stat").read_text().split()[1:9]
    return counters | {
        "idle": (int(ticks[3]) + int(ticks[4])) / 100,
        "steal": int(ticks[7]) / 100,
    }


def start_profile(nodes: list[dict[str, Any]], delay_s: float) -> subprocess.Popen[bytes]:
    process_ids = ",".join(str(node["pid"]) for node in nodes if node["role"] in ROLES)
    command = [
        "perf",
        "record",
        "-q",
        "-g",
        "-F",
        "2000",
        "-o",
        os.environ["PERF_OUTPUT"],
        "-p",
        process_ids,
    ]
    return subprocess.Popen(
        [
            *command,
            "-D",
            str(max(1, int(1000 * delay_s))),
            "sleep",
            str(max(delay_s, 0) + 10),
        ]
    )


def sample_counters(bench: subprocess.Popen[str], directory: Path) -> list[tuple[float, Sample]]:
    """Returns the counters at Unix times from the end of the bulk load on."""
    assert bench.stderr
    delay_s = float(os.environ.get("PERF_DELAY_S", "5"))
    profile = None
    for line in bench.stderr:
        if line.startswith(("Loading teams", "Opening tabs")):
            nodes = json.loads(next(directory.rglob("cluster.json")).read_text())["nodes"]
            if "PERF_OUTPUT" in os.environ and line.startswith("Loading teams") == (delay_s < 0):
                profile = start_profile(nodes, delay_s)
        if line.startswith("Opening tabs"):
            break
    threading.Thread(target=bench.stderr.read, daemon=True).start()
    samples = []
    while bench.poll() is None:
        try:
            slice_us = int(os.environ.get("SLICE_US", "0")) * (int(time.time()) // 4 % 2)
            for node in nodes if "SLICE_US" in os.environ else []:
                set_slice(node["pid"], slice_us)
            samples.append((time.time(), read_counters(nodes) | {"slice": slice_us > 0}))
        except OSError:
            break
        time.sleep(1 - time.time() % 1)
    if profile:
        profile.wait()
    return samples


def print_summary(report: dict[str, Any], samples: list[tuple[float, Sample]]) -> None:
    series = report["series"]
    times = [report["start_unix_time"] + index for index in range(len(series) + 1)]
    nearest = [min(samples, key=lambda sample: abs(sample[0] - unix_time)) for unix_time in times]
    for name in ["engine run", "engine wait", "gateway wait", "gateway messages_total", "idle"]:
        rates = [
            (end[1][name] - start[1][name]) / (end[0] - start[0] or 1) for start, end in itertools.pairwise(nearest)
        ]
        print(name, *(f"{rate:.1f}" for rate in rates))
    print("short slice", *(int(sample["slice"]) for _, sample in nearest[:-1]))
    (start_time, start), (end_time, end) = nearest[0], nearest[-1]
    print(
        "per second:",
        *(f"{name} {(end[name] - start[name]) / (end_time - start_time):.3g};" for name in end),
    )
    for name, key in [("latency", "p50"), ("latency", "p99"), ("ack_latency", "p99")]:
        print(
            name,
            key,
            *(f"{(second[f'{name}_ms'] or Counter())[key]:.0f}" for second in series),
        )
    print(
        "GiB",
        *(f"{second['service_memory_bytes'] / 2**30:.1f}" for second in series[::4]),
    )
    for name in [
        "latency",
        "ordinary_view_latency",
        "ack_latency",
        "end_to_end_latency",
        "first_result",
    ]:
        print(
            name,
            *(round(report[f"{name}_ms"][key], 1) for key in ["p50", "p99", "p999", "max"]),
        )
    for name, role in report["roles"].items():
        print(
            name,
            round(role["cores"], 2),
            "cores",
            round(role["memory_bytes"] / 2**30, 2),
            "GiB",
        )
    for name in [
        "service_cores",
        "message_bytes_per_s",
        "messages_per_s",
        "load_s",
        "open_tabs_s",
    ]:
        print(name, round(report[name], 2))
    print(
        report["wrong_result_count"],
        "wrong; standbys",
        report.get("standby_view_share"),
        report["failures"][:1],
    )


def main() -> None:
    binary, *arguments = sys.argv[1:]
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [
            binary,
            "bench",
            f"--data-dir={directory}/data",
            f"--report={directory}/report.json",
            *arguments,
        ]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
            samples = sample_counters(bench, directory)
        print_summary(json.loads((directory / "report.json").read_text()), samples)


if __name__ == "__main__":
    main()
