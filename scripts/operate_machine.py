#!/usr/bin/env python3
"""Starts or upgrades the nodes that a benchmark's cluster.json places on one machine. Run it on every machine.

Each node of the manifest also needs `machine`, a host name, and `zone`. Its name is ROLE-INDEX, and the ports are those
of scripts/start-node, whose variables the environment must hold.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from namespace_cluster import REPOSITORY, fetch_text, wait_until

UPGRADE_TIMEOUT_S = 3600
POLL_INTERVAL_S = 0.5
# The order of docs/guide/upgrades.md.
UPGRADE_ORDER = ["log", "primary", "gateway", "engine"]
STATUS_URL_COUNT = 2
STATUS_LENGTH_MAX = 600


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    machine: str
    zone: str
    http_url: str

    def is_ready(self) -> bool:
        return fetch_text(f"{self.http_url}/readyz") is not None

    def is_ready_after_restart(self, unix_time: float) -> bool:
        match = re.search(
            r"^process_start_time_seconds\S* (\S+)", fetch_text(f"{self.http_url}/metrics") or "", re.MULTILINE
        )
        return match is not None and float(match[1]) > unix_time and self.is_ready()


def link_binary(arguments: argparse.Namespace) -> Path:
    """Points the path that `start-node` executes at `--binary`."""
    link: Path = arguments.directory / "livejoin"
    link.unlink(missing_ok=True)
    link.symlink_to(arguments.binary.resolve())
    return link


def start_nodes(local_nodes: list[Node], arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True, exist_ok=True)
    binary = link_binary(arguments)
    for node in local_nodes:
        port_offset = int(node.http_url.rsplit(":", 1)[1]) % 1000 // 10 * 10
        directory = arguments.app if node.role == "primary" else arguments.directory / node.name
        command = [str(REPOSITORY / "scripts/start-node"), *node.name.rsplit("-", 1), node.machine, str(directory)]
        if node.role == "gateway":
            command.append(f"--public-host={node.machine}:{7400 + port_offset}")
        variables = {"LIVEJOIN_BINARY": str(binary), "LIVEJOIN_ZONE": node.zone, "PORT_OFFSET": str(port_offset)}
        with (arguments.log_directory / f"{node.name}.log").open("ab") as log:
            supervisor = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | variables)
        (arguments.directory / f"{node.name}.pid").write_text(str(supervisor.pid))


def wait_for_restart(node: Node, unix_time: float) -> None:
    description = f"{node.name} is ready after its restart"
    wait_until(lambda: node.is_ready_after_restart(unix_time), description, UPGRADE_TIMEOUT_S, POLL_INTERVAL_S)


def is_cluster_healthy(nodes: list[Node], binary: Path) -> bool:
    """Runs `livejoin status --check`, and copies the start of its output to standard error if it fails."""
    command = [str(binary), "status", "--check", *(f"--url={node.http_url}" for node in nodes[:STATUS_URL_COUNT])]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        print(f"{time.time():.1f} {result.stderr}{result.stdout[:STATUS_LENGTH_MAX]}", file=sys.stderr, flush=True)
    return result.returncode == 0


def upgrade_nodes(nodes: list[Node], local_nodes: list[Node], arguments: argparse.Namespace) -> None:
    """Restarts each of `local_nodes` once its predecessor has restarted and the cluster has no problem."""
    ordered_nodes = sorted(nodes, key=lambda node: UPGRADE_ORDER.index(node.role))
    for node in local_nodes:
        if index := ordered_nodes.index(node):
            wait_for_restart(ordered_nodes[index - 1], arguments.since)
        wait_until(
            lambda: is_cluster_healthy(ordered_nodes, arguments.binary),
            "`status --check` succeeds",
            UPGRADE_TIMEOUT_S,
            POLL_INTERVAL_S,
        )
        link_binary(arguments)
        signal_time = time.time()
        supervisor_id = (arguments.directory / f"{node.name}.pid").read_text()
        os.kill(int(Path(f"/proc/{supervisor_id}/task/{supervisor_id}/children").read_text()), signal.SIGTERM)
        wait_for_restart(node, signal_time)
        print(f"{signal_time:.1f} {time.time() - signal_time:.1f} upgrade {node.name}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument(
        "action", choices=["start", "upgrade"], help="`upgrade` takes one node of the cluster at a time"
    )
    parser.add_argument("manifest", type=Path)
    parser.add_argument("machine", help="this machine's name in the manifest; its nodes have one role")
    parser.add_argument("--binary", type=Path, required=True, help="the executable to start, or to upgrade to")
    parser.add_argument("--directory", type=Path, required=True, help="for the nodes' data")
    parser.add_argument("--log-directory", type=Path, default=Path())
    parser.add_argument("--app", type=Path, default=REPOSITORY / "examples/boards")
    parser.add_argument(
        "--since", type=float, default=time.time(), help="nodes started after this Unix time are upgraded"
    )
    arguments = parser.parse_args()
    nodes = [Node(**entry) for entry in json.loads(arguments.manifest.read_text())["nodes"]]
    local_nodes = [node for node in nodes if node.machine == arguments.machine]
    if len({node.role for node in local_nodes}) != 1:
        parser.error(f"expected nodes of one role on {arguments.machine!r}, found {local_nodes}")
    if arguments.action == "start":
        start_nodes(local_nodes, arguments)
    else:
        upgrade_nodes(nodes, local_nodes, arguments)


if __name__ == "__main__":
    main()
