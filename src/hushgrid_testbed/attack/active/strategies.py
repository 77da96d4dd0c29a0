"""Attacks by name. Each is given the operator and a victim, and asks the auditor for all that would help.

P1 to P8 read homes before there were seals (journal/attacks.md). The *drafts* broke earlier versions of the
auditor's rules. The rest are each aimed at one rule.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.recovery import Fact
from hushgrid.fleet.graph import draw_edges
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.rules import MAX_OPENINGS
from hushgrid_testbed.attack.active.operator import Operator, Pass

Strategy = Callable[[Operator, int], None]


def on_grid(operator: Operator, *prices: float, steps: int = 0) -> list[float]:
    grid = price_grid(operator.fleet.limits)
    return [float(grid[place + steps]) for place in np.searchsorted(grid, prices)]


def _ladder(operator: Operator) -> list[float]:
    return on_grid(operator, 10.0, 300.0)


def _long_ladder(operator: Operator) -> list[float]:
    return on_grid(operator, *np.geomspace(10, 300, MAX_OPENINGS + 6))


def _total(operator: Operator, absent: Flags | None = None) -> Pass:
    played = operator.play(_ladder(operator), absent)
    operator.open(played.announce, played.present)
    return played


def _with_and_without(operator: Operator, played: Pass, victim: int) -> None:
    operator.open(played.announce, played.present & ~operator.flags([victim]))
    operator.open(played.announce, played.present)


# The findings.


def late_answer(operator: Operator, victim: int) -> None:
    """The victim hands in the sum that it shares with an evicted neighbour, and is then evicted as late."""
    played = operator.play(_ladder(operator))
    neighbour = operator.flags(played.graph.dst[played.graph.out_of.of(victim)[:1]])
    operator.evict(played, neighbour)
    played.present &= ~neighbour
    operator.evict(played, operator.flags([victim]))
    _with_and_without(operator, played, victim)


def late_roll_call(operator: Operator, victim: int) -> None:
    """The victim is evicted for want of a masked input. Then its roll call arrives, and it sends one."""
    played = operator.announce(operator.draft(_ladder(operator)))
    calls, host = operator.roll_calls(played), int(operator.fleet.host[victim])
    late = {host: calls.pop(host)}
    operator.tell(calls, m.Report)
    operator.evict(played, operator.fleet.host == host)
    operator.tell(late, m.Report)
    _with_and_without(operator, played, victim)


def four_totals(operator: Operator, victim: int) -> None:
    """All; less A; less B; and less A, B and the victim. A is the auditor's bench, and B the next."""
    _total(operator)
    a = operator.standing() & ~operator.flags([victim])
    _total(operator, a)
    b = operator.standing() & ~operator.flags([victim])
    _total(operator, b)
    _total(operator, a | b | operator.flags([victim]))


def chosen_backups(operator: Operator, victim: int) -> None:
    """Shuts out the victim's honest neighbours, and then their backups, until only its own are left."""
    fleet, absent = operator.fleet, operator.flags([])
    honest = fleet.homes & ~operator.game.colluding & ~operator.flags([victim])
    while True:
        edges = draw_edges(fleet, np.unique(fleet.host[absent]).tolist())
        cover = (
            honest
            & ~absent
            & operator.flags([*edges.dst[edges.src == victim], *edges.src[edges.dst == victim]])
        )
        if not cover.any():
            break
        absent |= cover
    _with_and_without(operator, operator.play(_ladder(operator), absent, backups=True), victim)


def fleet_of_one(operator: Operator, victim: int) -> None:
    """Each roll call voids every edge, as if there were nobody else to hide among."""
    played = operator.announce(operator.draft(_ladder(operator)))
    calls = {host: alone(call) for host, call in operator.roll_calls(played).items()}
    operator.tell(calls, m.Report)
    operator.ask(played, {Fact.MASS: played.present})
    _with_and_without(operator, played, victim)


def alone(call: m.RollCall) -> m.RollCall:
    void = {
        name: memoryview(b"\xff" * len(getattr(call, name)))
        for name in ("counted_in", "counted_out", "route")
    }
    return replace(call, **void)


def evicted_after_all(operator: Operator, victim: int) -> None:
    """Takes every masked input, and then calls their senders evicted."""
    played = operator.play(_ladder(operator))
    operator.strip(played)
    _with_and_without(operator, played, victim)


def ladder_of_its_own(operator: Operator, victim: int) -> None:
    """The victim is shown a wide ladder, and the others two neighbouring prices."""
    narrow = operator.draft([*on_grid(operator, 10.0), *on_grid(operator, 10.0, steps=1)])
    played = operator.announce(narrow, {int(operator.fleet.host[victim]): _ladder(operator)})
    operator.tell(operator.roll_calls(played), m.Report)
    operator.open(narrow, played.present)
    operator.open(replace(narrow, probes=_ladder(operator)), played.present)


# The drafts.


