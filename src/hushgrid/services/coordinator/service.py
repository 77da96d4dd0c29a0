"""A coordinator as a real process: its logic, its ledger, its health file and its console."""

import contextlib
import functools
import logging
import time
from collections.abc import Callable

import msgspec

from hushgrid.fleet.directory import Directory
from hushgrid.fleet.fleet import homes_needed
from hushgrid.ledger.location import open_ledger
from hushgrid.ledger.nearby_lead import drawing_the_lead
from hushgrid.ledger.posts import Posts, note_an_upgrade
from hushgrid.ledger.revocations import posting_revocations
from hushgrid.ledger.signer import Signer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.phases import LeaderPhase
from hushgrid.protocol.record import Record
from hushgrid.protocol.world import Node, World
from hushgrid.services.console_process import console_beside
from hushgrid.services.coordinator.checked_store import CheckedStore
from hushgrid.services.coordinator.config import HEALTH_FILE, CoordinatorConfig
from hushgrid.services.coordinator.meter import MqttMeter
from hushgrid.services.coordinator.mirroring import mirroring
from hushgrid.services.coordinator.timekeeper import storing_times
from hushgrid.services.coordinator.units import CoordinatorWithUnits
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.services.saved_copies import SAVE_EVERY_S, SavedCopies
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.transport.runtime import Runtime
from hushgrid.transport.twin import STANDS_BACK

Wrap = Callable[[World, Callable[[World], Node]], Node]

_HEALTH_EVERY_S = 0.25
_HEALTH_EVERY_S_A_HOST = 2e-4  # the file lists every host of cell 0 ...
_HOSTS_LISTED_A_CELL = 10  # ... and about so many of each other
_HEALTH_AT_LEAST_EVERY_S = 5.0  # or the console would take this process for dead


def serve(
    config: CoordinatorConfig,
    wrap: Wrap | None = None,
    may_close_gate: Callable[[int], bool] = lambda _: True,
) -> None:
    """Run until SIGTERM or SIGINT. `wrap(world, build)` may put another node around the coordinator."""
    note_an_upgrade(config)
    with contextlib.ExitStack() as stack:
        runtime = stack.enter_context(Runtime(config))
        make_proof_tables(runtime.membership.fleet.limits)
        ledger = open_ledger(config.ledger, config.number)
        stack.callback(runtime.submit, ledger.close)  # on the thread that uses it, after its last call
        stack.enter_context(
            posting_revocations(config.ledger, config.peer, lambda: runtime.membership.directory)
        )
        signer = Signer.of_node(config, runtime.membership)
        store = CheckedStore(config, ledger, signer)
        stack.enter_context(store.keeping_posts())
        stack.enter_context(mirroring(config, runtime.membership))

        meter = None
        if config.grid and config.grid.mqtt:
            meter = MqttMeter(
                config.grid.mqtt, config.ledger, config.timetable, store.posts, config.grid.terms
            )
            meter.start()
            stack.callback(meter.stop)

        def build(world: World) -> Node:
            node = CoordinatorWithUnits(
                world,
                config.number,
                runtime.membership,
                config.timetable,
                ledger,
                config.tuning,
                may_close_gate,
                config.grid_under(signer.directory().charter),
                functools.partial(_check_head, config.timetable),
                store,
            )
            stack.enter_context(storing_times(config.ledger, signer, node.machine.stopwatch.recent.copy))
            is_wanted = functools.partial(_wants_etcds_lead, node, signer.directory)
            stack.enter_context(
                drawing_the_lead(ledger, config.ledger, config.timetable, runtime.submit, is_wanted)
            )
            fleet = runtime.membership.fleet
            listed = fleet.cell(0).hosts + _HOSTS_LISTED_A_CELL * len(fleet.cells)
            every_s = max(_HEALTH_EVERY_S, _HEALTH_EVERY_S_A_HOST * listed)
            every_s = min(every_s, _HEALTH_AT_LEAST_EVERY_S)
            runtime.every(every_s, lambda: _write_health(config, runtime, node, meter, store.posts))
            runtime.send_beacon_while(lambda: node.machine.leader is not None)
            copies = stack.enter_context(
                contextlib.closing(SavedCopies(node.concentrator.copies, config.data_dir))
            )
            runtime.every(SAVE_EVERY_S, copies.save)
            return node

        node = build(runtime) if wrap is None else wrap(runtime, build)
        if config.http is not None and config.source is not None:
            stack.enter_context(console_beside(runtime, config.source))
        runtime.run(node)


