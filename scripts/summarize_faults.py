#!/usr/bin/env python3
"""Prints a Markdown table of the worst latencies that a run of `livejoin bench` has for each fault of a schedule.

A fault owns the seconds from the one before its start to the one before the next fault's start.
"""

import argparse
import json
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Second = dict[str, Any]
# A second whose slowest delivery exceeds this, from its commit's arrival, counts as delayed.
DELAY_MS_MAX = 2000


@dataclass
class Fault:
    start_s: float
    description: str


def read_schedule(path: Path) -> list[Fault]:
    lines = [line.split() for line in path.read_text().splitlines() if line and not line.startswith("#")]
    return [Fault(float(fields[0]), " ".join(fields[2:])) for fields in lines]


def read_seconds(path: Path) -> tuple[float, list[Second]]:
    """Returns the window's start as a Unix time, and its seconds."""
    if path.suffix == ".jsonl":
        seconds = [json.loads(line) for line in path.read_text().splitlines()]
        return seconds[0]["unix_time"], seconds
    report = json.loads(path.read_text())
    return report["start_unix_time"], report["series"] + report["drain_series"]


def find_maximum(seconds: list[Second], get_value: Callable[[Second], float | None]) -> float:
    return max((value for value in map(get_value, seconds) if value is not None), default=float("nan"))


def summarize_seconds(seconds: list[Second]) -> dict[str, float]:
    return {
        "Slowest acknowledgement (ms)": find_maximum(seconds, lambda second: second["ack_latency_ms"]["max"]),
        "Highest median of a second (ms)": find_maximum(seconds, lambda second: second["ack_latency_ms"]["p50"]),
        "Slowest delivery (ms)": find_maximum(seconds, lambda second: second["read_latency_max_ms"]),
        "From the commit's arrival (ms)": find_maximum(seconds, lambda second: second["end_to_end_latency_max_ms"]),
        "Slowest first result (ms)": find_maximum(seconds, lambda second: second["first_result_max_ms"]),
        "Seconds": len(seconds),
        "With a delivery over 2 s": sum(second["end_to_end_latency_max_ms"] > DELAY_MS_MAX for second in seconds),
        "Disconnects": sum(second["disconnect_count"] for second in seconds),
        "Resets": sum(second["reset_count"] for second in seconds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the file of --report, or that of --series if it ends in .jsonl")
    parser.add_argument("schedule", type=Path)
    parser.add_argument("start_unix_time", type=float, help="when the schedule's time was 0")
    arguments = parser.parse_args()
    window_unix_time, seconds = read_seconds(arguments.report)
    faults = read_schedule(arguments.schedule)
    offset_s = arguments.start_unix_time - window_unix_time
    first_indexes = [max(int(offset_s + fault.start_s) - 1, 0) for fault in faults]
    titles = summarize_seconds([]).keys()
    print(f"| Fault | {' | '.join(titles)} |\n| --- |{' ---: |' * len(titles)}")
    for fault, first_index, end_index in zip(faults, first_indexes, first_indexes[1:] + [len(seconds)]):
        cells = [f"{value:,.0f}" for value in summarize_seconds(seconds[first_index:end_index]).values()]
        print(f"| {fault.description} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
