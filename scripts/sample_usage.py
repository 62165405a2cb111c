#!/usr/bin/env python3
"""Records the memory and disk use of a running local cluster over time, and prints it per role as a Markdown table.

`record` writes every node's unlabeled metrics as JSON lines, until the cluster stops. `summarize` prints the median of each
metric per window, summed over the nodes of a role.
"""

import argparse
import json
import statistics
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

MEBIBYTE = 1 << 20
DISK_METRIC = "disk_bytes"
DEFAULT_METRICS = ["process_resident_memory_bytes", "process_allocated_bytes", DISK_METRIC, "gateway_views"]
# Ends a recording after this long without an answer from any node.
SILENCE_TIMEOUT_S = 30


def read_metrics(url: str) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{url}/metrics", timeout=2) as response:
        lines: list[str] = response.read().decode().splitlines()
    pairs = (line.split() for line in lines if not line.startswith("#") and "{" not in line)
    return {name.removeprefix("livejoin_"): float(value) for name, value in pairs}


def measure_disk_bytes(directory: Path) -> int:
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))


def record_samples(cluster_path: Path, output_path: Path, interval_s: float) -> None:
    started_at = answered_at = time.monotonic()
    nodes = []
    with output_path.open("w") as output:
        while time.monotonic() < answered_at + interval_s + SILENCE_TIMEOUT_S:
            if cluster_path.exists():
                nodes = json.loads(cluster_path.read_text())["nodes"]
            time_s = round(time.monotonic() - started_at)
            for node in nodes:
                try:
                    metrics = read_metrics(node["http_url"]) | {DISK_METRIC: measure_disk_bytes(Path(node["data_dir"]))}
                except OSError:
                    # The node is restarting, or has just deleted a file.
                    continue
                answered_at = time.monotonic()
                sample = {"time_s": time_s, "node": node["name"], "role": node["role"], "metrics": metrics}
                print(json.dumps(sample), file=output, flush=True)
            time.sleep(interval_s)


def summarize_samples(input_path: Path, metric_names: list[str], window_s: int) -> None:
    # By role and metric, window index, and node.
    series: dict[tuple[str, str], dict[int, dict[str, list[float]]]] = defaultdict(lambda: defaultdict(dict))
    for sample in map(json.loads, input_path.read_text().splitlines()):
        for name in metric_names:
            if name in sample["metrics"]:
                window = series[sample["role"], name][sample["time_s"] // window_s]
                window.setdefault(sample["node"], []).append(sample["metrics"][name])
    window_indexes = range(1 + max(index for windows in series.values() for index in windows))
    print(f"| role | metric | {' | '.join(f'{(index + 1) * window_s / 60:g} min' for index in window_indexes)} |")
    print(f"|{' --- |' * (2 + len(window_indexes))}")
    for (role, name), windows in sorted(series.items()):
        divisor, label = (MEBIBYTE, name.replace("bytes", "mib")) if "bytes" in name else (1, name)
        totals = [sum(map(statistics.median, windows[index].values())) / divisor for index in window_indexes]
        if any(totals):
            print(f"| {role} | {label} | {' | '.join(f'{total:.0f}' for total in totals)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record_parser = commands.add_parser("record")
    record_parser.add_argument("cluster_path", type=Path, help="the cluster's cluster.json")
    record_parser.add_argument("output_path", type=Path)
    record_parser.add_argument("--interval", type=float, default=5, metavar="SECONDS")
    summarize_parser = commands.add_parser("summarize")
    summarize_parser.add_argument("input_path", type=Path)
    summarize_parser.add_argument("--metrics", nargs="+", default=DEFAULT_METRICS, help="without the prefix livejoin_")
    summarize_parser.add_argument("--window", type=int, default=180, metavar="SECONDS")
    arguments = parser.parse_args()
    if arguments.command == "record":
        record_samples(arguments.cluster_path, arguments.output_path, arguments.interval)
    else:
        summarize_samples(arguments.input_path, arguments.metrics, arguments.window)


if __name__ == "__main__":
    main()