def _wants_etcds_lead(coordinator: CoordinatorWithUnits, directory: Callable[[], Directory]) -> bool:
    leader = coordinator.machine.leader
    return bool(leader and leader.phase.now is LeaderPhase.WAITING and len({*directory().sites.values()}) > 1)


def _check_head(timetable: Timetable, head: Record) -> None:
    """Under another timetable, the next records would be of gates that are long past or far ahead."""
    if not timetable.has_gate(head.interval, head.gate_closed_at):
        raise BadInput(
            f"the gate of the ledger's record {head.interval} closed at {head.gate_closed_at}, but by "
            f"`timetable.first_gate_at` and `timetable.period_s` at {timetable.gate_at(head.interval)}. "
            "Correct those or, if a new chain has begun, move the old ledger to the archive"
        )


@functools.cache
def _warn_of_unused_gossip() -> None:
    logging.getLogger(__name__).warning("gossip needs a fleet of one cell, so the tree is used")


def _sites(directory: Directory) -> dict[str, object]:
    """A cell is at the site of its usual concentrator. One that the leader runs is at none."""
    assert directory.index
    site_of = directory.sites
    places = {site: place for place, site in enumerate(sorted({*site_of.values()}))}
    sites = (site_of.get(f"concentrator-{row.concentrator}", "") for row in directory.index.cells)
    return {"sites": [*places], "cell_sites": [*map(places.get, sites)]}


def _write_health(
    config: CoordinatorConfig,
    runtime: Runtime,
    coordinator: CoordinatorWithUnits,
    meter: MqttMeter | None,
    posts: Posts,
) -> None:
    directory = runtime.membership.directory
    if gossip_unused := config.tuning.consensus == "gossip" and len(directory.fleet.cells) > 1:
        _warn_of_unused_gossip()
    fleet, lowered = directory.fleet, directory.fleet.lowered_share
    clock_error_s = coordinator.clock_error_s()
    if meter:
        by_the_auditor_s = time.time() - (posts.auditors_time() or time.time())
        meter.clock_error_s = by_the_auditor_s if clock_error_s is None else clock_error_s
    health = coordinator.health()
    if runtime.stands_back():
        health = msgspec.structs.replace(health, problem=STANDS_BACK, is_superseded=True)
    counted = fleet.home_count - health.new_homes
    report = {
        "at": time.time(),
        "clock_error_s": clock_error_s,
        "health": health,
        "dropped": dict(runtime.dropped),
        "cut_off": runtime.cut_off(),
        "directory_conflict": runtime.membership.conflict,
        "brokers": runtime.brokers(),
        "pairs": directory.brokers,
        "cell_pairs": directory.cell_pairs,
        **_sites(directory),
        "gossip_unused": gossip_unused,
        "generators": directory.generators,
        "units": coordinator.units,
        "homes_needed": homes_needed(fleet.min_homes, fleet.min_share, counted),
        "min_homes": fleet.min_homes,
        "lowered_share": lowered,
        "homes_needed_while_lowered": lowered
        and fleet.fewest_homes_at(lowered.first_interval, health.new_homes),
        "meter_problem": meter.problem if meter else None,
    }
    with contextlib.suppress(OSError):  # on a full disk, readers see the file grow old
        replace_file(config.data_dir / HEALTH_FILE, msgspec.json.encode(report), durable=False)
