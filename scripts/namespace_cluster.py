"""A cluster on one Linux host. Each machine is a network namespace, and each log server has its own ext4 volume."""

import fcntl
import os
import signal
import struct
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SUBNET_PREFIX = "10.201.0"
CLIENT_ADDRESS = f"{SUBNET_PREFIX}.1"
ROLES = ["log", "primary", "engine", "gateway"]
VOLUME_BYTES = 2 << 30
# From the kernel's ext4.h: stops all I/O, without a flush of the data or the journal.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(words: str, *paths: Path, standard_input: str = "") -> None:
    subprocess.run([*words.split(), *paths], check=True, input=standard_input, text=True)


def fetch_text(url: str) -> str | None:
    """Returns the body, or None unless the status is 200."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=0.5) as response:
            return str(response.read().decode())
    except OSError:
        return None


def wait_until(
    condition: Callable[[], bool], description: str, timeout_s: float = 120, interval_s: float = 0.05
) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s while waiting until {description}")
        time.sleep(interval_s)


def create_bridge() -> None:
    """Call it in new network and mount namespaces, whose end removes the whole cluster."""
    Path("/run/netns").mkdir(exist_ok=True)
    run_command("mount -t tmpfs tmpfs /run/netns")
    run_command("ip link set lo up")
    run_command("ip link add name cluster up type bridge")
    run_command(f"ip address add {CLIENT_ADDRESS}/24 dev cluster")


@dataclass
class Node:
    name: str
    http_url: str
    client_url: str
    command: list[str]
    log_path: Path
    # Runs `start-node`, and leads the node's process group.
    supervisor: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.supervisor = subprocess.Popen(self.command, stdout=log, stderr=log, start_new_session=True)

    def send_signal(self, number: signal.Signals) -> None:
        if self.supervisor and self.supervisor.poll() is None:
            os.killpg(self.supervisor.pid, number)

    def get_process_id(self) -> int:
        assert self.supervisor
        return int(Path(f"/proc/{self.supervisor.pid}/task/{self.supervisor.pid}/children").read_text())

    def is_ready(self) -> bool:
        return fetch_text(f"{self.http_url}/readyz") is not None

    def restart_gracefully(self) -> None:
        process_id = self.get_process_id()
        os.kill(process_id, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{process_id}").exists() and self.is_ready(), f"{self.name} has restarted")


class Machine:
    def __init__(self, role: str, index: int, node_count: int, output_directory: Path, options: list[str]) -> None:
        self.role = role
        self.name = f"{role}-{index}"
        self.address = f"{SUBNET_PREFIX}.{10 * (ROLES.index(role) + 1) + index}"
        self.volume = output_directory / "volumes" / self.name
        self.image = self.volume.with_suffix(".img")
        self.data_directory = self.volume / "data-0"
        self.clock_offset_path = self.volume.with_suffix(".clock")
        self.nodes = []
        for offset in range(node_count):
            node_index = index * node_count + offset
            directory = output_directory / "app" if role == "primary" else self.volume / f"data-{offset}"
            command = ["nsenter", f"--net=/run/netns/{self.name}"]
            command += ["env", f"PORT_OFFSET={10 * offset}", str(REPOSITORY / "scripts/start-node")]
            node = Node(
                name=f"{role}-{node_index}",
                http_url=f"http://{self.address}:{8000 + ROLES.index(role) + 10 * offset}",
                client_url=f"http://{self.address}:{7400 + 10 * offset}",
                command=[*command, role, str(node_index), self.address, str(directory), *options],
                log_path=output_directory / f"{role}-{node_index}.log",
            )
            self.nodes.append(node)

    def create_devices(self) -> None:
        run_command(f"ip netns add {self.name}")
        run_command(f"ip link add name {self.name} up master cluster type veth peer name eth0 netns {self.name}")
        for command in ["link set lo up", "link set eth0 up", f"address add {self.address}/24 dev eth0"]:
            run_command(f"ip -netns {self.name} {command}")
        self.volume.mkdir(parents=True)
        if self.role == "log":
            run_command(f"truncate --size {VOLUME_BYTES}", self.image)
            run_command("mkfs.ext4 -q -m 0", self.image)
            run_command("mount -o loop", self.image, self.volume)

    def preload_libfaketime(self, library: Path) -> None:
        """The nodes then add the offset in `clock_offset_path` to their wall clock, within 2 s of its change."""
        self.set_clock_offset("+0")
        variables = [f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={self.clock_offset_path}"]
        variables += ["FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        for node in self.nodes:
            node.command = ["env", *variables, *node.command]

    def set_clock_offset(self, offset: str) -> None:
        temporary_path = self.clock_offset_path.with_suffix(".tmp")
        temporary_path.write_text(offset)
        temporary_path.replace(self.clock_offset_path)

    def start_nodes(self) -> None:
        for node in self.nodes:
            node.start_process()

    def send_signal(self, number: signal.Signals) -> None:
        for node in self.nodes:
            node.send_signal(number)

    def cut_power(self) -> None:
        """Kills the nodes, and discards a log server's unsynced writes."""
        self.send_signal(signal.SIGKILL)
        if self.role != "log":
            return
        if not self.volume.is_mount():
            raise RuntimeError(f"{self.volume} is not a mount point")
        descriptor = os.open(self.volume, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        wait_until(
            lambda: subprocess.run(["umount", self.volume], capture_output=True, check=False).returncode == 0,
            f"{self.volume} is unmounted",
        )
        run_command("mount -o loop", self.image, self.volume)
