"""The histories that lossy failovers give the database, and the location of livejoin's versions in them."""

import json
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

Version = tuple[int, int]


@dataclass
class Branch:
    """The commits of one primary, after those of its predecessors that it has."""

    # Each line has a position and `test_decoding`'s text.
    changes_path: Path
    start_unix_time: float = 0
    # It has the commits of its predecessor that end at or below this LSN.
    switch_lsn: int = 0
    # By transaction id.
    acknowledgement_times: dict[int, float] = field(default_factory=dict)
    confirmed_versions: dict[int, Version] = field(default_factory=dict)

    def create_successor(self, changes_path: Path, switch_lsn: int, start_unix_time: float) -> "Branch":
        with self.changes_path.open() as lines, changes_path.open("w") as file:
            transaction_lines = []
            for line in lines:
                transaction_lines.append(line)
                if " COMMIT " in line[:30]:
                    if int(line.split()[0]) > switch_lsn:
                        break
                    file.writelines(transaction_lines)
                    transaction_lines.clear()
        return Branch(changes_path, start_unix_time, switch_lsn)


class Location(NamedTuple):
    branch_index: int
    lsn: int


class Snapshot(NamedTuple):
    position: int
    lsn_offset: int
    branch_index: int


class VersionMap:
    """`log_path` has the nodes' messages as JSON, and `forks` the first version of each later timeline."""

    def __init__(self, branches: list[Branch], log_path: Path, forks: list[Version]) -> None:
        self.fork_positions = dict(forks)
        self.snapshots: dict[int, Snapshot] = {}
        with log_path.open() as lines:
            for entry in (json.loads(line) for line in lines if "the snapshot is complete" in line):
                unix_time = datetime.fromisoformat(entry["timestamp"]).timestamp()
                index = sum(branch.start_unix_time <= unix_time for branch in branches) - 1
                self.snapshots[entry["timeline"]] = Snapshot(entry["position"], entry["lsn_offset"], index)

    def locate_version(self, version: Version) -> Location:
        timeline, position = version
        # Below its snapshot, a timeline holds the database at its fork.
        while timeline not in self.snapshots or position < self.snapshots[timeline].position:
            position = min(position, self.fork_positions[timeline])
            timeline = max([1, *(other for other in self.fork_positions if other < timeline)])
        snapshot = self.snapshots[timeline]
        return Location(snapshot.branch_index, position - snapshot.lsn_offset)


def includes_commit(branches: list[Branch], location: Location, commit: Location) -> bool:
    first_index, last_index = sorted([location.branch_index, commit.branch_index])
    switch_lsns = [branch.switch_lsn for branch in branches[first_index + 1 : last_index + 1]]
    return commit.lsn <= min([location.lsn, *switch_lsns])
