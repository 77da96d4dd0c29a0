"""Plants one bug at a time, and asks a general judge, which plays random stories or random houses.

    .venv/bin/python tools/planted-bugs.py [NAME ...]

Run it from the root of a clone. Each judge must pass without its bug, and fail with it. It exits 1 otherwise.
"""

import io
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext, redirect_stdout
from functools import cache, partial
from multiprocessing import get_context

import pytest

from hushgrid.cli.main import main as hushgrid
from hushgrid.devices.metering import Meter
from hushgrid.devices.phases import Fuse
from hushgrid_testbed.simulator.planted import BUGS, edited

STORIES = "simulate --jobs 2 --homes 12 --seeds 12"
HOUSES = "tests/devices/test_whole_houses.py -q -x -p no:cacheprovider -k"
HOUSE_BUGS = {
    "fuse-a-fifth-high": partial(edited, Fuse.phase_kw.fget, "return self.amps", "return 1.2 * self.amps"),
    "base-load-a-third-low": partial(
        edited, Meter.rest_kw, "return self._last_rest_kw", "return 0.67 * self._last_rest_kw"
    ),
}
JUDGES = {
    "wrong-fill": STORIES,
    "no-grace": STORIES,
    "nobody-is-paid": STORIES,
    "orders-are-dropped": f"{STORIES} --grid",
    "cap-a-fifth-high": f"{STORIES} --grid",
    "cap-halved": f"{STORIES} --grid",
    "fuse-a-fifth-high": f"{HOUSES} fuse_and_the_envelope",
    "base-load-a-third-low": f"{HOUSES} lasting_gap",
}


@cache
def status(judge: str, bug: str | None) -> int:
    """Returns the judge's exit status. It runs in a process of its own, so that no run affects the next."""
    with ProcessPoolExecutor(1, get_context("fork")) as pool:
        return pool.submit(_status, judge, bug).result()


def _status(judge: str, bug: str | None) -> int:
    with (BUGS | HOUSE_BUGS)[bug]() if bug else nullcontext(), redirect_stdout(io.StringIO()):
        if judge.startswith(HOUSES):
            return int(pytest.main(judge.split()))
        sys.argv[1:] = judge.split()
        return hushgrid()


def main() -> int:
    names = sys.argv[1:] or [*JUDGES]
    if unknown := set(names) - set(JUDGES):
        sys.exit(f"{min(unknown)} is not one of {', '.join(JUDGES)}")
    verdicts = []
    for name in names:
        judge, began_at = JUDGES[name], time.monotonic()
        if status(judge, None):
            verdicts.append("FAILS WITHOUT IT")
        else:
            verdicts.append("caught" if status(judge, name) == 1 else "MISSED")
        print(f"{name}: {verdicts[-1]}, by `{judge}` in {time.monotonic() - began_at:.0f} s", flush=True)
    return int(set(verdicts) != {"caught"})


if __name__ == "__main__":
    sys.exit(main())
