#!/usr/bin/env python3
"""Prints a Markdown table of the worst latencies that a report of `livejoin bench` has for each fault of a schedule.

A fault owns the seconds from the one before its start to the one before the next fault's start.
"""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass
class Fault:
    start_s: int
    description: str


def read_schedule(path: Path) -> list[Fault]:
    lines = [line.split() for line in path.read_text().splitlines() if line and not line.startswith("#")]
    return [Fault(int(fields[0]), " ".join(fields[2:])) for fields in lines]


def find_maximum(seconds: list[dict[str, Any]], field_name: str, statistic: str) -> float:
    values = [second[field_name][statistic] for second in seconds]
    return max((value for value in values if value is not None), default=float("nan"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("schedule", type=Path)
    parser.add_argument("start_unix_time", type=float, help="when the schedule's time was 0")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    seconds = report["series"] + report["drain_series"]
    faults = read_schedule(arguments.schedule)
    offset_s = int(arguments.start_unix_time - report["start_unix_time"])
    first_indexes = [max(offset_s + fault.start_s - 1, 0) for fault in faults]
    print("| Fault | Slowest acknowledgement (ms) | Highest median of a second (ms) | Slowest delivery (ms) |")
    print("| --- | ---: | ---: | ---: |")
    for fault, first_index, end_index in zip(faults, first_indexes, first_indexes[1:] + [len(seconds)]):
        window = seconds[first_index:end_index]
        columns = [("ack_latency_ms", "max"), ("ack_latency_ms", "p50"), ("latency_ms", "max")]
        cells = [f"{find_maximum(window, field_name, statistic):.0f}" for field_name, statistic in columns]
        print(f"| {fault.description} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
