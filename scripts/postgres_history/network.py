"""Partitions of the loopback network. Each node runs with a group id of its own, by which nftables finds its sockets."""

import asyncio
import itertools
import os
import shlex
import subprocess
import sys
from pathlib import Path

NODE_COUNTS = {"log": 3, "primary": 2, "engine": 3, "gateway": 2}
NODE_NAMES = [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]
FIRST_GROUP_ID = 61000
# A connection keeps its mark after the partition, so each partition has a new one.
CONNECTION_MARKS = itertools.count(1)
NAMESPACE_VARIABLE = "POSTGRES_HISTORY_HAS_NAMESPACE"


def enter_network_namespace() -> None:
    """Restarts this program in a new network namespace, so that no rule affects another one."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_group_id(node_name: str) -> int:
    return FIRST_GROUP_ID + NODE_NAMES.index(node_name)


def write_launcher(path: Path, node_name: str, binary: Path) -> None:
    command = ["setpriv", f"--regid={get_group_id(node_name)}", "--clear-groups", str(binary.resolve())]
    path.write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
    path.chmod(0o755)


async def drop_packets(node_name: str, condition: str, is_one_way: bool, duration_s: float) -> None:
    """Drops what the node sends on its connections that satisfy `condition`, and unless `is_one_way` what it receives."""
    match = f"meta skgid {get_group_id(node_name)} {condition}"
    mark = next(CONNECTION_MARKS)
    rules = [f"{match} drop"] if is_one_way else [f"{match} ct mark set {mark}", f"ct mark {mark} drop"]
    commands = ["add table inet history", "add chain inet history output { type filter hook output priority 0; }"]
    commands += [f"add rule inet history output {rule}" for rule in rules]
    await asyncio.to_thread(subprocess.run, ["nft", "; ".join(commands)], check=True)
    try:
        await asyncio.sleep(duration_s)
    finally:
        await asyncio.to_thread(subprocess.run, ["nft", "delete table inet history"], check=True)
