"""Compares a recording with the model, at every version that a subscription reached."""

import bisect
import dataclasses
import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from branches import Branch, Location, Version, VersionMap, includes_commit
from model import Model, View
from tab import SILENCE_TIMEOUT_S, Observation, Subscription

DELIVERY_TIMEOUT_S = 2
# A fault excuses the delay of the commits that are acknowledged from `DELIVERY_TIMEOUT_S` before it to this long after.
RECOVERY_TIMEOUT_S = 10


class Event(NamedTuple):
    name: str
    start_time: float
    end_time: float
    # Of a gateway that does not run meanwhile, and so cannot send `stale`.
    stalled_gateway_url: str | None = None


class Change(NamedTuple):
    position: int
    rows_json: str
    acknowledgement_time: float | None


@dataclass
class Recording:
    subscriptions: list[Subscription] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    branches: list[Branch] = field(default_factory=list)
    versions: VersionMap | None = None
    # The version of each answer for a `minimum_version`, with the branch index and the id of the awaited transaction.
    read_writes: list[tuple[Version, int, int]] = field(default_factory=list)
    # The intervals in which the recorder's event loop did not run.
    stalls: list[tuple[float, float]] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    # PostgreSQL's own results after the last commit.
    final_results: dict[View, str] = field(default_factory=dict)

    def locate_version(self, version: Version) -> Location:
        assert self.versions
        return self.versions.locate_version(version)

    def list_events(self, start_time: float, end_time: float) -> list[Event]:
        return [
            it for it in self.events if it.start_time <= end_time and start_time <= it.end_time + RECOVERY_TIMEOUT_S
        ]


class Replay(NamedTuple):
    """Of one branch."""

    # Every result of each view, from the first version that a subscription has observed to the last.
    changes: dict[View, list[Change]]
    # By transaction id.
    commit_positions: dict[int, int]


def replay_commits(recording: Recording, branch_index: int) -> Replay:
    branch = recording.branches[branch_index]
    with branch.changes_path.open() as lines:
        positions = [int(line.split()[0]) for line in lines if " COMMIT " in line[:30]]
    starting_views: dict[int, set[View]] = defaultdict(set)
    end_positions: dict[View, int] = defaultdict(int)
    for item in recording.subscriptions:
        locations = [recording.locate_version(observation.version) for observation in item.observations]
        lsns = [location.lsn for location in locations if location.branch_index == branch_index]
        if item.error or item.end_time is None:
            lsns = [min(lsns, default=0), positions[-1]]
        if lsns:
            starting_views[positions[max(bisect.bisect_right(positions, min(lsns)) - 1, 0)]].add(item.view)
            end_positions[item.view] = max(end_positions[item.view], *lsns)
    model, dependents = Model(), defaultdict(set)
    changes = {item.view: [Change(0, "", None)] for item in recording.subscriptions}
    commit_positions: dict[int, int] = {}
    views: set[View] = set()
    with branch.changes_path.open() as lines:
        for line in lines:
            position_text, text = line.rstrip("\n").split(" ", 1)
            if not text.startswith("COMMIT"):
                model.apply_change(text)
                continue
            position, transaction_id = int(position_text), int(text.split()[1])
            commit_positions[transaction_id] = position
            for view in starting_views[position]:
                for key in view.get_dependencies():
                    dependents[key].add(view)
            views = views.union(starting_views[position], *(dependents[key] for key in model.changed_keys))
            if not model.tables["teams"]:
                continue
            for view in views:
                if position > end_positions[view]:
                    for key in view.get_dependencies():
                        dependents[key].discard(view)
                elif (rows_json := json.dumps(model.evaluate_view(view))) != changes[view][-1].rows_json:
                    changes[view].append(Change(position, rows_json, branch.acknowledgement_times.get(transaction_id)))
            views.clear()
            model.changed_keys.clear()
    return Replay(changes, commit_positions)


