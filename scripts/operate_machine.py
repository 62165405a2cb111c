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
import time
from dataclasses import dataclass
from pathlib import Path

from namespace_cluster import REPOSITORY, fetch_text, wait_until

UPGRADE_TIMEOUT_S = 1800
POLL_INTERVAL_S = 0.5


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


def wait_for_restarts(nodes: list[Node], unix_time: float) -> None:
    wait_until(
        lambda: all(node.is_ready_after_restart(unix_time) for node in nodes),
        f"{[node.name for node in nodes]} are ready after their restart",
        UPGRADE_TIMEOUT_S,
        POLL_INTERVAL_S,
    )


def upgrade_nodes(nodes: list[Node], local_nodes: list[Node], arguments: argparse.Namespace) -> None:
    """Restarts `local_nodes` together, once the earlier nodes of their role have restarted and all others are ready."""
    peers = [node for node in nodes if node.role == local_nodes[0].role]
    wait_for_restarts(peers[: peers.index(local_nodes[0])][-len(local_nodes) :], arguments.since)
    wait_until(
        lambda: all(node.is_ready() for node in peers), "all peers are ready", UPGRADE_TIMEOUT_S, POLL_INTERVAL_S
    )
    link_binary(arguments)
    signal_time = time.time()
    for node in local_nodes:
        supervisor_id = (arguments.directory / f"{node.name}.pid").read_text()
        os.kill(int(Path(f"/proc/{supervisor_id}/task/{supervisor_id}/children").read_text()), signal.SIGTERM)
    wait_for_restarts(local_nodes, signal_time)
    print(f"{signal_time:.1f} {time.time() - signal_time:.1f} upgrade {','.join(node.name for node in local_nodes)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("action", choices=["start", "upgrade"], help="`upgrade` takes one machine of a role at a time")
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
