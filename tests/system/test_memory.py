"""A node's memory goes back down after one unusually large piece of work."""

import subprocess
import sys

import pytest

_PROGRAM = """
import numpy as np, psutil
from hushgrid.system.memory import Trimmer
from hushgrid.system.process import tune_process

def resident_mb():
    return psutil.Process().memory_info().rss // 2**20

tune_process()
trimmer, before_mb = Trimmer(), resident_mb()
for _ in range(20):
    trimmer.look()
work = [np.ones(2**20) for _ in range(25)]
del work
kept_mb = resident_mb()
trimmer.look()
print(kept_mb - before_mb, resident_mb() - before_mb)
"""


@pytest.mark.processes
def test_what_an_unusual_clearing_leaves_behind_is_given_back() -> None:
    kept_mb, left_mb = map(int, subprocess.check_output([sys.executable, "-c", _PROGRAM]).split())
    assert kept_mb > 150 and left_mb < 20
