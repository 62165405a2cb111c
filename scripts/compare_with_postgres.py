#!/usr/bin/env python3
"""Compares the live results of an application's queries with PostgreSQL's, on generated rows and writes.

DIRECTORY holds schema.sql and one file per query. The empty database at URL needs `wal_level = logical`. Run with
PYTHONPATH=clients/python/src. Keys come from a small range so that joins match, and times are distinct so that orders have few ties.
"""

import argparse
import asyncio
import collections
import datetime
import json
import os
import pathlib
import random
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
import uuid
from collections.abc import Mapping
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

from livejoin import LiveClient

COLUMNS_SQL = """
SELECT json_object_agg(name, columns) FROM (
    SELECT c.oid::regclass AS name, json_agg(json_build_array(quote_ident(attname), format_type(atttypid, NULL), attnotnull,
        attnum = ANY(conkey) AND cardinality(conkey) = 1) ORDER BY attnum) AS columns
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 JOIN pg_constraint ON conrelid = c.oid AND contype = 'p'
    WHERE relnamespace = 'public'::regnamespace GROUP BY 1) t"""
PARAMETER = re.compile(r"(?<![:\w]):([a-z_]\w*)")
KEY_COUNT = 4
ROW_COUNT = 150
SUBSCRIPTIONS_PER_QUERY = 16
TIMEOUT_S = 10


def run_psql(url: str, sql: str) -> str:
    command = ["psql", url, "--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"]
    return subprocess.run(command, input=sql, text=True, stdout=subprocess.PIPE, check=True).stdout


def quote_value(value: Any) -> str:
    text = "{" + ",".join(value) + "}" if isinstance(value, list) else str(value)
    return "NULL" if value is None else "'" + text.replace("'", "''") + "'"


