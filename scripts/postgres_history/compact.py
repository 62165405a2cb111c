"""A decoder of the compact protocol that is written from its documentation."""

import base64
import io
import json
from typing import Any

import zstandard  # type: ignore[import-not-found, unused-ignore]

RESET_REASONS = [None, "rewind", "frontier_violation", "expired", "query_changed", "unknown_history"]


class Reader(io.BytesIO):
    def has_bytes(self) -> bool:
        return self.tell() < self.getbuffer().nbytes

    def read_number(self) -> int:
        number = shift = 0
        while True:
            byte = self.read(1)[0]
            number |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return number


def encode_base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def decode_message(data: bytes, descriptions: list[Any]) -> dict[str, Any]:
    """Returns the JSON form, with `operations` for the rows, and `checksum` for a short header's handle."""
    if not data:
        return {"type": "heartbeat"}
    reader = Reader(data)
    flags, version = reader.read_number(), [reader.read_number(), reader.read_number()]
    members = json.loads(reader.read(reader.read_number())) if flags & 2 else {}
    results = []
    while reader.has_bytes():
        result: dict[str, Any] = {"id": reader.read_number()}
        length, has_long_header = divmod(reader.read_number(), 2)
        if has_long_header:
            result["handle"] = encode_base64url(reader.read(16))
            header = reader.read_number()
            result.update(resumed=bool(header & 1), difference=bool(header & 2), reset=RESET_REASONS[header >> 3])
            if header & 4:
                index = reader.read_number()
                if description := reader.read(reader.read_number()):
                    descriptions.append(json.loads(description))
                result.update(descriptions[index])
        else:
            result["checksum"] = reader.read(8)
        results.append(result | {"operations": reader.read(length)})
    return {**members, "type": "update" if flags & 1 else "subscribed", "version": version, "results": results}


def apply_operations(operations: bytes, rows: list[tuple[str, list[Any]]]) -> list[tuple[str, list[Any]]]:
    """Returns `rows`, which are pairs of a key and values, after `operations`."""
    reader, text = Reader(operations), io.BytesIO()
    strings: list[str] = []
    removed_indexes, inserted_rows = set(), {}

    def read_value() -> Any:
        argument, kind = divmod(reader.read_number(), 4)
        if kind == 1:
            strings.append(text.read(argument).decode())
            return strings[-1]
        if kind == 2:
            return json.loads(text.read(argument)) if argument else None
        return strings[argument] if kind == 3 else argument

    while reader.has_bytes():
        argument, kind = divmod(reader.read_number(), 8)
        if kind == 0:
            key = encode_base64url(reader.read(12))
            inserted_rows[argument] = (key, [read_value() for _ in range(reader.read_number())])
        elif kind == 1:
            has_next = 1
            while has_next:
                column_index, has_next = divmod(reader.read_number(), 2)
                rows[argument][1][column_index] = read_value()
        elif kind in (2, 3):
            row = rows[argument]
            removed_indexes.add(argument)
            if kind == 3:
                inserted_rows[reader.read_number()] = row
        else:
            block = reader.read(argument)
            text = io.BytesIO(zstandard.decompress(block) if kind == 5 else block)
            strings.clear()
    rows = [row for index, row in enumerate(rows) if index not in removed_indexes]
    for index in sorted(inserted_rows):
        rows.insert(index, inserted_rows[index])
    return rows
