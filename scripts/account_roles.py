#!/usr/bin/env python3
"""Prints what each role of a running local cluster does per second: CPU time, wake-ups, system calls and traffic.

Start it beside `livejoin bench`, once the load has started. It needs Linux, `perf`, and the right to read tracepoints.
Counting slows system calls, so CPU time is measured first, in a window of its own.
"""

import argparse
import json
import os
import subprocess
import time
import urllib.request
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

ROLES = ["primary", "log", "engine", "gateway"]
EVENTS = {
    "System calls": ["raw_syscalls:sys_enter"],
    "Sends": ["syscalls:sys_enter_sendto", "syscalls:sys_enter_writev"],
    "Receives": ["syscalls:sys_enter_recvfrom"],
    "epoll_wait": ["syscalls:sys_enter_epoll_wait"],
}
METRICS = {
    "Polls": "livejoin_node_polls_total",
    "Link messages out": "livejoin_link_sent_messages_total",
    "Link messages in": "livejoin_link_received_messages_total",
    "Link bytes out": "livejoin_link_sent_bytes_total",
    "Client messages": "livejoin_gateway_messages_total",
    "Client bytes": "livejoin_gateway_sent_bytes_total",
}


@dataclass
class Node:
    role: str
    process_id: int
    http_url: str


def find_nodes(data_directory: Path) -> list[Node]:
    nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
    return [Node(node["role"], node["pid"], node["http_url"]) for node in nodes]


def read_counters(node: Node) -> defaultdict[str, float]:
    process = Path("/proc") / str(node.process_id)
    fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    counters = defaultdict(
        float, {"User cores": int(fields[11]) / ticks_per_s, "System cores": int(fields[12]) / ticks_per_s}
    )
    counters["Cores"] = counters["User cores"] + counters["System cores"]
    for status in process.glob("task/*/status"):
        values = dict(line.split(":", 1) for line in status.read_text().splitlines())
        counters["Wake-ups"] += int(values["voluntary_ctxt_switches"])
        counters["Preemptions"] += int(values["nonvoluntary_ctxt_switches"])
    with urllib.request.urlopen(f"{node.http_url}/metrics") as response:
        samples = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line[0] != "#")
    counters.update({label: float(samples.get(name, 0)) for label, name in METRICS.items()})
    return counters


def measure_counters(nodes: list[Node], duration_s: float, rates: dict[str, defaultdict[str, float]]) -> None:
    starts = [(time.monotonic(), read_counters(node)) for node in nodes]
    time.sleep(duration_s)
    for node, (start_time, start) in zip(nodes, starts):
        elapsed_s = time.monotonic() - start_time
        for label, value in read_counters(node).items():
            rates[node.role][label] += (value - start[label]) / elapsed_s


def count_system_calls(nodes: list[Node], duration_s: float, rates: dict[str, defaultdict[str, float]]) -> None:
    labels = {event: label for label, events in EVENTS.items() for event in events}
    counters: dict[str, subprocess.Popen[str]] = {}
    for role in ROLES:
        process_ids = ",".join(str(node.process_id) for node in nodes if node.role == role)
        command = ["perf", "stat", "-x,", "-e", ",".join(labels), "-p", process_ids, "sleep", str(duration_s)]
        counters[role] = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    for role, counter in counters.items():
        output = counter.communicate()[1]
        if counter.returncode != 0:
            raise SystemExit(f"perf stat failed: {output}")
        for count, _, event, *_ in (line.split(",") for line in output.splitlines()):
            rates[role][labels[event]] += int(count) / duration_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="the directory of cluster.json; for `bench`, DATA_DIR/state")
    parser.add_argument("--duration", type=float, default=5, help="seconds of each of the two windows")
    options = parser.parse_args()
    nodes = find_nodes(options.data_directory)
    rates: dict[str, defaultdict[str, float]] = defaultdict(lambda: defaultdict(float))
    measure_counters(nodes, options.duration, rates)
    count_system_calls(nodes, options.duration, rates)
    print("| Per second | " + " | ".join(ROLES) + " |\n| --- |" + " ---: |" * len(ROLES))
    for label in ["Cores", "User cores", "System cores", "Wake-ups", "Preemptions", *EVENTS, *METRICS]:
        precision = 2 if "cores" in label.lower() else 0
        print(f"| {label} | " + " | ".join(f"{rates[role][label]:,.{precision}f}" for role in ROLES) + " |")


if __name__ == "__main__":
    main()
