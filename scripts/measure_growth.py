#!/usr/bin/env python3
"""Runs `livejoin bench` with both schemas at several engine counts, and prints CPU time, memory and latency as a Markdown table.

Options after `--` are passed to `livejoin bench`. The schemas alternate, and each cell is the median of the repeats.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass, fields
from pathlib import Path

SCHEMAS = ["boards", "normalized"]
MEBIBYTE = 1 << 20


@dataclass
class Figures:
    service_cores: float
    service_mib: float
    primary_cores: float
    engine_cores_mean: float
    engine_cores_max: float
    engine_mib_mean: float
    engine_mib_max: float
    engine_store_mib_mean: float
    delivery_p50_ms: float
    delivery_p99_ms: float


def run_bench(generator: Path, options: list[str]) -> Figures:
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory) / "report.json"
        command = [str(generator), "bench", "--report", str(report_path), *options]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode != 0:
            sys.exit(f"{' '.join(command)} failed:\n{process.stdout}{process.stderr}")
        report = json.loads(report_path.read_text())
    engines = [usage for name, usage in report["nodes"].items() if name.startswith("engine")]
    return Figures(
        service_cores=report["service_cores"],
        service_mib=report["service_memory_bytes"] / MEBIBYTE,
        primary_cores=report["roles"]["primary"]["cores"],
        engine_cores_mean=statistics.mean(usage["cores"] for usage in engines),
        engine_cores_max=max(usage["cores"] for usage in engines),
        engine_mib_mean=statistics.mean(usage["memory_bytes"] for usage in engines) / MEBIBYTE,
        engine_mib_max=max(usage["memory_bytes"] for usage in engines) / MEBIBYTE,
        engine_store_mib_mean=statistics.mean(usage["store_bytes"] for usage in engines) / MEBIBYTE,
        delivery_p50_ms=report["latency_ms"]["p50"],
        delivery_p99_ms=report["latency_ms"]["p99"],
    )


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def format_median(runs: list[Figures], name: str) -> str:
    median = statistics.median(getattr(run, name) for run in runs)
    return f"{median:.0f}" if "mib" in name else f"{median:.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--generator", type=Path, default=Path("target/release/livejoin"), help="runs `bench`")
    parser.add_argument("--engines", type=int, nargs="+", default=[4, 8, 16])
    parser.add_argument("--schemas", nargs="+", choices=SCHEMAS, default=SCHEMAS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("bench_options", nargs="*")
    arguments = parser.parse_args()

    names = [field.name for field in fields(Figures)]
    print_row(["schema", "engines", *names])
    print_row(["---"] * (2 + len(names)))
    for engine_count in arguments.engines:
        runs: dict[str, list[Figures]] = {schema: [] for schema in arguments.schemas}
        for schema in arguments.schemas * arguments.repeats:
            options = [f"--schema={schema}", f"--engines={engine_count}", *arguments.bench_options]
            runs[schema].append(run_bench(arguments.generator, options))
            print(f"{schema}, {engine_count} engines: {runs[schema][-1]}", file=sys.stderr)
        for schema in arguments.schemas:
            print_row([schema, str(engine_count), *(format_median(runs[schema], name) for name in names)])


if __name__ == "__main__":
    main()
