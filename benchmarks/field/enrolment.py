"""How long the authority takes to enrol many homes on their own connections, and to make one change after.

    python -m benchmarks.field.enrolment FOLDER [--homes 50000] [--save FILE]

Each command is a process of its own, on the cores that this one may use. FOLDER takes 30 kB a home.
"""

import argparse
import json
import math
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

from hushgrid.authority.cells import CELLS_A_PAIR
from hushgrid.fleet.directory import CELL_HOSTS


def timed_s(*words: object) -> float:
    began = time.monotonic()
    subprocess.run([sys.executable, "-m", "hushgrid.cli", *map(str, words)], check=True, capture_output=True)
    return round(time.monotonic() - began, 1)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--homes", type=int, default=50_000)
    parser.add_argument("--save", type=Path, help="append the figures to this JSON-lines file")
    arguments = parser.parse_args()
    grid = arguments.folder
    timed_s("init", grid, "--rating-kw=100", "--wholesale-price", 100)
    for pair in range(math.ceil(arguments.homes / (CELLS_A_PAIR * CELL_HOSTS))):
        timed_s("enroll", grid, "brokers", f"north-{pair}.example:7200", f"south-{pair}.example:7200")
    figures = {
        "homes": arguments.homes,
        "cores": len(os.sched_getaffinity(0)),
        "enrol_all_s": timed_s("enroll", grid, "hosts", "--count", arguments.homes),
        "enrol_one_more_s": timed_s("enroll", grid, "host", "--homes", 1),
        "revoke_one_s": timed_s("enroll", grid, "revoke", "host-7"),
        "largest_process_mb": resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024,
        "whole_directory_kb": (grid / "directory.signed").stat().st_size // 1000,
        "cell_directory_kb": (grid / "nodes/host-0/directory.signed").stat().st_size // 1000,
    }
    print(json.dumps(figures))
    if arguments.save:
        with arguments.save.open("a") as file:
            print(json.dumps(figures), file=file)


if __name__ == "__main__":
    main()
