"""`python -m hushgrid_testbed.cluster.node RUN NAME`: one host, coordinator or auditor of a prepared run.

It is the deployed service, with the scenario's faults around its logic and a feed for its equipment. Each
role imports only its own code, and does so before it says that it is loaded.
"""

import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from hushgrid.fleet.names import Role, parse_peer
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.host.equipment import Equipment
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.faults.injection import FaultyCoordinator, FaultyHost
from hushgrid_testbed.transcripts.recorder import LogWriter, Recorder, thinning

_LOGGED_WHOLE_UP_TO = 400  # homes: tests of an operator that cheats read every column from the logs

Watched = Callable[[Equipment], Equipment]
Altered = Callable[[World], World]


def node_argv(run: RunFolder, name: str) -> list[str]:
    return [sys.executable, "-P", "-m", "hushgrid_testbed.cluster.node", str(run.root.absolute()), name]


def _serve_host(run: RunFolder, name: str, watched: Watched, altered: Altered) -> None:
    from hushgrid.services.host.config import HostConfig
    from hushgrid.services.host.journal import FileJournal
    from hushgrid.services.host.service import serve
    from hushgrid_testbed.cluster.feed import Feed
    from hushgrid_testbed.cluster.stage import ProcessStage, note_start

    _await_release(run, name)
    plan, config = run.read_plan(), load_config(run.config(name), HostConfig)
    number = config.number

    def build(world: World, membership: Membership) -> Node:
        stage = ProcessStage(run.notes(number), run.counts(number))
        journal = FileJournal(run.journal(number), config.keep_intervals)
        feed = watched(Feed(run.feed(number), plan.intervals))
        node = FaultyHost(world, stage, plan.faults, number, membership, config.timetable, journal, feed)
        note_start(run.starts(number), config.data_dir)
        return node

    serve(
        config, lambda world, member: _recorded(run, name, world, lambda seen: build(altered(seen), member))
    )


def _serve_coordinator(run: RunFolder, name: str) -> None:
    from hushgrid.services.coordinator.config import CoordinatorConfig
    from hushgrid.services.coordinator.service import serve

    _await_release(run, name)
    faults = run.read_plan().faults

    def wrap(world: World, build: Callable[[World], Node]) -> Node:
        number = parse_peer(name).number
        return _recorded(run, name, world, lambda seen: FaultyCoordinator(seen, faults, number, build))

    serve(load_config(run.config(name), CoordinatorConfig), wrap)


def _serve_auditor(run: RunFolder, name: str) -> None:
    from hushgrid.services.auditor.config import AuditorConfig
    from hushgrid.services.auditor.service import serve

    _await_release(run, name)
    serve(load_config(run.config(name), AuditorConfig))


def _recorded(run: RunFolder, name: str, world: World, build: Callable[[World], Node]) -> Node:
    plan = run.read_plan()
    if not plan.record_transcripts:
        return build(world)
    log = LogWriter(run.message_logs, name)
    return Recorder(
        parse_peer(name), log if plan.homes <= _LOGGED_WHOLE_UP_TO else thinning(log), world, build
    )


def _await_release(run: RunFolder, name: str) -> None:
    run.loaded(name).touch()
    while not run.released.exists():
        time.sleep(0.05)


def main(
    root: str,
    name: str,
    watched: Watched = lambda equipment: equipment,
    altered: Altered = lambda world: world,
) -> None:
    """`watched` and `altered` go around a host's equipment and its world."""
    serve: dict[Role, Callable[[RunFolder, str], None]] = {
        "host": partial(_serve_host, watched=watched, altered=altered),
        "coordinator": _serve_coordinator,
        "auditor": _serve_auditor,
    }
    try:
        serve[parse_peer(name).role](RunFolder(Path(root)), name)
    except BadInput as error:
        sys.exit(f"{name}: {error}")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2])
