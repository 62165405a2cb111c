#!/usr/bin/env python3
"""Times the first page of declared filters and orders in livejoin and in PostgreSQL, on 200,000 issues of one project.

It creates its tables in the empty database at URL, which needs `wal_level = logical`. Each request has a new `LIMIT`, so
that no view is reused. Both times include the client's round trip over an open connection.
"""

import argparse
import http.client
import json
import os
import pathlib
import re
import statistics
import subprocess
import tempfile
import time
import urllib.parse
from typing import Any

SCHEMA_SQL = """
CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint NOT NULL, assignee_id bigint, status text NOT NULL,
    priority integer NOT NULL, title text NOT NULL);
CREATE TABLE issue_labels (issue_id bigint, label_id bigint, PRIMARY KEY (issue_id, label_id));
INSERT INTO issues SELECT id, 1, id * 7919 % 500, (ARRAY['todo', 'active', 'done', 'done'])[id % 4 + 1], id % 5, md5(id::text)
    FROM generate_series(1::bigint, 200000) id;
INSERT INTO issue_labels SELECT id, CASE id % 10000 WHEN 0 THEN 0 ELSE id % 20 + 1 END FROM issues;
CREATE INDEX ON issues (project_id, priority DESC, id); CREATE INDEX ON issues (project_id, title, id);
CREATE INDEX ON issues (project_id, assignee_id, id); CREATE INDEX ON issues (project_id, status, id);
CREATE INDEX ON issue_labels (label_id, issue_id); ANALYZE;
"""
LABEL_SQL = "EXISTS (SELECT FROM issue_labels l WHERE l.issue_id = i.id AND l.label_id = :value)"
STATEMENT = "SELECT id, title FROM issues i WHERE project_id = :project AND :filter ORDER BY :order id LIMIT :limit;"
FIELDS = [f"filter: {name} = {name}" for name in ("status", "assignee_id", "title")]
FIELDS += [f"filter: label = {LABEL_SQL}", "order: priority = priority", "order: title = title"]

# Each has a filter and an order, as JSON and as SQL.
CASES: list[tuple[Any, Any, str, str]] = [
    ({}, [{"priority": "desc"}], "true", "priority DESC,"),
    ({"label": 0}, [{"priority": "desc"}], LABEL_SQL.replace(":value", "0"), "priority DESC,"),
    ({"label": 3}, [{"title": "asc"}], LABEL_SQL.replace(":value", "3"), "title,"),
    ({"status": {"eq": "todo"}}, [], "status = 'todo'", ""),
    ({"status": {"eq": "todo"}}, [{"title": "asc"}], "status = 'todo'", "title,"),
    ({"assignee_id": {"eq": 7}}, [{"title": "asc"}], "assignee_id = 7", "title,"),
    ({"not": {"status": {"eq": "done"}}}, [{"title": "asc"}], "status <> 'done'", "title,"),
    ({"title": {"ilike": "%xyz%"}}, [], "title ILIKE '%xyz%'", ""),
]
LIMITS = range(50, 61)


def run_psql(url: str, sql: str) -> str:
    command = ["psql", url, "--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"]
    return subprocess.run(command, input=sql, text=True, stdout=subprocess.PIPE, check=True).stdout


def measure_postgres(url: str, condition: str, order: str) -> tuple[list[float], list[int]]:
    """Returns the milliseconds of each request, and the ids of all results."""
    sql = STATEMENT.replace(":project", "1").replace(":filter", condition).replace(":order", order)
    output = run_psql(url, "\\timing on\n" + "\n".join(sql.replace(":limit", str(limit)) for limit in LIMITS))
    ids = [int(text) for text in re.findall(r"(?m)^(\d+)\|", output)]
    return [float(text) for text in re.findall(r"Time: ([\d.]+) ms", output)], ids


def measure_gateway(url: str, token: str, params: dict[str, Any]) -> tuple[list[float], list[int]]:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)
    times_ms, ids = [], []
    for limit in LIMITS:
        body = json.dumps({"query": "issues", "params": {**params, "project": 1, "limit": limit}})
        start = time.perf_counter()
        connection.request("POST", "/v1/query", body.encode(), {"authorization": f"Bearer {token}"})
        response = connection.getresponse().read()
        times_ms.append(1000 * (time.perf_counter() - start))
        ids += [row[0] for row in json.loads(response)["rows"]]
    return times_ms, ids


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=pathlib.Path)
    parser.add_argument("url")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    os.environ["LIVEJOIN_JWT_SECRET"] = os.urandom(32).hex()
    run_psql(arguments.url, SCHEMA_SQL)
    with tempfile.TemporaryDirectory() as directory:
        declarations = "".join(f"-- {line}\n" for line in ["name: issues", *FIELDS])
        pathlib.Path(directory, "queries.sql").write_text(declarations + STATEMENT.replace(":order", ":order,"))
        command = [binary, "up", "--app=.", "--port=0", "--postgres", arguments.url]
        with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
            try:
                manifest_path = pathlib.Path(directory, "state/cluster.json")
                while not manifest_path.exists() and cluster.poll() is None:
                    time.sleep(0.1)
                gateway_url = json.loads(manifest_path.read_text())["gateway_urls"][0]
                token = subprocess.check_output([binary, "token", "sub=1"], text=True).strip()
                measure_gateway(gateway_url, token, {})
                print("first ms  median ms  PostgreSQL ms  request")
                for condition, order, condition_sql, order_sql in CASES:
                    times_ms, ids = measure_gateway(gateway_url, token, {"filter": condition, "order": order})
                    postgres_times_ms, expected_ids = measure_postgres(arguments.url, condition_sql, order_sql)
                    assert ids == expected_ids, f"{condition} {order} differs from PostgreSQL"
                    medians = [statistics.median(times_ms), statistics.median(postgres_times_ms)]
                    print(f"{times_ms[0]:8.1f} {medians[0]:10.1f} {medians[1]:14.1f}  {condition} {order}")
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
