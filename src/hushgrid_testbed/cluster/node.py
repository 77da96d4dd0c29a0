"""`python -m hushgrid_testbed.cluster.node RUN NAME`: one node of a prepared run.

It is the deployed service, with the scenario's faults around its logic and a feed for its equipment. Each
role imports only its own code, and does so before it says that it is loaded.
"""

import sys
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from pathlib import Path

from hushgrid.fleet.names import Role, parse_peer
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.host.equipment import Equipment
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config
from hushgrid_testbed.cluster.run_folder import Plan, RunFolder
from hushgrid_testbed.faults.injection import FaultyCoordinator, FaultyHost
from hushgrid_testbed.field.faults import Returns
from hushgrid_testbed.transcripts.recorder import Recorder, append_to_log

# An emulator keeps turning to homes that are in no cache. It pays for each small page that it touches, and
# for each block that is not the one last freed.
_MALLOC = "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=1000:glibc.malloc.mxfast=0"
HUGE_PAGES = {"GLIBC_TUNABLES": _MALLOC, "PYTHONMALLOC": "malloc"}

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

    await_release(run, name)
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
        config,
        lambda world, member: _recorded(run, plan, name, world, lambda seen: build(altered(seen), member)),
    )


def _serve_emulator(run: RunFolder, name: str) -> None:
    from hushgrid_testbed.field.emulator import serve

    await_release(run, name)
    serve(run, parse_peer(name).number, partial(_recorded, run, run.read_plan()))


def _serve_coordinator(run: RunFolder, name: str) -> None:
    from hushgrid.services.coordinator.config import CoordinatorConfig
    from hushgrid.services.coordinator.service import serve

    await_release(run, name)
    plan = run.read_plan()
    faults = plan.faults
    returns = None if plan.concentrators else _returns(plan)

    def wrap(world: World, build: Callable[[World], Node]) -> Node:
        number = parse_peer(name).number
        node = _recorded(run, plan, name, world, lambda seen: FaultyCoordinator(seen, faults, number, build))
        return returns.around(node) if returns else node

    config = load_config(run.config(name), CoordinatorConfig)

    def may_close_gate(interval: int) -> bool:
        is_metered = config.grid is None or run.is_metered(interval)
        return is_metered and (returns is None or returns.may_close_gate(interval))

    serve(config, wrap, may_close_gate)


def _serve_concentrator(run: RunFolder, name: str) -> None:
    from hushgrid.services.concentrator.concentrator import ConcentratorNode
    from hushgrid.services.concentrator.config import ConcentratorConfig
    from hushgrid.services.concentrator.service import serve

    await_release(run, name)
    plan = run.read_plan()
    number, returns = plan.coordinators + parse_peer(name).number, _returns(plan)

    def build(world: World, membership: Membership) -> Node:
        def faulty(seen: World) -> Node:
            return FaultyCoordinator(
                seen, plan.faults, number, partial(ConcentratorNode, membership=membership)
            )

        node = _recorded(run, plan, name, world, faulty)
        return returns.around(node, membership.fleet) if returns else node

    serve(load_config(run.config(name), ConcentratorConfig), build)


def _returns(plan: Plan) -> Returns | None:
    return Returns(plan.faults, plan.field.homes()) if plan.field and plan.period_s is None else None


def _serve_auditor(run: RunFolder, name: str) -> None:
    from hushgrid.services.auditor.config import AuditorConfig
    from hushgrid.services.auditor.service import serve

    await_release(run, name)
    serve(load_config(run.config(name), AuditorConfig))


def _recorded(run: RunFolder, plan: Plan, name: str, world: World, build: Callable[[World], Node]) -> Node:
    if not plan.record_transcripts:
        return build(world)
    return Recorder(parse_peer(name), partial(append_to_log, run.message_logs), world, build)


def _lying(plan: Plan) -> AbstractContextManager[object]:
    from hushgrid_testbed.faults.liars import lying

    return lying(plan.liars, plan.faults.lie_kw)


def await_release(run: RunFolder, name: str) -> None:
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
        "concentrator": _serve_concentrator,
    }
    run = RunFolder(Path(root))
    plan, role = run.read_plan(), parse_peer(name).role
    if plan.field:
        serve["host"] = _serve_emulator
    try:
        with _lying(plan) if plan.liars and role == "host" else nullcontext():
            serve[role](run, name)
    except BadInput as error:
        sys.exit(f"{name}: {error}")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2])
