"""The actions of crates/history/schedules, on the machines of namespace_cluster.py."""

import os
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from namespace_cluster import CLIENT_ADDRESS, Machine, run_command

BLOCK_IO_CGROUP = Path("/sys/fs/cgroup/blkio")


class UnsupportedActionError(Exception):
    """The action cannot be injected on this host."""


def format_addresses(machines: list[Machine], *addresses: str) -> str:
    return "{" + ", ".join([*(machine.address for machine in machines), *addresses]) + "}"


@contextmanager
def drop_packets(*conditions: str) -> Iterator[None]:
    table = f"table bridge fault_{uuid.uuid4().hex}"
    rules = "".join(f"{condition} drop; " for condition in conditions)
    chains = [f"chain {hook} {{ type filter hook {hook} priority 0; {rules}}}\n" for hook in ["input", "postrouting"]]
    run_command("nft -f -", standard_input=f"{table} {{\n{''.join(chains)}}}\n")
    yield
    run_command(f"nft delete {table}")


@contextmanager
def separate_addresses(left: str, right: str) -> Iterator[None]:
    with drop_packets(f"ip saddr {left} ip daddr {right}", f"ip saddr {right} ip daddr {left}"):
        yield


@contextmanager
def limit_link(machine: Machine, rate: str) -> Iterator[None]:
    commands = [f"tc qdisc {{}} dev {machine.name} root", f"tc -netns {machine.name} qdisc {{}} dev eth0 root"]
    for command in commands:
        run_command(f"{command.format('add')} tbf rate {rate} burst 64k latency 50ms")
    yield
    for command in commands:
        run_command(command.format("delete"))


@contextmanager
def limit_disk(machine: Machine, unit: str, rate: int) -> Iterator[None]:
    if not BLOCK_IO_CGROUP.is_dir():
        raise UnsupportedActionError(f"{BLOCK_IO_CGROUP} does not exist")
    device = machine.volume.stat().st_dev
    group = BLOCK_IO_CGROUP / f"livejoin-{uuid.uuid4().hex}"
    group.mkdir()
    limit_paths = [group / f"blkio.throttle.{direction}_{unit}_device" for direction in ["read", "write"]]
    try:
        for path in limit_paths:
            path.write_text(f"{os.major(device)}:{os.minor(device)} {rate}")
        (group / "cgroup.procs").write_text(str(machine.nodes[0].get_process_id()))
        yield
        for path in limit_paths:
            path.write_text(f"{os.major(device)}:{os.minor(device)} 0")
    finally:
        for process_id in (group / "cgroup.procs").read_text().split():
            (BLOCK_IO_CGROUP / "cgroup.procs").write_text(process_id)
        group.rmdir()


def change_disk(action: str, machine: Machine) -> None:
    copy = machine.volume / "copy"
    if action in ("power-loss-and-copy-disk", "power-loss-and-copy-disk-unsynced"):
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(machine.data_directory, copy)
    if action == "power-loss-and-copy-disk":
        run_command("sync --file-system", copy)
    if action in ("power-loss-and-restore-disk", "replace"):
        shutil.rmtree(machine.data_directory)
    if action == "power-loss-and-restore-disk":
        shutil.copytree(copy, machine.data_directory)


def is_power_loss(action: str) -> bool:
    return action.startswith("power-loss") or action in ("replace", "destroy")


def inject_fault(
    action: str, targets: list[Machine], peers: list[Machine], machines: list[Machine], duration_s: float
) -> None:
    """Returns when the fault has ended. `peers` are the second group of the schedule's line."""
    end_time = time.monotonic() + duration_s
    addresses = format_addresses(targets)
    with ExitStack() as stack:
        if action == "isolate" or is_power_loss(action):
            stack.enter_context(separate_addresses(addresses, "0.0.0.0/0"))
        elif action in ("partition", "cut-off-from-cluster"):
            stack.enter_context(separate_addresses(addresses, f"!= {format_addresses(targets, CLIENT_ADDRESS)}"))
        elif action == "cut-off-from-primaries":
            primaries = [machine for machine in machines if machine.role == "primary"]
            stack.enter_context(separate_addresses(addresses, format_addresses(primaries)))
        elif action == "drop-one-way":
            stack.enter_context(drop_packets(f"ip saddr {addresses} ip daddr {format_addresses(peers)}"))
        elif action == "lose-packets":
            stack.enter_context(drop_packets(f"ip saddr {addresses} numgen random mod 10 == 0"))
        elif action == "shift-clocks":
            for machine in targets + peers:
                if not machine.clock_offset_path.exists():
                    raise UnsupportedActionError("libfaketime is not installed")
                machine.set_clock_offset("+20m" if machine in targets else "-20m")
                stack.callback(machine.set_clock_offset, "+0")
        else:
            for machine in targets:
                start_machine_fault(action, machine, stack)
        if is_power_loss(action):
            for machine in targets:
                machine.send_signal(signal.SIGSTOP)
            for machine in targets:
                machine.cut_power()
                change_disk(action, machine)
                if action == "destroy":
                    run_command(f"ip link set {machine.name} nomaster")
                else:
                    stack.callback(machine.start_nodes)
        time.sleep(max(end_time - time.monotonic(), 0))


def start_machine_fault(action: str, machine: Machine, stack: ExitStack) -> None:
    if action == "pause":
        machine.send_signal(signal.SIGSTOP)
        stack.callback(machine.send_signal, signal.SIGCONT)
    elif action == "kill":
        machine.send_signal(signal.SIGKILL)
        stack.callback(machine.start_nodes)
    elif action == "rolling-restart":
        for node in machine.nodes:
            node.restart_gracefully()
    elif action == "fill-disk" and machine.role == "log":
        filler = machine.volume / "filler"
        # The allocation fails with ENOSPC, and ext4 keeps the blocks that it has allocated by then.
        length = str(machine.image.stat().st_size)
        subprocess.run(["fallocate", "--length", length, filler], capture_output=True, check=False)
        stack.callback(filler.unlink)
        if free_bytes := shutil.disk_usage(machine.volume).free >> 20 << 20:
            raise RuntimeError(f"{machine.volume} still has {free_bytes} free bytes")
    elif action == "limit-link":
        stack.enter_context(limit_link(machine, "10mbit"))
    elif action == "limit-disk-throughput" and machine.role == "log":
        stack.enter_context(limit_disk(machine, "bps", 1 << 20))
    elif action == "limit-disk-operations" and machine.role == "log":
        stack.enter_context(limit_disk(machine, "iops", 20))
    else:
        raise ValueError(f"action {action!r} is not defined for {machine.name}")