class Checker:
    def __init__(self, recording: Recording, replays: list[Replay]) -> None:
        self.recording, self.replays = recording, replays
        self.counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        # The slowest delivery above 0.25 s, by its cause.
        self.delays_s: dict[str, float] = defaultdict(float)

    def check_commits(self) -> None:
        recording = self.recording
        for index, (branch, replay) in enumerate(zip(recording.branches, self.replays, strict=True)):
            self.counts["commits"] += sum(lsn > branch.switch_lsn for lsn in replay.commit_positions.values())
            for successor in recording.branches[index + 1 : index + 2]:
                self.counts["lost commits"] += sum(
                    lsn > successor.switch_lsn for lsn in replay.commit_positions.values()
                )
            for transaction_id, version in branch.confirmed_versions.items():
                self.counts["confirmed mutation ids"] += 1
                self.check_confirmation(version, index, transaction_id)
        for version, index, transaction_id in recording.read_writes:
            self.check_confirmation(version, index, transaction_id)
        for view, rows_json in recording.final_results.items():
            newest_change = self.replays[-1].changes[view][-1]
            self.counts["model results that equal PostgreSQL's"] += rows_json == newest_change.rows_json
            if rows_json != newest_change.rows_json:
                self.violations["wrong model"].append(f"{view}: {rows_json} {newest_change}")

    def check_confirmation(self, version: Version, branch_index: int, transaction_id: int) -> None:
        lsn = self.replays[branch_index].commit_positions.get(transaction_id)
        location = self.recording.locate_version(version)
        if lsn is None or not includes_commit(self.recording.branches, location, Location(branch_index, lsn)):
            self.violations["wrong confirmation"].append(f"transaction {transaction_id} at {version}")

    def check_subscription(self, subscription: Subscription) -> None:
        view, previous, branch_index, index = subscription.view, None, 0, 0
        for observation in subscription.observations:
            previous_branch_index, previous_index = branch_index, index
            branch_index, lsn = self.recording.locate_version(observation.version)
            changes = self.replays[branch_index].changes[view]
            index = bisect.bisect_right(changes, lsn, key=lambda change: change.position) - 1
            if observation.rows_json != changes[index].rows_json:
                self.violations["wrong result"].append(f"{view}: expected {changes[index]}, got {observation}")
                return
            is_continued = branch_index == previous_branch_index and index >= previous_index
            if previous and is_continued and subscription.is_passive:
                self.check_delay(view, previous, observation, changes, range(previous_index, index + 1))
            if previous and not is_continued and not observation.reset_reason and view.get_dependencies():
                self.violations["missing reset"].append(f"{view}: {previous.version} to {observation.version}")
            previous = observation
        self.check_resets(subscription)
        changes = self.replays[branch_index].changes[view]
        if error := subscription.error:
            later_changes = (replay.changes[view] for replay in self.replays[branch_index + 1 :])
            is_denied = any(it.rows_json == "null" for it in itertools.chain(changes[index:], *later_changes))
            if error["code"] != "unavailable" and not (error["code"] == "forbidden" and is_denied):
                self.violations["unexpected error"].append(f"{view}: {error}")
        elif subscription.end_time is None and (branch_index, index) != (len(self.replays) - 1, len(changes) - 1):
            self.violations["not current at the end"].append(f"{view}: result {index} of {len(changes) - 1}")

    def check_resets(self, subscription: Subscription) -> None:
        """Each reload allows one reset per reason, and each new policy one of the queries under it. A copy allows none."""
        counts: Counter[str] = Counter()
        has_policy = subscription.view.query.startswith("documents")
        causes = {"rewind": ("reload",), "query_changed": ("reload", "policy") if has_policy else ("reload",)}
        # That query has the forks in its text, so both resets of a reload have the reason `query_changed`.
        count_per_event = 2 if subscription.view.query == "livejoin.mutations" else 1
        for observation in subscription.observations:
            if reason := observation.reset_reason:
                self.counts[f"reset {reason}"] += 1
                counts[reason] += 1
                events = self.recording.list_events(subscription.start_time, observation.time)
                if counts[reason] > count_per_event * sum(
                    event.name.startswith(causes.get(reason, ())) for event in events
                ):
                    names = sorted({event.name for event in events})
                    message = f"{subscription.view}: {reason} at {observation.version} during {names}"
                    self.violations["unexpected reset"].append(message)

    def check_delay(
        self, view: View, previous: Observation, observation: Observation, changes: list[Change], indexes: range
    ) -> None:
        """`indexes` are those of `changes` from `previous` to `observation`."""
        # No update is due for a change that a later commit has reverted.
        index = 1 + max(index for index in indexes if changes[index].rows_json == previous.rows_json)
        if index == len(changes) or not (commit_time := changes[index].acknowledgement_time):
            return
        if (delay_s := observation.time - commit_time) < 0.25:
            return
        events = self.recording.list_events(commit_time, commit_time + DELIVERY_TIMEOUT_S)
        names = sorted({event.name for event in events})
        cause = names[0] if len(names) == 1 else "several events" if names else "healthy"
        self.delays_s[cause] = max(self.delays_s[cause], round(delay_s, 2))
        if not events and delay_s > DELIVERY_TIMEOUT_S:
            self.violations["late delivery"].append(f"{view}: {delay_s:.2f} s at {observation.version}")
        # A tab notices a silent gateway only by its timeout.
        is_silent = any(event.stalled_gateway_url == previous.gateway_url for event in events)
        deadline = commit_time + DELIVERY_TIMEOUT_S + SILENCE_TIMEOUT_S * is_silent
        if (marked_time := observation.stale_since or observation.time) > deadline:
            stalls = self.recording.stalls
            stalled_s = sum(max(0, min(end, marked_time) - max(start, deadline)) for start, end in stalls)
            if marked_time - stalled_s > deadline:
                message = f"{view}: {marked_time - commit_time:.3f} s at {observation.version} during {names}"
                self.violations["unmarked old rows"].append(message)