def normalize_value(value: Any) -> Any:
    """Removes the differences between PostgreSQL's `to_json` and the client protocol's values."""
    if isinstance(value, Mapping):
        return {key: normalize_value(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [normalize_value(item) for item in value]
    if isinstance(value, str) and re.match(r"\d{4}-\d\d-\d\dT", value):
        return datetime.datetime.fromisoformat(value).isoformat()
    return float(value) if isinstance(value, int | Decimal) and not isinstance(value, bool) else value


class Generator:
    def __init__(self, url: str, seed: int, queries_sql: str) -> None:
        self.url = url
        self.random = random.Random(seed)
        self.queries_sql = queries_sql
        self.tables: dict[str, list[tuple[str, str, bool, bool]]] = json.loads(run_psql(url, COLUMNS_SQL))

    def generate_value(self, name: str, type_name: str, key_count: int = KEY_COUNT) -> Any:
        key = self.random.randrange(key_count)
        moment = datetime.datetime.now(datetime.UTC) + datetime.timedelta(
            days=self.random.choice([-70, -2, 0.5]) + self.random.random()
        )
        match type_name:
            case _ if type_name.endswith("[]"):
                return self.random.choice([None, [self.generate_value(name, type_name[:-2]) for _ in range(2)]])
            case "text" | "character varying":
                # The constants with which the queries compare the column or parameter.
                bare_name = name.strip('"')
                constants = re.findall(rf"(?i){bare_name}\W?\s*(?:=|IN \(|I?LIKE)\s*'([^']*)'", self.queries_sql)
                return self.random.choice([f"k{key}", *sorted(set(constants)) * 2])
            case "uuid":
                return str(uuid.UUID(int=key))
            case "smallint" | "integer" | "bigint":
                return key * 5
            case "double precision":
                return self.random.random()
            case "boolean":
                return key > 0
            case "bytea":
                return "\\x" + self.random.randbytes(key).hex()
            case "date":
                return moment.date().isoformat()
            case "timestamp with time zone":
                return moment.isoformat()
        return self.random.choice(run_psql(self.url, f"SELECT unnest(enum_range(NULL::{type_name}))").split())

    def generate_cell(self, name: str, type_name: str, is_required: bool, key_count: int) -> str:
        # A nullable time usually marks a soft delete.
        null_share = 0 if is_required else 0.8 if type_name.startswith("timestamp") else 0.15
        return quote_value(
            None if self.random.random() < null_share else self.generate_value(name, type_name, key_count)
        )

    def generate_insert(self, table: str, key_count: int) -> str:
        cells = [
            self.generate_cell(name, type_name, is_required, key_count if is_key else KEY_COUNT)
            for name, type_name, is_required, is_key in self.tables[table]
        ]
        return f"INSERT INTO {table} VALUES ({', '.join(cells)}) ON CONFLICT DO NOTHING;"

    def generate_write(self) -> str:
        table = self.random.choice(sorted(self.tables))
        row = f"(SELECT ctid FROM {table} ORDER BY md5(ctid::text || {self.random.random()}) LIMIT 1)"
        name, type_name, is_required, _ = self.random.choice(self.tables[table])
        update = f"UPDATE {table} SET {name} = {self.generate_cell(name, type_name, is_required, KEY_COUNT)} WHERE ctid = {row};"
        return self.random.choice(
            [
                self.generate_insert(table, self.random.choice([KEY_COUNT, ROW_COUNT])),
                f"DO $$ BEGIN {update} EXCEPTION WHEN unique_violation THEN END $$;",
                f"DELETE FROM {table} WHERE ctid = {row};",
            ]
        )


@dataclass
class Subscription:
    name: str
    params: dict[str, Any]
    claims: dict[str, Any]
    sql: str
    rows: Any = None

    async def follow_results(self, binary: pathlib.Path, gateway_url: str) -> None:
        claims = [f"{name}={value}" for name, value in self.claims.items()]
        token = await asyncio.to_thread(lambda: subprocess.check_output([binary, "token", *claims], text=True).strip())
        async for result in LiveClient(gateway_url, token).subscribe(self.name, self.params):
            self.rows = [normalize_row(list(row.values())) for row in result.rows]


def create_subscription(generator: Generator, name: str, sql: str, role: str | None) -> Subscription:
    sql = re.sub(r"(?m)^--.*", "", sql).strip().rstrip(";")
    names = list(dict.fromkeys(PARAMETER.findall(sql)))
    prepare = "PREPARE q AS " + PARAMETER.sub(lambda match: f"${names.index(match[1]) + 1}", sql)
    types = json.loads(
        run_psql(generator.url, f"{prepare}; SELECT to_json(parameter_types::text[]) FROM pg_prepared_statements")
    )
    values = {
        name: generator.generate_value(f":{name}", type_name) for name, type_name in zip(names, types, strict=True)
    }
    claims = {"sub": values.get("jwt_sub", generator.generate_value("sub", "uuid")), "role": "authenticated"}
    sql = PARAMETER.sub(lambda match: f"({quote_value(values[match[1]])}::{types[names.index(match[1])]})", sql)
    settings = (
        f"SET ROLE {role or 'NONE'}; SET TIME ZONE 'UTC'; SET request.jwt.claims = {quote_value(json.dumps(claims))};"
    )
    # `json_each` keeps repeated column names.
    rows_sql = f"SELECT coalesce(jsonb_agg((SELECT json_agg(value) FROM json_each(to_json(result)))), '[]') FROM ({sql}) result;"
    return Subscription(name, {name: values[name] for name in names if name != "jwt_sub"}, claims, settings + rows_sql)


def sort_arrays(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: sort_arrays(item) for key, item in value.items()}
    return (
        sorted(map(sort_arrays, value), key=lambda item: json.dumps(item, sort_keys=True))
        if isinstance(value, list)
        else value
    )


def normalize_row(row: list[Any]) -> Any:
    """Keys the values by index, so that `sort_arrays` keeps the order of columns."""
    return normalize_value(dict(enumerate(row)))


def classify_result(rows: Any, expected_rows: Any) -> str:
    if rows == expected_rows:
        return "equal" if rows else "empty"
    if sort_arrays(rows) != sort_arrays(expected_rows):
        return "different"
    return (
        "arrays reordered"
        if list(map(sort_arrays, rows)) == list(map(sort_arrays, expected_rows))
        else "rows reordered"
    )


async def compare_results(url: str, subscriptions: list[Subscription]) -> list[tuple[str, str]]:
    """Returns each subscription's query and verdict. SQL leaves the order of ties open, so another order is no failure."""
    output = await asyncio.to_thread(run_psql, url, "\n".join(subscription.sql for subscription in subscriptions))
    deadline = time.monotonic() + TIMEOUT_S
    verdicts = []
    for subscription, line in zip(subscriptions, output.splitlines(), strict=True):
        expected_rows = list(map(normalize_row, json.loads(line)))
        while (
            not (is_equal := sort_arrays(subscription.rows) == sort_arrays(expected_rows))
            and time.monotonic() < deadline
        ):
            await asyncio.sleep(0.02)
        if not is_equal:
            print(
                f"{subscription.name} {subscription.params}:\n  expected {expected_rows}\n  received {subscription.rows}"
            )
        verdicts.append((subscription.name, classify_result(subscription.rows, expected_rows)))
    return verdicts


async def compare_application(arguments: argparse.Namespace, directory: pathlib.Path) -> bool:
    url, binary = arguments.url, arguments.binary.resolve()
    paths = [
        path for path in sorted(arguments.directory.glob("*.sql")) if path.stem != "schema" and "." not in path.stem
    ]
    queries = {path.stem: path.read_text() for path in paths}
    (directory / "queries.sql").write_text("\n".join(queries.values()))
    run_psql(url, (arguments.directory / "schema.sql").read_text())
    role = None
    if (config_path := arguments.directory / "livejoin.toml").exists():
        shutil.copy(config_path, directory)
        role = tomllib.loads(config_path.read_text())["row_level_security"]["role"]
        run_psql(url, f"CREATE ROLE {role} IN ROLE pg_read_all_data")
    # Without foreign keys, rows can be written in any order.
    run_psql(
        url,
        "SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint WHERE contype = 'f' \\gexec",
    )
    generator = Generator(url, arguments.seed, "\n".join(queries.values()))
    key_counts = [KEY_COUNT] * 20 + [ROW_COUNT] * ROW_COUNT
    run_psql(
        url,
        "".join(generator.generate_insert(table, key_count) for table in generator.tables for key_count in key_counts),
    )
    subscriptions = [
        create_subscription(generator, name, sql, role)
        for name, sql in queries.items()
        for _ in range(SUBSCRIPTIONS_PER_QUERY)
    ]
    command = [binary, "up", "--app=.", "--port=0", "--engines=2", "--postgres", url]
    cluster = await asyncio.create_subprocess_exec(
        *command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    verdicts = []
    try:
        while not (directory / "state/cluster.json").exists() and cluster.returncode is None:
            await asyncio.sleep(0.1)
        gateway_url = json.loads((directory / "state/cluster.json").read_text())["gateway_urls"][0]
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(subscription.follow_results(binary, gateway_url)) for subscription in subscriptions
            ]
            while any(subscription.rows is None for subscription in subscriptions):
                await asyncio.sleep(0.1)
            for _ in range(arguments.rounds):
                verdicts += await compare_results(url, subscriptions)
                run_psql(
                    url,
                    "".join(
                        f"BEGIN; {generator.generate_write()} {generator.generate_write()} COMMIT;" for _ in range(10)
                    ),
                )
            for task in tasks:
                task.cancel()
    finally:
        cluster.terminate()
        await cluster.wait()
    for name in queries:
        print(name, dict(collections.Counter(verdict for query, verdict in verdicts if query == name)))
    return all(verdict != "different" for _, verdict in verdicts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=pathlib.Path)
    parser.add_argument("url")
    parser.add_argument("directory", type=pathlib.Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=20, help="comparisons, with 10 transactions between them")
    os.environ["LIVEJOIN_JWT_SECRET"] = os.urandom(32).hex()
    with tempfile.TemporaryDirectory() as directory:
        raise SystemExit(not asyncio.run(compare_application(parser.parse_args(), pathlib.Path(directory))))


if __name__ == "__main__":
    main()
