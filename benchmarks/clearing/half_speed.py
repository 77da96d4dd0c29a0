"""Slows one host of a running `hushgrid run` from outside, and reads from the ledger whether it took part.

The testbed is not told, so the checker has no fault with which to excuse that host's homes.
"""

import json
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

HOST = 5
SLICE_S = 0.02


def throttle_until_done(run: subprocess.Popen) -> float:
    """Stops the host for every other slice of time. Returns the share of its life that it spent stopped."""
    host = _find_host(run)
    born_s, stopped_s = time.monotonic(), 0.0
    with suppress(psutil.NoSuchProcess):
        while run.poll() is None:
            host.suspend()
            since_s = time.monotonic()
            try:
                time.sleep(SLICE_S)
            finally:
                host.resume()
            stopped_s += time.monotonic() - since_s
            time.sleep(SLICE_S)
    return stopped_s / (time.monotonic() - born_s)


def least_share_taking_part(scenario: Path, run: Path) -> float:
    """Of the slowed host's agents, in the interval that was worst for them. Churn alone leaves about 98%."""
    agents = pq.read_table(scenario / "agents.parquet")
    carried = agents["agent"].to_numpy()[agents["host"].to_numpy() == HOST]
    records = map(json.loads, (run / "ledger.jsonl").read_text().splitlines())
    return min(1 - float(np.isin(carried, record["left_out"]).mean()) for record in records)


def _find_host(run: subprocess.Popen) -> psutil.Process:
    while run.poll() is None:
        with suppress(psutil.NoSuchProcess):
            for child in psutil.Process(run.pid).children(recursive=True):
                if child.cmdline()[-1:] == [f"host-{HOST}"]:
                    return child
        time.sleep(0.1)
    raise SystemExit(f"the run ended without starting host {HOST}")
