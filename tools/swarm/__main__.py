"""`python -m swarm RUN NAME`, with tools/ on the path: one of the swarm's processes in a prepared run."""

import sys
from pathlib import Path

from hushgrid.fleet.names import parse_peer
from hushgrid.system.logs import log_to_stderr
from hushgrid.system.process import locked, tune_process
from hushgrid_testbed.cluster.node import await_release
from hushgrid_testbed.cluster.run_folder import RunFolder

from .compiled import native
from .swarm import Swarm
from .views import shape_of

_USUAL_PROBES = 150


def main(root: str, name: str) -> None:
    run, number = RunFolder(Path(root)), parse_peer(name).number
    log_to_stderr(f"swarm-{number}", "info")
    tune_process()
    native.use_huge_pages()
    native.tabulate(shape_of(_USUAL_PROBES, 1))
    with locked(run.disk(name)):
        swarm = Swarm(run, number)
        await_release(run, name)
        swarm.play()


if __name__ == "__main__":
    main(*sys.argv[1:])