def list_alterations(recording: Recording) -> Iterator[tuple[str, str, Subscription]]:
    """Yields altered copies of a subscription, each after a description and the violation that it must cause."""
    open_items = [item for item in recording.subscriptions if item.end_time is None and item.is_passive]
    item = max(open_items, key=lambda item: len({observation.rows_json for observation in item.observations}))
    observations = item.observations
    pairs = list(enumerate(itertools.pairwise(observations), 1))
    changed_indexes = [index for index, (old, new) in pairs if old.rows_json != new.rows_json and not new.reset_reason]
    index = changed_indexes[len(changed_indexes) // 2]
    old, new = observations[index - 1 : index + 1]

    def replace_observations(start: int, end: int, *replacements: Observation) -> Subscription:
        return dataclasses.replace(item, observations=[*observations[:start], *replacements, *observations[end:]])

    yield "outdated rows", "wrong result", replace_observations(index, index + 1, new._replace(rows_json=old.rows_json))
    yield "early rows", "wrong result", replace_observations(index - 1, index, old._replace(rows_json=new.rows_json))
    yield "a dropped update", "not current at the end", replace_observations(changed_indexes[-1], len(observations))
    resets = [new._replace(reset_reason="query_changed")] * (1 + len(recording.events))
    yield "further resets", "unexpected reset", replace_observations(index, index, *resets)
    late = [it._replace(time=it.time + 10, stale_since=None) for it in observations]
    yield "late updates", "unmarked old rows", replace_observations(0, len(observations), *late)
    if len({recording.locate_version(observation.version).branch_index for observation in observations}) > 1:
        continued = [observation._replace(reset_reason=None) for observation in observations]
        yield "a failover without a reset", "missing reset", replace_observations(0, len(observations), *continued)


def list_undetected_alterations(recording: Recording, replays: list[Replay]) -> Iterator[str]:
    for description, expected_violation, subscription in list_alterations(recording):
        checker = Checker(recording, replays)
        checker.check_subscription(subscription)
        print(f"altered record with {description}: {list(checker.violations)}")
        if expected_violation not in checker.violations:
            yield description
    for index, successor in enumerate(recording.branches[1:]):
        transaction_id, lsn = max(replays[index].commit_positions.items(), key=lambda item: item[1])
        checker = Checker(recording, replays)
        checker.check_confirmation(max(recording.branches[-1].confirmed_versions.values()), index, transaction_id)
        if lsn > successor.switch_lsn:
            print(f"altered record with a confirmation of a lost commit: {list(checker.violations)}")
            yield from ["a confirmation of a lost commit"] * (not checker.violations)


def check_recording(recording: Recording) -> bool:
    """Prints the counts, the slowest deliveries and the violations. Returns whether there is none."""
    replays = [replay_commits(recording, index) for index in range(len(recording.branches))]
    checker = Checker(recording, replays)
    checker.check_commits()
    for subscription in recording.subscriptions:
        checker.check_subscription(subscription)
    for description in list_undetected_alterations(recording, replays):
        checker.violations["undetected alteration"].append(description)
    print("counts:", json.dumps(recording.counts + checker.counts, sort_keys=True))
    print("events:", json.dumps(Counter(event.name for event in recording.events), sort_keys=True))
    print("slowest deliveries (s):", json.dumps(checker.delays_s))
    for kind, messages in checker.violations.items():
        print(f"VIOLATION {kind}: {len(messages)}", *(message[:1500] for message in messages[:3]), sep="\n  ")
    return not checker.violations
