"""What the enrolment service reads from the register for the servers, and when it hands that over."""

from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from hushgrid.authority.deployment import opened
from hushgrid.fleet.directory.index import unchecked_index
from hushgrid.fleet.names import peer_name
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.timeouts import PREPARE_AHEAD_S

_QUIET_FROM = 0.8  # of a period, by when a clearing is over even if its deadline is later
_QUIET_UNTIL = 0.9  # or until hosts prepare for the next gate, if that is later
_HAND_OVER_EVERY_S = 5.0  # with no period


class Layout(NamedTuple):
    timetable: Timetable
    coordinators: list[str]
    """The names of those that are not revoked."""
    newly_revoked: list[str]
    """Those of the others, until the index in force revokes them. They get the index, and no part."""
    brokers: tuple[tuple[str, ...], ...]
    waiting_pairs: tuple[int, ...]
    last_command: bytes | None
    """It changes with each command that is saved, and with no join."""
    in_force: bytes | None
    """The newest signed index that was handed over, and that no auditor in reach lacked."""


def read_layout(folder: Path) -> Layout:
    with opened(folder) as deployment:
        servers = deployment.register.servers
        in_force = deployment.register.store.fact("in_force")
        told = unchecked_index(in_force).revoked_coordinators if in_force else []
        coordinators, revoked = servers.nodes("coordinator"), deployment.register.revoked_servers()
        return Layout(
            deployment.settings.timetable,
            [peer_name(peer) for peer in coordinators if peer not in revoked],
            [peer_name(peer) for peer in coordinators if peer in revoked and peer.number not in told],
            servers.index.brokers,
            servers.notes.waiting_pairs,
            deployment.register.store.fact("last_command"),
            in_force,
        )


def next_index(folder: Path, reached: Collection[str]) -> bytes | None:
    """Returns the signed index for the coordinators, or None while the board holds a change back.

    A waiting pair gets its cells if the service has `reached` all its brokers. The auditor is offered the
    index too, as after any command, so that the operator can't keep it back.
    """
    with opened(folder) as deployment:
        register, store = deployment.register, deployment.register.store
        deployment.note_service()  # the register may have been restored under it
        pairs = register.servers.index.brokers
        ready = [pair for pair in register.servers.notes.waiting_pairs if set(pairs[pair]) <= set(reached)]
        if ready and deployment.check_against_nodes():
            for pair in ready:
                register.place_pair(pair, pairs[pair], is_waiting=False)
            register.save(deployment.authority_folder)
        in_use, last = deployment.tell_auditor().values(), store.fact("handed_over")
        if last != store.fact("in_force") and all(each >= unchecked_index(last).version for each in in_use):
            store.note("in_force", last)
            store.commit(deployment.authority_folder)
        if deployment.held_back:
            return None
        if store.fact("handed_over") != register.signed_index:
            store.note("handed_over", register.signed_index)
            register.save(deployment.authority_folder)
            deployment.folders.write_whole_directory(folder)
        return register.signed_index


def until_quiet_s(timetable: Timetable, wall_s: float) -> float:
    """Returns how long it is until the next time at which a clearing is sure to be over."""
    if timetable.period_s is None:
        return _HAND_OVER_EVERY_S
    first_at = timetable.first_gate_at + min(timetable.deadline_s, _QUIET_FROM * timetable.period_s)
    return (first_at - wall_s) % timetable.period_s


def is_quiet(timetable: Timetable, wall_s: float) -> bool:
    """Returns whether that time has passed in this interval, and the next gate is not upon us."""
    if timetable.period_s is None:
        return True
    until_gate_s = (timetable.first_gate_at - wall_s) % timetable.period_s
    ahead_s = min(PREPARE_AHEAD_S, (1 - _QUIET_UNTIL) * timetable.period_s)
    return ahead_s < until_gate_s < until_quiet_s(timetable, wall_s)
