#!/usr/bin/env python3
"""Runs the peak, and alternates the scheduler's time slice of the nodes' event loops within one run.

Usage: measure_time_slices.py BINARY [BENCH_ARGUMENT...]. It needs Linux 6.12 or later on x86-64. See journal/time-slices.md.
With `--fixed` as the first argument, the slice stays at the kernel's default, and only the summary is printed.
"""

import ctypes
import json
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

SCHED_SETATTR = 314
WINDOW_S = 3
SLICES_US = [0, 300]
ROLES = ["primary", "log", "engine", "gateway"]


def set_slice(thread_id: int, slice_us: int) -> None:
    attributes = struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 1000 * slice_us, 0, 0)
    ctypes.CDLL(None).syscall(SCHED_SETATTR, thread_id, attributes, 0)


def read_run_delay_ns(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/task/{process_id}/schedstat").read_text().split()[1])


def read_writeback_mib() -> int:
    lines = Path("/proc/meminfo").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("Writeback:")) >> 10


def sample_seconds(bench: subprocess.Popen[bytes], directory: Path, slices_us: list[int]) -> dict[int, dict[str, Any]]:
    """Returns, by Unix time, the slice, the peak of writeback and each role's mean wait for a core in ms."""
    samples: dict[int, dict[str, Any]] = {}
    while bench.poll() is None:
        try:
            nodes = json.loads(next(directory.rglob("cluster.json")).read_text())["nodes"]
            second = round(time.time())
            slice_us = slices_us[second // WINDOW_S % len(slices_us)]
            for node in nodes:
                set_slice(node["pid"], slice_us)
            delays = [read_run_delay_ns(node["pid"]) for node in nodes]
            writeback_mib = 0
            while time.time() < second + 1:
                writeback_mib = max(writeback_mib, read_writeback_mib())
                time.sleep(0.02)
            waits = defaultdict(list)
            for node, delay in zip(nodes, delays):
                waits[node["role"]].append((read_run_delay_ns(node["pid"]) - delay) / 1e6)
            samples[second] = {"slice_us": slice_us, "writeback_mib": writeback_mib}
            samples[second] |= {role: statistics.mean(waits[role]) for role in ROLES}
        except (OSError, StopIteration, TypeError, ValueError):
            time.sleep(0.2)
    return samples


def print_summary(report: dict[str, Any], samples: dict[int, dict[str, Any]], slices_us: list[int]) -> None:
    for name in ["latency", "popular_view_latency", "ack_latency", "end_to_end_latency", "first_result"]:
        print(name, *(round(report[f"{name}_ms"][key], 1) for key in ["p50", "p99", "max"]))
    for name in ["service_cores", "message_bytes_per_s", "messages_per_s", "deliveries_per_s", "open_tabs_s"]:
        print(name, round(report[name], 2))
    print(report["wrong_result_count"], "wrong; standbys", report.get("standby_view_share"), report["failures"][:1])
    for name, role in report["roles"].items():
        print(name, round(role["cores"], 2), "cores", round(role["memory_bytes"] / 2**30, 1), "GiB")
    # A second of the report overlaps two samples, and counts only if they have the same slice.
    start = report["start_unix_time"]
    pairs = [(it, [samples.get(int(start) + it["time_s"] + offset) for offset in [0, 1]]) for it in report["series"]]
    for slice_us in slices_us:
        rows = [
            (it, both[0]) for it, both in pairs if all(sample and sample["slice_us"] == slice_us for sample in both)
        ]
        print("slice", slice_us, "cores", round(statistics.mean(it["service_cores"] for it, _ in rows), 2))
        for name, key in [("latency_ms", "p50"), ("latency_ms", "p99"), ("ack_latency_ms", "p99")]:
            print(" ", name, key, *(round(it[name][key], 1) for it, _ in rows))
        print("  writeback MiB", *(sample and sample["writeback_mib"] for _, sample in rows))
        print("  wait ms/s", *(f"{role} {statistics.mean(it[role] for _, it in rows if it):.0f}" for role in ROLES))


def main() -> None:
    is_fixed = sys.argv[1] == "--fixed"
    binary, *arguments = sys.argv[1 + is_fixed :]
    slices_us = SLICES_US[:1] if is_fixed else SLICES_US
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [binary, "bench", f"--data-dir={directory}/data", f"--report={directory}/report.json", *arguments]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as bench:
            samples = sample_seconds(bench, directory, slices_us)
        print_summary(json.loads((directory / "report.json").read_text()), samples, slices_us)


if __name__ == "__main__":
    main()
