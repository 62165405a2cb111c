#!/usr/bin/env python3
"""Runs `livejoin bench`, and prints what its engines use in each interval: cores by thread, memory and the store's work.

All figures are sums over the engines. Arguments after `--` go to `livejoin bench`. Linux only.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

RATE_METRICS = {
    "reads": "livejoin_store_reads_total",
    "blocks": "livejoin_store_block_reads_total",
    "merges": "livejoin_store_merges_total",
    "written_B": "livejoin_store_written_bytes_total",
    "deltas": "livejoin_engine_deltas_total",
    "first_results": "livejoin_engine_first_results_total",
}
SIZE_METRICS = {
    "history": "livejoin_engine_history_bytes",
    "unmerged": "livejoin_engine_unmerged_bytes",
    "store": "livejoin_store_memory_bytes",
    "disk": "livejoin_store_disk_bytes",
}
REPORT_FIELDS = ["wrong_result_count", "service_cores", "latency_ms", "first_result_ms"]


def sample_engine(pid: int, http_url: str) -> defaultdict[str, float]:
    sample: defaultdict[str, float] = defaultdict(float)
    for task in Path(f"/proc/{pid}/task").iterdir():
        name = "main" if task.name == str(pid) else (task / "comm").read_text().strip()
        sample[f"cores:{name}"] += int((task / "schedstat").read_text().split()[0]) / 1e9
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    sample["faults"] = int(fields[7]) + int(fields[9])
    sample["resident"] = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
    sample["peak"] = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) << 10
    with urllib.request.urlopen(f"{http_url}/metrics", timeout=10) as response:
        for line in response.read().decode().splitlines():
            if not line.startswith("#"):
                name, value = line.rsplit(" ", 1)
                sample[name] = float(value)
    return sample


def sample_engines(manifest_path: Path, cgroups: list[Path]) -> defaultdict[str, float]:
    """Also moves the engines into `cgroups`, in turns."""
    total: defaultdict[str, float] = defaultdict(float)
    engines = [node for node in json.loads(manifest_path.read_text())["nodes"] if node["role"] == "engine"]
    for index, engine in enumerate(engines):
        if cgroups:
            (cgroups[index % len(cgroups)] / "cgroup.procs").write_text(str(engine["pid"]))
        for name, value in sample_engine(engine["pid"], engine["http_url"]).items():
            total[name] += value
    return total


def format_interval(previous: defaultdict[str, float], current: defaultdict[str, float], duration_s: float) -> str:
    rates = {name: (value - previous[name]) / duration_s for name, value in current.items()}
    cores = {name.removeprefix("cores:"): rate for name, rate in rates.items() if name.startswith("cores:")}
    columns = [f"cores {sum(cores.values()):.3f}"]
    columns += [f"{name} {rate:.3f}" for name, rate in sorted(cores.items()) if rate >= 0.001]
    columns += ["| per s:", f"faults {rates['faults']:.0f}"]
    columns += [f"{label} {rates.get(name, 0):.0f}" for label, name in RATE_METRICS.items()]
    columns += ["| MiB:", *(f"{name} {current[name] / 2**20:.0f}" for name in ["resident", "peak"])]
    columns += [f"{label} {current[name] / 2**20:.0f}" for label, name in SIZE_METRICS.items()]
    return " ".join(columns)


def print_intervals(
    bench: subprocess.Popen[bytes], manifest_path: Path, interval_s: float, cgroups: list[Path]
) -> None:
    """Starts at the first change of a view, and returns when `bench` ends."""
    previous: defaultdict[str, float] | None = None
    start_time = previous_time = time.monotonic()
    while bench.poll() is None:
        time.sleep(0.2)
        if previous is not None and time.monotonic() < previous_time + interval_s:
            continue
        try:
            current = sample_engines(manifest_path, cgroups)
        except OSError:
            continue
        now = time.monotonic()
        if previous is not None:
            print(f"{now - start_time:4.0f} s {format_interval(previous, current, now - previous_time)}", flush=True)
        elif current[RATE_METRICS["deltas"]] == 0:
            start_time = now
            continue
        previous = current
        previous_time = now


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("livejoin", type=Path)
    parser.add_argument("--interval-s", type=float, default=20)
    parser.add_argument("--cgroup", type=Path, action="append", default=[], help="a directory; repeatable")
    parser.add_argument("bench_arguments", nargs="*")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="livejoin-engines-") as directory:
        report_path = Path(directory) / "report.json"
        data_directory = Path(directory) / "run"
        command = [arguments.livejoin, "bench", "--report", report_path, "--data-dir", data_directory]
        with subprocess.Popen(command + arguments.bench_arguments, stdout=subprocess.DEVNULL) as bench:
            manifest_path = data_directory / "state" / "cluster.json"
            print_intervals(bench, manifest_path, arguments.interval_s, arguments.cgroup)
        report = json.loads(report_path.read_text())
        print(json.dumps({name: report[name] for name in REPORT_FIELDS}))


if __name__ == "__main__":
    main()
