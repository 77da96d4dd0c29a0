"""A node's memory goes back down after one unusually large piece of work."""

import gc
import subprocess
import sys
import weakref

import pytest

from hushgrid.system.memory import collect_garbage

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


class _Cycle:
    def __init__(self) -> None:
        self.itself = self


def test_collections_between_gates_find_old_garbage_too(request) -> None:
    request.addfinalizer(lambda thresholds=gc.get_threshold(): gc.set_threshold(*thresholds))  # noqa: B008
    kept = _Cycle()
    gc.collect()
    old, young = weakref.ref(kept), weakref.ref(_Cycle())
    del kept
    collect_garbage(10**6)
    assert young() is None and old() is not None
    for _ in range(10):
        collect_garbage(10**6)
    assert old() is None
