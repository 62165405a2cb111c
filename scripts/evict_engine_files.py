#!/usr/bin/env python3
"""Keeps the files of a local cluster's engines out of the page cache, so that every read of a block is cold. Linux only."""

import argparse
import contextlib
import os
import time
from pathlib import Path

INTERVAL_S = 2


def evict_file(path: Path) -> None:
    """Also starts to write the file's dirty pages, which the next call then drops."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("duration_s", type=float)
    arguments = parser.parse_args()
    end_time = time.monotonic() + arguments.duration_s
    while time.monotonic() < end_time:
        for path in arguments.data_directory.glob("engine-*/rows/runs-*"):
            evict_file(path)
        time.sleep(INTERVAL_S)


if __name__ == "__main__":
    main()