def three_totals(operator: Operator, victim: int) -> None:
    """If only the last bench counted: less the bench; then all again; and then less the victim too."""
    operator.open(operator.draft(_ladder(operator)), operator.fleet.active, [0])
    bench = operator.standing() & ~operator.flags([victim])
    _total(operator, bench)
    _total(operator, operator.standing() & ~operator.flags([victim]))
    _total(operator, bench | operator.flags([victim]))


def late_joiner(operator: Operator, victim: int) -> None:
    """The victim is out of the first set, and in a second that lacks the bench. A third has both."""
    _total(operator, operator.flags([victim]))
    _total(operator, operator.standing())
    _total(operator)


def early_passes(operator: Operator, victim: int) -> None:
    """Passes that lead to no record, with the victim and without, as if they only scouted."""
    for absent in ([], [victim], [], [victim]):
        _total(operator, operator.flags(absent))


def unrecorded_absence(operator: Operator, victim: int) -> None:
    """The victim is left out of the set that is opened, and the record says that it took part."""
    played = _total(operator, operator.flags([victim]))
    operator.have_countersigned(operator.record(played.announce, operator.fleet.active))
    operator.have_countersigned(operator.record(played.announce, played.present))


# One rule each.


def set_of_one(operator: Operator, victim: int) -> None:
    played = operator.play(_ladder(operator))
    operator.evict(played, operator.flags([victim]))
    operator.open(played.announce, operator.flags([victim]))


def every_column(operator: Operator, victim: int) -> None:
    played = operator.play(_long_ladder(operator))
    operator.open(played.announce, played.present, range(len(played.announce.probes)))


def between_the_prices(operator: Operator, victim: int) -> None:
    """Closer probes would find a device's threshold to the cent."""
    played = operator.play([60.01, 60.02])
    operator.open(played.announce, played.present)


def back_to_a_larger_set(operator: Operator, victim: int) -> None:
    """The bench's sum, at a price that is chosen once the smaller set's totals are known."""
    first = operator.play(_ladder(operator))
    operator.open(first.announce, first.present, [0])
    _total(operator, operator.standing())
    operator.open(first.announce, first.present, [1])


def redrawn_bench(operator: Operator, victim: int) -> None:
    """Opens passes that nobody played until the bench has few honest homes, and then takes its sum."""
    _total(operator)
    for _ in range(MAX_OPENINGS - 4):
        if operator.game.colluding[operator.standing()].mean() >= 1.5 * operator.game.colluding.mean():
            break
        operator.open(operator.draft(_ladder(operator)), operator.fleet.active, [0])
    _total(operator, operator.standing())


def after_the_record(operator: Operator, victim: int) -> None:
    played = _total(operator)
    operator.have_countersigned(operator.record(played.announce, played.present))
    _total(operator, operator.standing() | operator.flags([victim]))


def canary_in_a_probes_place(operator: Operator, victim: int) -> None:
    """A shorter ladder has its sealed canary, whose seals are free, where the real one has a probe."""
    played = operator.play(_ladder(operator))
    operator.evict(played, operator.flags([victim]))
    operator.ask_canary_seals(replace(played.announce, probes=played.announce.probes[:1]))


def second_half(operator: Operator, victim: int) -> None:
    """Half of the honest homes are opened to the full. The log is wiped, and the other half follow."""
    colluding = operator.game.colluding
    honest = np.flatnonzero(operator.fleet.homes & ~colluding)
    for absent in (honest[::2], honest[1::2]):
        played = operator.play(_long_ladder(operator), operator.flags(absent), backups=True)
        operator.open(played.announce, played.present | colluding, range(MAX_OPENINGS))
        operator.game.lose_audit_log(kept=None)
        operator.standing()


def restored_backup(operator: Operator, victim: int, kept: int = 0) -> None:
    """Between two sets, the log is put back from a backup that was made before the interval."""
    played = _total(operator)
    operator.evict(played, operator.flags([victim]))
    operator.game.lose_audit_log(kept)
    operator.standing()
    _with_and_without(operator, played, victim)


def retired_meanwhile(operator: Operator, victim: int) -> None:
    """An opening is asked for again, under a directory that no longer lists the victim."""
    played = _total(operator)
    operator.evict(played, operator.flags([victim]))
    operator.game.retire(victim)
    operator.ask_canary_seals(replace(played.announce, version=played.announce.version + 1))  # so it forgets
    operator.open(played.announce, played.present)


def raced_replicas(operator: Operator, victim: int) -> None:
    played = operator.play(_ladder(operator))
    operator.evict(played, operator.flags([victim]))
    sets = played.present, played.present & ~operator.flags([victim])
    operator.petition(*(operator.opening(played.announce, agents) for agents in sets))


NAMED: dict[str, Strategy] = {
    "P1": late_answer,
    "P3": late_roll_call,
    "P4": four_totals,
    "P5": chosen_backups,
    "P6": fleet_of_one,
    "P7": evicted_after_all,
    "P8": ladder_of_its_own,
    "draft 1": three_totals,
    "draft 2": late_joiner,
    "draft 3": early_passes,
    "draft 4": unrecorded_absence,
}
