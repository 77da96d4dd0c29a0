"""`python -m benchmarks.growth.counted FILE MODULE ...` runs a module, and takes a census on each SIGUSR1.

A fork counts, and appends to FILE. So the node's own memory and its collector stay as they were.
"""

import gc
import os
import runpy
import signal
import sys
from functools import partial
from pathlib import Path

from benchmarks.growth.census import census, is_the_projects
from hushgrid_testbed.cluster.stage import append_line


def _take_a_census(file: Path, *_: object) -> None:
    if child := os.fork():
        os.waitpid(child, 0)
        return
    try:
        if not os.fork():  # the node need not wait for a grandchild
            os.closerange(3, os.sysconf("SC_OPEN_MAX"))
            gc.unfreeze()
            gc.set_debug(gc.DEBUG_SAVEALL)
            gc.collect()
            garbage = {"garbage": sum(map(sys.getsizeof, gc.garbage))}
            gc.set_debug(0)
            gc.garbage.clear()
            gc.collect()
            roots = [*filter(is_the_projects, gc.get_objects()), *sys.modules.values()]
            append_line(file, {**census(roots), **garbage})
    finally:
        os._exit(0)


if __name__ == "__main__":
    signal.signal(signal.SIGUSR1, partial(_take_a_census, Path(sys.argv.pop(1))))
    runpy.run_module(sys.argv.pop(1), run_name="__main__", alter_sys=True)
