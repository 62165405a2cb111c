"""Results, and the application of the protocol's changes to them."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

Row: TypeAlias = Mapping[str, Any]


class Version(NamedTuple):
    """A point in the database's history. Versions compare as tuples."""

    timeline: int
    position: int


@dataclass(frozen=True)
class Result:
    """The rows of a query as of one commit, in the query's order."""

    version: Version
    rows: tuple[Row, ...]
    #: Why the server has replaced the rows instead of continuing them, such as "rewind".
    reset: str | None = None
    #: Why the rows may be more than 2 s old: "disconnected", "backlog", or one of the protocol's causes.
    stale_cause: str | None = None


@dataclass
class ResumeState:
    """The rows of one subscription, with the token from which a gateway continues them."""

    version: Version | None = None
    handle: str | None = None
    column_names: list[str] = field(default_factory=list)
    #: In the query's order.
    rows_by_key: dict[str, Row] = field(default_factory=dict)

    def build_resume_token(self) -> dict[str, object] | None:
        return None if self.handle is None else {"handle": self.handle, "version": self.version}

    def apply_change(self, change: Mapping[str, Any], is_first: bool) -> None:
        """Applies one entry of `results`. `is_first` says whether its message is `subscribed`."""
        if "reset" in change or (is_first and not change.get("resumed")):
            self.column_names = [column["name"] for column in change["columns"]]
            self.rows_by_key = {}
        rows = self.rows_by_key
        for key in change.get("delete", ()):
            del rows[key]
        for key, values in change.get("update", {}).items():
            rows[key] = {**rows[key], **values}
        for key, values in change.get("insert", {}).items():
            rows[key] = dict(zip(self.column_names, values, strict=True))
        if indexes := change.get("index"):
            keys_by_index = {index: key for key, index in indexes.items()}
            unmoved_keys = (key for key in rows if key not in indexes)
            keys = [
                keys_by_index[index] if index in keys_by_index else next(unmoved_keys) for index in range(len(rows))
            ]
            self.rows_by_key = {key: rows[key] for key in keys}
        self.handle = change.get("handle", self.handle)
