#!/usr/bin/env python3
"""Runs named scenarios of docs/benchmarks.md with `BINARY bench`, and prints one line of figures for each.

Options after `--` are passed to `livejoin bench`. A figure that an older BINARY does not report is omitted.
Exits with 1 if a run fails its checks or exceeds `--timeout`.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Scenario:
    scale: float
    history_scale: float
    duration_s: int
    options: str = ""


KILL_ALL_ENGINES = " ".join(f"--fault 3s:kill:engine-{index}" for index in range(3))
SCENARIOS = {
    "peak": Scenario(1, 0, 20),
    "twice-peak": Scenario(2, 0, 20),
    "quarter": Scenario(0.25, 0, 15),
    "quarter-json": Scenario(0.25, 0, 15, "--json-protocol --no-affinity"),
    "quarter-normalized": Scenario(0.25, 0, 15, "--schema normalized --warmup 20"),
    "quarter-64-nodes": Scenario(0.25, 0, 12, "--engines 64 --gateways 64"),
    "history-1": Scenario(0.02, 1, 20),
    "history-10": Scenario(0.02, 10, 20),
    "giant-team": Scenario(0.1, 1, 25, "--giant-team"),
    "freeze-1-of-16": Scenario(1, 0, 50, "--fault 10s:pause:engine:25s"),
    "freeze-1-of-3": Scenario(0.2, 0.1, 26, "--warmup 18 --engines 3 --fault 7s:pause:engine:18s"),
    "freeze-normalized": Scenario(0.1, 0.1, 38, "--engines 3 --schema normalized --fault 22s:pause:engine:15s"),
    "pause-busy-engine": Scenario(0.1, 0, 60, "--engines 2 --commit-rate-factor 6 --fault 12s:pause:engine:3s"),
    "restart-all-engines": Scenario(0.2, 0, 70, f"--engines 3 --fault 3s:reconnect {KILL_ALL_ENGINES}"),
    "freeze-zone": Scenario(0.2, 0.1, 50, "--zones 3 --engines 6 --gateways 9 --fault 10s:pause:zone:30s"),
    "commit-surge": Scenario(0.1, 0, 80, "--engines 2 --commit-rate-factor 2 --fault 5s:surge:commits:8:30s"),
    "churn-surge": Scenario(0.1, 0, 50, "--fault 5s:surge:churn:10:30s"),
    "rolling-restart": Scenario(0.1, 0, 120, "--fault 1s:rolling-restart"),
    "upgrade": Scenario(0.1, 0, 170, "--fault 1s:upgrade:{next_binary}"),
    "postgres": Scenario(0.3, 0.1, 20, "--upstream postgres"),
    "postgres-failover": Scenario(0.1, 0.1, 25, "--upstream postgres --fault 5s:failover:0s"),
}

# Each label has a path in the JSON report, and a divisor that converts its unit.
FIGURES = {
    "wrong": ("wrong_result_count", 1),
    "standby_share": ("standby_view_share", 1),
    "cores": ("service_cores", 1),
    "engine_cores": ("roles.engine.cores", 1),
    "gateway_cores": ("roles.gateway.cores", 1),
    "log_cores": ("roles.log.cores", 1),
    "gib": ("service_memory_bytes", 2**30),
    "engine_gib": ("roles.engine.memory_bytes", 2**30),
    "disk_gib": ("roles.engine.store_bytes", 2**30),
    "messages_per_s": ("messages_per_s", 1),
    "mb_per_s": ("message_bytes_per_s", 1e6),
    "cross_zone_mb_per_s": ("cross_zone_bytes_per_s", 1e6),
    "open_s": ("open_tabs_s", 1),
    "open_us": ("open_engine_cpu_us_per_view", 1),
    "p50": ("latency_ms.p50", 1),
    "p99": ("latency_ms.p99", 1),
    "read_p99": ("read_latency_ms.p99", 1),
    "ack_p99": ("ack_latency_ms.p99", 1),
    "arrival_p99": ("end_to_end_latency_ms.p99", 1),
    "arrival_max": ("end_to_end_latency_ms.max", 1),
    "first_p99": ("first_result_ms.p99", 1),
    "tenant_max": ("tenant.latency_ms.max", 1),
}
FAULT_FIGURES = {
    "max": ("latency_ms.max", 1),
    "other_max": ("latency_max_ms.other", 1),
    "ack_max": ("ack_latency_ms.max", 1),
    "recovery": ("recovery_ms.max", 1),
    "current_again": ("current_again_ms", 1),
    "recovered_under_load": ("has_recovered_under_load", 1),
    "duration_s": ("duration_s", 1),
    "disconnects": ("disconnect_count", 1),
}


def format_figures(report: dict[str, Any], figures: dict[str, tuple[str, Any]]) -> list[str]:
    cells = []
    for label, (path, divisor) in figures.items():
        value: Any = report
        for key in path.split("."):
            value = (value or {}).get(key)
        if value is not None:
            value /= divisor
            cells.append(f"{label}={value:.0f}" if value >= 100 else f"{label}={value:.3g}")
    return cells


def run_scenario(name: str, arguments: argparse.Namespace, directory: Path) -> bool:
    """Prints the line of scenario `name`, and returns whether it passed. All its files are in `directory`."""
    scenario = SCENARIOS[name]
    report_path = (arguments.report_directory or directory) / f"{name}-{arguments.seed}.json"
    report_path.write_text("")
    command = [arguments.binary, "bench", "--seed", arguments.seed, "--report", report_path]
    command += ["--scale", scenario.scale * arguments.scale_factor, "--history-scale", scenario.history_scale]
    command += ["--duration", arguments.duration or scenario.duration_s, *arguments.bench_options]
    next_binary = (arguments.next_binary or arguments.binary).resolve()
    command += [option.format(next_binary=next_binary) for option in scenario.options.split()]
    output_path = directory / "output"
    start_time = time.monotonic()
    command = ["timeout", "--foreground", "--kill-after=15", arguments.timeout, *command]
    with output_path.open("w") as output:
        environment = {**os.environ, "TMPDIR": str(directory)}
        process = subprocess.run(list(map(str, command)), stdout=output, stderr=output, env=environment, check=False)
    cells = [name, f"exit={process.returncode}", f"wall_s={time.monotonic() - start_time:.0f}"]
    if text := report_path.read_text():
        report = json.loads(text)
        cells += format_figures(report, FIGURES)
        for fault in report["faults"]:
            cells += ["fault:", *format_figures(fault, FAULT_FIGURES)]
        cells += [f"failure: {failure}" for failure in report["failures"]]
    else:
        cells.append(f"no report: {output_path.read_text()[-200:]!r}")
    print(*cells, flush=True)
    return process.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("names", nargs="+", choices=SCENARIOS, metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale-factor", type=float, default=1, help="multiplies each scenario's --scale")
    parser.add_argument("--duration", type=int, help="replaces each scenario's --duration, in seconds")
    parser.add_argument("--timeout", type=float, default=900, help="of each scenario, in seconds")
    parser.add_argument("--next-binary", type=Path, help="the executable that `upgrade` installs (default: BINARY)")
    parser.add_argument("--report-directory", type=Path, help="keeps the JSON reports in this existing directory")
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:separator_index])
    arguments.bench_options = sys.argv[separator_index + 1 :]
    has_passed = True
    for name in arguments.names:
        with tempfile.TemporaryDirectory() as directory:
            os.chmod(directory, 0o711)  # As root, the benchmark runs PostgreSQL as another user.
            has_passed &= run_scenario(name, arguments, Path(directory))
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
