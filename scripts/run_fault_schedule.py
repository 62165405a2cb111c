#!/usr/bin/env python3
"""Injects a schedule of crates/history/schedules into a cluster in network namespaces, and runs the strict check.

Needs root, iproute2, nftables and loop devices. The exit status is that of `livejoin-history check --strict`.
"""

import argparse
import json
import os
import re
import secrets
import shlex
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_actions import UnsupportedActionError, inject_fault, is_power_loss
from namespace_cluster import (
    CLIENT_ADDRESS,
    REPOSITORY,
    Machine,
    create_bridge,
    fetch_text,
    run_command,
    wait_until,
)

# The benchmark's window must cover the recorder's final reads, and the deadline of the last fault.
BENCHMARK_MARGIN_S = 25


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("schedule", type=Path)
    parser.add_argument("output_directory", type=Path, help="a new directory for the volumes, logs and reports")
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/livejoin")
    parser.add_argument("--history-binary", type=Path, default=REPOSITORY / "target/release/livejoin-history")
    for name, default in [
        ("bench", "--scale 0.002 --history-scale 0.25 --whole-resets"),
        ("record", "--fork-interval 8s --writers 8 --write-interval 40ms"),
        ("gateway", ""),
    ]:
        parser.add_argument(f"--{name}-options", type=shlex.split, default=default, help=f"options of `{name}`")
    parser.add_argument("--gateways-per-machine", type=int, default=2, help="on each of three machines")
    parser.add_argument("--client-link-rate", help="limits what each gateway machine sends to clients, such as 50mbit")
    arguments = parser.parse_args()
    for name in ["schedule", "output_directory", "binary", "history_binary"]:
        setattr(arguments, name, getattr(arguments, name).resolve())
    return arguments


def find_setting(header: str, pattern: str, default: str | None = None) -> str:
    if match := re.search(pattern, header):
        return match[1]
    if default is None:
        sys.exit(f"the schedule's first line does not match {pattern!r}")
    return default


def start_cluster(arguments: argparse.Namespace, header: str) -> list[Machine]:
    Path("app").mkdir()
    shutil.copy(REPOSITORY / "examples/boards/livejoin.toml", "app")
    for name in ["schema.sql", "queries.sql"]:
        sources = [REPOSITORY / directory / name for directory in ["examples/boards", "crates/history/application"]]
        Path("app", name).write_text("".join(source.read_text() for source in sources))
    machines = [
        Machine(role, index, node_count, arguments.output_directory, options)
        for role, machine_count, node_count, options in [
            (
                "log",
                int(find_setting(header, r"(\d+) log servers")),
                1,
                find_setting(header, "`(--retention .*?)`", "").split(),
            ),
            ("primary", 2, 1, []),
            ("engine", 3, 2, []),
            ("gateway", 3, arguments.gateways_per_machine, arguments.gateway_options),
        ]
        for index in range(machine_count)
    ]
    os.environ["LIVEJOIN_BINARY"] = str(arguments.binary)
    os.environ["LIVEJOIN_ALLOW_PLAINTEXT"] = os.environ["LIVEJOIN_CREATE_LOG"] = "true"
    os.environ["LIVEJOIN_LOG_SERVERS"] = ",".join(f"{log.address}:7000" for log in select_machines("log", machines))
    for name in ["CLUSTER_SECRET", "ADMIN_TOKEN", "JWT_SECRET"]:
        os.environ[f"LIVEJOIN_{name}"] = secrets.token_hex(32)
    faketime_library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    create_bridge()
    for machine in machines:
        machine.create_devices()
        if machine.role == "gateway" and arguments.client_link_rate:
            limit_client_link(machine, arguments.client_link_rate)
        if faketime_library and "shift-clocks" in arguments.schedule.read_text():
            machine.preload_libfaketime(faketime_library)
        machine.start_nodes()
    wait_until(lambda: all(node.is_ready() for machine in machines for node in machine.nodes), "all nodes are ready")
    return machines


def limit_client_link(machine: Machine, rate: str) -> None:
    for command in [
        "qdisc add dev eth0 root handle 1: htb",
        f"class add dev eth0 parent 1: classid 1:1 htb rate {rate} burst 64k quantum 1514",
        f"qdisc add dev eth0 parent 1:1 tbf rate {rate} burst 64k latency 50ms",
        f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {CLIENT_ADDRESS} flowid 1:1",
    ]:
        run_command(f"tc -netns {machine.name} {command}")


def select_machines(selectors: str, machines: list[Machine]) -> list[Machine]:
    if selectors != "log-leader":
        return [machine for machine in machines if {machine.name, machine.role} & set(selectors.split(","))]
    leaders: list[Machine] = []

    def find_leader() -> bool:
        for machine in select_machines("log", machines):
            metrics = fetch_text(f"{machine.nodes[0].http_url}/metrics") or ""
            if re.search(r"^livejoin_log_is_leader\S* 1", metrics, re.MULTILINE):
                leaders.append(machine)
        return bool(leaders)

    wait_until(find_leader, "a log server leads")
    return leaders[:1]


