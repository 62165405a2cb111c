"""Compares a recording with the model, at every version that a subscription reached."""

import bisect
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from model import Model, View
from tab import Subscription

DELIVERY_TIMEOUT_S = 2
# A fault excuses the delay of the commits that are acknowledged from `DELIVERY_TIMEOUT_S` before it to this long after.
RECOVERY_TIMEOUT_S = 10
# For the recorder's own scheduling, and the transfer of `stale`.
STALENESS_TOLERANCE_S = 0.5
# The copy of a single table keeps its subscriptions.
RESET_CAUSES = ("policy", "reload")
# A gateway that does not run cannot send `stale`.
GATEWAY_STALLS = {"pause gateway", "throttle gateway"}


class Event(NamedTuple):
    name: str
    start_time: float
    end_time: float


class Change(NamedTuple):
    position: int
    rows_json: str
    acknowledgement_time: float | None


@dataclass
class Recording:
    subscriptions: list[Subscription] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    # By transaction id.
    acknowledgement_times: dict[int, float] = field(default_factory=dict)
    confirmed_positions: dict[int, int] = field(default_factory=dict)
    counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    # PostgreSQL's own results after the last commit.
    final_results: dict[View, str] = field(default_factory=dict)


def replay_commits(recording: Recording, changes_path: Path) -> dict[View, list[Change]]:
    """Returns every result of each view while it has subscriptions. Each line of `changes_path` has a position and `test_decoding`'s text."""
    with changes_path.open() as lines:
        positions = [int(line.split()[0]) for line in lines if " COMMIT " in line[:30]]
    starting_views: dict[int, set[View]] = defaultdict(set)
    end_positions: dict[View, int] = defaultdict(int)
    for item in recording.subscriptions:
        start_position = item.observations[0].version[1] if item.observations else 0
        starting_views[positions[max(bisect.bisect_right(positions, start_position) - 1, 0)]].add(item.view)
        has_ended = item.observations and item.end_time is not None and not item.error
        end_position = item.observations[-1].version[1] if has_ended else positions[-1]
        if item.observations or item.error or item.end_time is None:
            end_positions[item.view] = max(end_positions[item.view], end_position)
    model, dependents = Model(), defaultdict(set)
    changes = {item.view: [Change(0, "", None)] for item in recording.subscriptions}
    commit_positions: dict[int, int] = {}
    views: set[View] = set()
    with changes_path.open() as lines:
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
                    changes[view].append(
                        Change(position, rows_json, recording.acknowledgement_times.get(transaction_id))
                    )
            views.clear()
            model.changed_keys.clear()
    recording.counts["commits"] = len(commit_positions)
    for transaction_id, confirmed_position in recording.confirmed_positions.items():
        recording.counts["confirmed mutation ids"] += 1
        if commit_positions.get(transaction_id, confirmed_position + 1) > confirmed_position:
            recording.violations["wrong confirmation"].append(f"transaction {transaction_id} at {confirmed_position}")
    for view, rows_json in recording.final_results.items():
        recording.counts["model results that equal PostgreSQL's"] += rows_json == changes[view][-1].rows_json
        if rows_json != changes[view][-1].rows_json:
            recording.violations["wrong model"].append(f"{view}: {rows_json} {changes[view][-1]}")
    return changes


def list_events(recording: Recording, start_time: float, end_time: float) -> list[str]:
    return sorted(
        {
            event.name
            for event in recording.events
            if event.start_time <= end_time and start_time <= event.end_time + RECOVERY_TIMEOUT_S
        }
    )


def check_subscription(
    recording: Recording, subscription: Subscription, changes: list[Change], delays_s: dict[str, float]
) -> None:
    view, violations = subscription.view, recording.violations
    positions = [change.position for change in changes]
    previous_index: int | None = None
    for observation in subscription.observations:
        index = bisect.bisect_right(positions, observation.version[1]) - 1
        if observation.rows_json != changes[index].rows_json:
            violations["wrong result"].append(f"{view}: expected {changes[index]}, got {observation}")
            return
        if reason := observation.reset_reason:
            recording.counts[f"reset {reason}"] += 1
            events = list_events(recording, subscription.start_time, observation.time)
            is_expected = reason in ("query_changed", "rewind") and any(
                name.startswith(RESET_CAUSES) for name in events
            )
            if not is_expected:
                violations["unexpected reset"].append(f"{view}: {reason} at {observation.version} during {events}")
        first_index, previous_index = previous_index, index
        if first_index is None:
            continue
        # No update is due for a change that a later commit has reverted.
        shown_rows_json = changes[first_index].rows_json
        first_index = max(i for i in range(first_index, index + 1) if changes[i].rows_json == shown_rows_json)
        if first_index + 1 == len(changes) or not (commit_time := changes[first_index + 1].acknowledgement_time):
            continue
        delay_s = observation.time - commit_time
        unmarked_age_s = (observation.stale_since or observation.time) - commit_time
        if delay_s < 0.25 or not subscription.is_passive:
            continue
        events = list_events(recording, commit_time, commit_time + DELIVERY_TIMEOUT_S)
        cause = events[0] if len(events) == 1 else "several events" if events else "healthy"
        delays_s[cause] = max(delays_s[cause], round(delay_s, 2))
        if not events and delay_s > DELIVERY_TIMEOUT_S:
            violations["late delivery"].append(f"{view}: {delay_s:.2f} s at {observation.version}")
        if unmarked_age_s > DELIVERY_TIMEOUT_S + STALENESS_TOLERANCE_S and not GATEWAY_STALLS & set(events):
            violations["unmarked old rows"].append(f"{view}: {unmarked_age_s:.2f} s during {events}")
    if error := subscription.error:
        is_denied = any(change.rows_json == "null" for change in changes[previous_index or 0 :])
        if error["code"] != "unavailable" and not (error["code"] == "forbidden" and is_denied):
            violations["unexpected error"].append(f"{view}: {error}")
    elif subscription.end_time is None and previous_index != len(changes) - 1:
        violations["not current at the end"].append(f"{view}: result {previous_index} of {len(changes) - 1}")


def check_recording(recording: Recording, changes_path: Path) -> bool:
    """Prints the counts, the slowest deliveries above 0.25 s and the violations. Returns whether there is none."""
    changes = replay_commits(recording, changes_path)
    delays_s: dict[str, float] = defaultdict(float)
    for subscription in recording.subscriptions:
        check_subscription(recording, subscription, changes[subscription.view], delays_s)
    print("counts:", json.dumps(recording.counts, sort_keys=True))
    print("events:", json.dumps(Counter(event.name for event in recording.events), sort_keys=True))
    print("slowest deliveries (s):", json.dumps(delays_s))
    for kind, messages in recording.violations.items():
        print(f"VIOLATION {kind}: {len(messages)}", *(message[:1500] for message in messages[:3]), sep="\n  ")
    return not recording.violations
