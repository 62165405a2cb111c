#!/usr/bin/env python3
"""Runs variants of `livejoin bench`, and prints one table row per run with the latencies in milliseconds.

Usage: scripts/measure_skew.py BINARY VARIANT[,VARIANT...] [BENCH_OPTION...]

A variant is `none`, `giant-team` or the name of an antagonist.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

COLUMNS = [
    "Variant",
    "Others: p99",
    "From arrival: p99",
    "Slowest",
    "Slowest first result",
    "Tenant: slowest delivery",
    "Slowest first result",
    "Wrong",
    "Missing",
]


def list_variant_options(variant: str) -> list[str]:
    return {"none": [], "giant-team": ["--giant-team"]}.get(variant, ["--antagonist", variant])


def format_latency(report: dict[str, Any], name: str, percentile: str) -> str:
    value = report.get(name, {}).get(percentile)
    return "" if value is None else f"{value:,.{1 if value < 10 else 0}f}"


def format_row(variant: str, report: dict[str, Any]) -> list[str]:
    tenant = report.get("tenant") or {}
    counts = [report[name] + tenant.get(name, 0) for name in ["wrong_result_count", "missing_delivery_count"]]
    return [
        f"`{variant}`",
        format_latency(report, "latency_ms", "p99"),
        format_latency(report, "end_to_end_latency_ms", "p99"),
        format_latency(report, "end_to_end_latency_ms", "max"),
        format_latency(report, "first_result_ms", "max"),
        format_latency(tenant, "latency_ms", "max"),
        format_latency(tenant, "first_result_ms", "max"),
        *map(str, counts),
    ]


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    binary, variants, *options = sys.argv[1:]
    print_row(COLUMNS)
    for variant in variants.split(","):
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory, "report.json")
            command = [binary, "bench", "--report", str(report_path), *list_variant_options(variant), *options]
            # A run that misses a limit fails, and still writes its report.
            subprocess.run(command, stdout=sys.stderr, check=False)
            has_report = report_path.exists()
            print_row(
                format_row(variant, json.loads(report_path.read_text())) if has_report else [variant, "no report"]
            )


if __name__ == "__main__":
    main()
