#!/usr/bin/env python3
"""Prints how long a node of a local cluster takes to become ready, each time that it starts.

The time runs from its first answer at /readyz to its first 200. The script ends after the given duration.
"""

import argparse
import json
import time
import urllib.error
import urllib.request
from pathlib import Path

POLL_INTERVAL_S = 0.02


def fetch_status(manifest_path: Path, node_name: str) -> int | None:
    """Returns the HTTP status, or None while the node is down or the cluster has not started."""
    try:
        nodes = json.loads(manifest_path.read_text())["nodes"]
        url = next(node["http_url"] for node in nodes if node["name"] == node_name)
        with urllib.request.urlopen(f"{url}/readyz", timeout=10) as response:
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("node_name")
    parser.add_argument("duration_s", type=float)
    arguments = parser.parse_args()
    end_time = time.monotonic() + arguments.duration_s
    last_down_time: float | None = None
    while time.monotonic() < end_time:
        status = fetch_status(arguments.data_directory / "cluster.json", arguments.node_name)
        if status is None:
            last_down_time = time.monotonic()
        elif status == 200 and last_down_time is not None:
            print(f"{arguments.node_name} was ready after {time.monotonic() - last_down_time:.2f} s", flush=True)
            last_down_time = None
        time.sleep(POLL_INTERVAL_S)


if __name__ == "__main__":
    main()
