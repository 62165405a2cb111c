"""Replays the output of PostgreSQL's `test_decoding`, and evaluates the application's queries without livejoin."""

import json
import operator
import re
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

Row = dict[str, Any]
Rows = list[list[Any]]

KEY_COLUMNS = {"members": ("user_id", "team_id"), "labels": ("issue_id", "label_id")}
CHANGE_PATTERN = re.compile(r"table public\.(\w+): (\w+): (?:old-key: (.*) new-tuple: )?(.*)")
VALUE_PATTERN = re.compile(r"(\w+)\[\w+\]:('[^']*'|\S+)")
COMPARISONS = {"eq": operator.eq, "ne": operator.ne, "lt": operator.lt, "gte": operator.ge}
FIELD_COLUMNS = {"priority": "priority", "assignee": "assignee_id"}


@dataclass(frozen=True)
class View:
    query: str
    user_id: int
    params_json: str

    def get_dependencies(self) -> list[tuple[str, int]]:
        """Returns the entries of `Model.changed_keys` without which the result is unchanged."""
        if self.query.startswith("documents"):
            return [("documents", 0), ("members", self.user_id)]
        if self.query == "livejoin.mutations":
            return []
        if self.query == "labelled":
            return [("label", json.loads(self.params_json)["label_id"])]
        if self.query == "assigned":
            return [("assignee", self.user_id)]
        return [("team", json.loads(self.params_json)["team_id"]), ("members", self.user_id)]


def parse_values(text: str) -> Row:
    return {
        name: value[1:-1] if value[0] == "'" else None if value == "null" else int(value)
        for name, value in VALUE_PATTERN.findall(text)
        if value != "unchanged-toast-datum"
    }


class Model:
    def __init__(self) -> None:
        self.tables: dict[str, dict[Any, Row]] = defaultdict(dict)
        self.issue_ids: dict[tuple[str, int], set[int]] = defaultdict(set)
        # By issue id: the count of its comments, the sum of their amounts, and that of their lengths.
        self.comment_totals: dict[int, list[int]] = defaultdict(lambda: [0, 0, 0])
        self.label_ids: dict[int, set[int]] = defaultdict(set)
        self.hidden_level = 0
        self.changed_keys: set[tuple[str, int]] = set()

    def apply_change(self, line: str) -> None:
        if not (match := CHANGE_PATTERN.fullmatch(line)):
            return
        table, action, old_key, values = match.groups()
        if action == "TRUNCATE":
            for key in list(self.tables[table]):
                self.update_indexes(table, self.tables[table].pop(key), -1)
            return
        row = parse_values(values)
        if table == "migrations":
            return self.apply_migration(row["kind"], row["argument"])
        get_key = operator.itemgetter(*KEY_COLUMNS.get(table, ("id",)))
        if action != "INSERT":
            old_row = self.tables[table].pop(get_key(parse_values(old_key) if old_key else row))
            self.update_indexes(table, old_row, -1)
            row = old_row | row
        if action != "DELETE":
            self.tables[table][get_key(row)] = row
            self.update_indexes(table, row, 1)

    def apply_migration(self, kind: str, argument: int) -> None:
        if kind == "policy":
            self.hidden_level = argument
            self.changed_keys.add(("documents", 0))
            return
        for issue in self.tables["issues"].values():
            issue["priority"] = (issue["priority"] + 1) % 55
            self.changed_keys.add(("team", issue["team_id"]))

    def update_indexes(self, table: str, row: Row, sign: int) -> None:
        if table == "comments":
            totals = self.comment_totals[row["issue_id"]]
            for index, value in enumerate((1, row["amount"], len(row["body"]))):
                totals[index] += sign * value
        if table == "labels":
            self.label_ids[row["issue_id"]] ^= {row["label_id"]}
            self.issue_ids["label", row["label_id"]] ^= {row["issue_id"]}
            self.changed_keys.add(("label", row["label_id"]))
        if table in ("members", "documents"):
            self.changed_keys.add((table, row.get("user_id", 0)))
        elif issue := row if table == "issues" else self.tables["issues"].get(row.get("issue_id")):
            self.changed_keys.update(("label", label_id) for label_id in self.label_ids[issue["id"]])
            for key in (("team", issue["team_id"]), ("assignee", issue["assignee_id"])):
                self.changed_keys.add(key)
                if table == "issues":
                    (self.issue_ids[key].add if sign > 0 else self.issue_ids[key].remove)(row["id"])

    def evaluate_filter(self, condition: Any, issue: Row) -> bool | None:
        """Returns None for SQL's NULL."""
        [(name, operand)] = condition.items()
        if name in ("and", "or"):
            values, dominant_value = [self.evaluate_filter(item, issue) for item in operand], name == "or"
            return dominant_value if dominant_value in values else None if None in values else not dominant_value
        if name == "not":
            return None if (value := self.evaluate_filter(operand, issue)) is None else not value
        if name == "label":
            return (issue["id"], operand) in self.tables["labels"]
        [(comparison, constant)] = operand.items()
        field = issue[FIELD_COLUMNS[name]]
        if comparison == "is_null":
            return bool((field is None) == constant)
        if field is None:
            return None
        return field in constant if comparison == "in" else bool(COMPARISONS[comparison](field, constant))

    def evaluate_view(self, view: View) -> Rows | None:
        """Returns None if the view's guard has no row."""
        params, members, totals = json.loads(view.params_json), self.tables["members"], self.comment_totals
        if view.query == "livejoin.mutations":
            # No writer uses its client id.
            return []
        if view.query.startswith("documents"):
            documents = [
                row
                for _, row in sorted(self.tables["documents"].items())
                if (view.user_id, row["team_id"]) in members and row["level"] != self.hidden_level
            ]
            if view.query == "documents":
                return [[row["id"], row["team_id"], row["level"], row["content"]] for row in reversed(documents)]
            return [[row["id"], row["content"]] for row in documents if row["id"] > params["after"]][:3]
        issue_ids = [key for key in self.issue_ids[view.get_dependencies()[0]] if key in self.tables["issues"]]
        issues = [self.tables["issues"][key] for key in sorted(issue_ids)]
        if view.query == "assigned":
            return [[issue["id"], issue["team_id"], *totals[issue["id"]][:2]] for issue in issues]
        if view.query in ("totals", "labelled"):
            column_count = 3 if view.query == "totals" else 2
            return [[sum(totals[issue["id"]][index] for issue in issues) for index in range(column_count)]]
        if view.query == "guarded":
            return [[len(issues)]] if (view.user_id, params["team_id"]) in members else None
        if view.query == "board":
            issues.sort(key=lambda issue: -issue["priority"])
            name = self.tables["teams"][params["team_id"]]["name"]
            return [[issue["id"], name, issue["priority"], *totals[issue["id"]][:2]] for issue in issues[:20]]
        issues = [issue for issue in issues if self.evaluate_filter(params["filter"], issue)]
        for item in reversed(params["order"]):
            [(field, direction)] = item.items()
            column = FIELD_COLUMNS[field]
            issues.sort(key=lambda issue: (issue[column] is None, issue[column]), reverse=direction == "desc")
        return [[issue["id"], issue["priority"], issue["assignee_id"]] for issue in issues[:8]]