def run_schedule_line(line: str, start_time: float, machines: list[Machine]) -> str:
    """Injects the fault of `line` at its time, and returns its line of faults.txt."""
    offset, duration, action, selectors, *peer_selectors = line.split()
    time.sleep(max(start_time + float(offset) - time.time(), 0))
    targets = select_machines(selectors, machines)
    if not targets:
        raise ValueError(f"{selectors!r} selects no machine in {line!r}")
    fault_start = time.time()
    try:
        inject_fault(action, targets, select_machines(",".join(peer_selectors), machines), machines, float(duration))
    except UnsupportedActionError as error:
        print(f"{line}: not injected: {error}", flush=True)
        return ""
    print(f"{line}: from {fault_start - start_time:.1f} to {time.time() - start_time:.1f} s", flush=True)
    if action == "shift-clocks":  # It may delay nothing.
        return ""
    fault_end = fault_start if action in ("destroy", "replace") else time.time()
    gateways = select_machines("gateway", targets)
    if action == "destroy":
        time.sleep(2)
        with Path("removed-gateways.txt").open("a") as file:
            file.writelines(f"{node.client_url}\n" for machine in gateways for node in machine.nodes)
    kind = ""
    if is_power_loss(action) and set(select_machines("primary,engine", machines)) <= set(targets):
        kind = "kind=cold-start "
    elif is_power_loss(action) and gateways:
        kind = "kind=destroyed-gateway " if action == "destroy" else "kind=silent-gateway "
    nodes = ",".join(f"{machine.role}@{machine.address}" for machine in targets)
    return f"{fault_start:.3f} {fault_end:.3f} {kind}nodes={nodes} {line}\n"


def record_host_load(start_time: float) -> None:
    """Writes each second's load average and longest scheduling delay, to tell a busy host from a slow cluster."""
    with Path("host-load.txt").open("w", buffering=1) as file:
        while True:
            delays = []
            for _ in range(20):
                wake_time = time.monotonic() + 0.05
                time.sleep(0.05)
                delays.append(time.monotonic() - wake_time)
            file.write(f"{time.time() - start_time:.0f} {os.getloadavg()[0]:.1f} {max(delays):.3f}\n")


def main() -> None:
    arguments = parse_arguments()
    if os.getpid() != 1:
        # The end of process 1 ends all nodes, and with them their mounts and links.
        unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    header, *lines = arguments.schedule.read_text().splitlines()
    lines = [line for line in lines if line.strip() and not line.startswith("#")]
    duration_s = int(find_setting(header, r"of (\d+) s"))
    seed = find_setting(header, r"seed (\d+)", "1")
    arguments.output_directory.mkdir(parents=True)
    os.chdir(arguments.output_directory)
    machines = start_cluster(arguments, header)

    primary_urls = [machine.nodes[0].http_url for machine in select_machines("primary", machines)]
    gateway_urls = [node.client_url for machine in select_machines("gateway", machines) for node in machine.nodes]
    nodes = [
        {"name": node.name, "role": machine.role, "http_url": node.http_url}
        for machine in machines
        for node in machine.nodes
    ]
    Path("cluster.json").write_text(
        json.dumps({"primary_urls": primary_urls, "gateway_urls": gateway_urls, "nodes": nodes})
    )
    options = f"--cluster cluster.json --report bench.json --fault 0s:external --seed {seed} --warmup 3"
    options += f" --duration {duration_s + BENCHMARK_MARGIN_S}"
    with Path("bench.log").open("w") as log:
        benchmark = subprocess.Popen(
            [arguments.binary, "bench", *options.split(), *arguments.bench_options], stdout=log, stderr=log
        )
    wait_until(lambda: "Opening" in Path("bench.log").read_text(), "bench.log reports open subscriptions")
    time.sleep(4)

    options = f"--output history.jsonl --client-timeouts --removed-gateways removed-gateways.txt --seed {seed}"
    options += (
        f" --duration {duration_s}s --primary-urls {','.join(primary_urls)} --gateway-urls {','.join(gateway_urls)}"
    )
    recorder = subprocess.Popen([arguments.history_binary, "record", *options.split(), *arguments.record_options])
    start_time = time.time()
    threading.Thread(target=record_host_load, args=[start_time], daemon=True).start()
    with ThreadPoolExecutor(len(lines) + 1) as executor:
        Path("faults.txt").write_text(
            "".join(executor.map(lambda line: run_schedule_line(line, start_time, machines), lines))
        )
    recorder.wait()
    benchmark.wait()
    for machine in machines:
        machine.cut_power()
    options = "history.jsonl --strict --faults faults.txt --benchmark-report bench.json"
    sys.exit(subprocess.run([arguments.history_binary, "check", *options.split()], check=False).returncode)


if __name__ == "__main__":
    main()
