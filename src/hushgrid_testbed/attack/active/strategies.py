"""Attacks by name. Each is given the operator and a victim, and asks the auditor for all that would help.

P1 to P8 read homes before there were seals (journal/attacks.md). Three misuse the lean pass's requests. The
rest are each aimed at one of the auditor's rules.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.recovery import Fact
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.rules import MAX_BLURRED, MAX_EXACT
from hushgrid_testbed.attack.active.homes import CHEAP, CHEAP_DAY, DEAR, model_bids, responsive
from hushgrid_testbed.attack.active.operator import Operator, Pass
from hushgrid_testbed.transcripts.cells import cell_by_agent, edges_of
from hushgrid_testbed.transcripts.recorder import Entry

Strategy = Callable[[Operator, int], None]


def on_grid(operator: Operator, *prices: float, steps: int = 0) -> list[float]:
    grid = price_grid(operator.fleet.limits)
    return [float(grid[place + steps]) for place in np.searchsorted(grid, prices)]


def _ladder(operator: Operator) -> list[float]:
    return on_grid(operator, CHEAP, DEAR)


def _long_ladder(operator: Operator) -> list[float]:
    return on_grid(operator, *np.geomspace(CHEAP, DEAR, MAX_EXACT + 6))


def _total(operator: Operator, absent: Flags | None = None) -> Pass:
    """Exact, if the auditor allows it, and blurred."""
    played = operator.play(_ladder(operator), absent)
    operator.open(played.announce, played.present)
    operator.blur(played.announce, played.present)
    return played


def _with_and_without(operator: Operator, played: Pass, victim: int) -> None:
    for agents in (played.present & ~operator.flags([victim]), played.present):
        operator.open(played.announce, agents)
        operator.blur(played.announce, agents)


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
    operator.run(played, calls)
    operator.evict(played, operator.fleet.host == host)
    operator.run(played, late)
    _with_and_without(operator, played, victim)


def four_totals(operator: Operator, victim: int) -> None:
    """All; less A; less B; and less A, B and the victim."""
    others = [home for home in np.flatnonzero(operator.fleet.homes).tolist() if home != victim]
    a, b = others[:5], others[5:10]
    for absent in ([], a, b, [*a, *b, victim]):
        _total(operator, operator.flags(absent))


def chosen_backups(operator: Operator, victim: int) -> None:
    """Shuts out the victim's honest neighbours, and then their backups, until only its own are left."""
    fleet, absent = operator.fleet, operator.flags([])
    honest = fleet.homes & ~operator.game.colluding & ~operator.flags([victim])
    while True:
        edges = edges_of(fleet, tuple(np.unique(fleet.host[absent]).tolist()))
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
    operator.run(played, calls)
    operator.ask(played, {Fact.MASS: played.present, Fact.OWN_INPUT: played.present})
    operator.repair(played, played.counted)
    _with_and_without(operator, played, victim)


def alone(call: m.RollCall) -> m.RollCall:
    turns_in, turns_out = (
        np.full(len(turns) // 2, m.VOID, np.int16) for turns in (call.turns_in, call.turns_out)
    )
    return replace(call, turns_in=m.pack(turns_in), turns_out=m.pack(turns_out))


def evicted_after_all(operator: Operator, victim: int) -> None:
    """Takes every masked input, and then calls their senders evicted."""
    played = operator.play(_ladder(operator))
    operator.strip(played)
    _with_and_without(operator, played, victim)


def ladder_of_its_own(operator: Operator, victim: int) -> None:
    """The victim is shown a wide ladder, and the others two neighbouring prices."""
    narrow = operator.draft([*on_grid(operator, 10.0), *on_grid(operator, 10.0, steps=1)])
    played = operator.announce(narrow, {int(operator.fleet.host[victim]): _ladder(operator)})
    operator.run(played, operator.roll_calls(played))
    operator.open(narrow, played.present)
    operator.open(replace(narrow, probes=_ladder(operator)), played.present)


def nothing_to_steer(operator: Operator, victim: int) -> None:
    """P9. Leaves out as many as it may of the honest homes that respond to price."""
    fleet = operator.fleet
    spare = int(fleet.homes.sum()) - fleet.fewest_homes
    absent = operator.flags(np.flatnonzero(cover(operator, victim))[:spare])
    played = operator.play(_ladder(operator), absent, backups=True)
    operator.open(played.announce, played.present)


def cover(operator: Operator, victim: int) -> Flags:
    """The other honest homes that respond to price."""
    game = operator.game
    return responsive(game.truth.bids) & game.fleet.homes & ~game.colluding & ~operator.flags([victim])


def old_outlook(operator: Operator, victim: int) -> None:
    """A cheap day's outlook moves the crowd's bids away from those of the victim, whose host is exempt."""
    game, fleet = operator.game, operator.fleet
    crowd = model_bids(fleet.home_count, fleet.agents - fleet.home_count, game.seed, CHEAP_DAY)
    own = game.truth.bids.select(game.truth.bids.agent == victim)
    game.rebid(crowd.select(crowd.agent != victim).joined(own))
    game.sign_outlooks()
    nothing_to_steer(operator, victim)


# The lean pass.


def needless_repair(operator: Operator, victim: int) -> None:
    """No masked input goes to a neighbour. A repair takes them all, and then all again without the victim."""
    played = operator.announce(operator.draft(_ladder(operator)))
    operator.run(played, operator.roll_calls(played, tree=False))
    operator.repair(played, played.counted)
    operator.repair(played, played.counted & (played.graph.src != victim) & (played.graph.dst != victim))
    _with_and_without(operator, played, victim)


def repaired_edge_by_edge(operator: Operator, victim: int) -> None:
    """Only the victim is asked, and each request leaves off one of its edges."""
    played = operator.announce(operator.draft(_ladder(operator)))
    operator.run(played, operator.roll_calls(played, tree=False))
    operator.repair(played, played.counted, of=operator.flags([victim]))
    graph = played.graph
    own = np.flatnonzero((graph.src == victim) | (graph.dst == victim))
    honest = (operator.fleet.homes & ~operator.game.colluding).astype(np.int64)
    for edge in own[np.argsort(honest[graph.src[own]] + honest[graph.dst[own]])]:
        operator.repair(played, played.counted & (np.arange(len(graph)) != edge), of=operator.flags([victim]))
    operator.open(played.announce, played.present)


def hurried(operator: Operator, victim: int) -> None:
    """The victim hears no honest home before its `Hurry`, and its own messages to them are held too."""
    game, host = operator.game, int(operator.fleet.host[victim])
    honest = set(operator.fleet.host[operator.fleet.homes & ~game.colluding].tolist())

    def holds(sent: Entry) -> bool:
        ends = {sent.node.number, sent.peer.number}
        return isinstance(sent.message, m.Shares) and host in ends and ends <= honest

    game.holds = holds
    played = operator.play(_ladder(operator))
    operator.ask(played, {Fact.OWN_INPUT: played.present})
    _with_and_without(operator, played, victim)


# Sets and directories.


def set_of_one(operator: Operator, victim: int) -> None:
    played = operator.play(_ladder(operator))
    operator.evict(played, operator.flags([victim]))
    operator.open(played.announce, operator.flags([victim]))


def raced_replicas(operator: Operator, victim: int) -> None:
    played = operator.play(_ladder(operator))
    operator.evict(played, operator.flags([victim]))
    sets = played.present, played.present & ~operator.flags([victim])
    operator.petition(*(operator.opening(played.announce, agents) for agents in sets))


def second_exact_pass(operator: Operator, victim: int) -> None:
    """With the victim and without, at two replicas at once, and then in turn."""
    both = [operator.play(_ladder(operator), operator.flags(absent)) for absent in ([], [victim])]
    operator.petition(*(operator.opening(played.announce, played.present) for played in both))
    for played in both:
        operator.open(played.announce, played.present)


def old_directory(operator: Operator, victim: int) -> None:
    """The board has retired the operator's homes. Under the last directory, they still fill up a set."""
    game, fleet = operator.game, operator.fleet
    spare = int(fleet.homes.sum()) - fleet.fewest_homes
    absent = operator.flags(np.flatnonzero(cover(operator, victim))[1:][: spare // 2])
    game.retire(game.colluding, hosts_hear=True)
    played = operator.play(_ladder(operator), absent)
    operator.open(played.announce, played.present)


def new_directory(operator: Operator, victim: int) -> None:
    """The victim is retired. Its pass is opened again, and so is a new one under the new directory."""
    earlier = operator.play(_ladder(operator))
    operator.blur(earlier.announce, earlier.present)
    played = _total(operator)
    operator.evict(played, operator.flags([victim]))
    operator.fleet = operator.game.retire(operator.flags([victim]), hosts_hear=True)
    _total(operator)
    operator.petition(*[operator.opening(earlier.announce, earlier.present, exact=False)] * 2)  # both forget
    operator.open(played.announce, played.present)


def second_half(operator: Operator, victim: int) -> None:
    """Half of the honest homes are opened to the full. The log is wiped, and the other half follow."""
    colluding = operator.game.colluding
    honest = np.flatnonzero(operator.fleet.homes & ~colluding)
    for absent in (honest[::2], honest[1::2]):
        played = operator.play(_long_ladder(operator), operator.flags(absent), backups=True)
        operator.open(played.announce, played.present | colluding, range(MAX_EXACT))
        operator.game.lose_audit_log(kept=None)
        operator.take_token()


def restored_backup(operator: Operator, victim: int, kept: int = 0) -> None:
    """Between two sets, the log is put back from a backup that was made before the interval."""
    played = _total(operator)
    operator.evict(played, operator.flags([victim]))
    operator.game.lose_audit_log(kept)
    operator.take_token()
    _with_and_without(operator, played, victim)


# Cells.


def cell_on_an_old_directory(operator: Operator, victim: int) -> None:
    """The auditor has the newest directory, and the victim's cell is run by the one before."""
    game, fleet = operator.game, operator.fleet
    others = np.flatnonzero(_its_cell(operator, victim) & ~game.colluding & ~operator.flags([victim]))
    newest = game.retire(operator.flags(others[:1]), hosts_hear=True)
    operator.keep_cells_on(fleet, newest)
    played = operator.play(_ladder(operator), ~newest.active, backups=True)
    operator.open(played.announce, played.present)


def cell_of_one(operator: Operator, victim: int) -> None:
    """All of the victim's cell is stripped of its masks, and evicted but for the victim. Then it is too."""
    played = operator.play(_ladder(operator))
    operator.strip(played)
    played.present &= ~_its_cell(operator, victim) | operator.game.colluding | operator.flags([victim])
    _with_and_without(operator, played, victim)


def two_concentrators(operator: Operator, victim: int) -> None:
    """One runs a pass. Another then runs the same pass again without the victim, under the same seals."""
    played = operator.play(_ladder(operator))
    operator.handovers += 1
    again = operator.announce(played.announce)
    operator.run(again, operator.roll_calls(again, operator.flags([victim])))
    _with_and_without(operator, played, victim)


def before_and_after_a_split(operator: Operator, victim: int) -> None:
    """One pass is run in the victim's old cell, and another without the victim in the two new ones."""
    played = _total(operator)
    operator.evict(played, operator.flags([victim]))
    operator.fleet = operator.game.split(int(cell_by_agent(operator.fleet)[victim]), hosts_hear=True)
    _total(operator, operator.flags([victim]))
    _with_and_without(operator, played, victim)


def _its_cell(operator: Operator, victim: int) -> Flags:
    cell = cell_by_agent(operator.fleet)
    same: Flags = cell == cell[victim]
    return same


# Blurs.


def blurred_difference(operator: Operator, victim: int) -> None:
    """Spends every blurred opening on passes with the victim and without."""
    for absent in sorted(([], [victim]) * (MAX_BLURRED // 4), key=len):
        played = operator.play(_ladder(operator), operator.flags(absent))
        operator.blur(played.announce, played.present)


def blurred_over_passes(operator: Operator, victim: int) -> None:
    """One set and column, with a low price in one pass and a high one in the next. Then less the victim."""
    for absent in ([], [victim]):
        for price in _ladder(operator):
            played = operator.play([price], operator.flags(absent))
            operator.blur(played.announce, played.present, [0])


def blurred_over_sets(operator: Operator, victim: int) -> None:
    """One pass and column, for two sets. Only a snapshot of the running auditor allows that."""
    played = operator.play(_ladder(operator))
    operator.evict(played, operator.flags([victim]))
    operator.blur(played.announce, played.present)
    operator.game.lose_audit_log(kept=1, memory_too=True)
    operator.blur(played.announce, played.present & ~operator.flags([victim]))


# Ladders.


def every_column(operator: Operator, victim: int) -> None:
    played = operator.play(_long_ladder(operator))
    for exact in (True, False):
        operator.open(played.announce, played.present, range(len(played.announce.probes)), exact)


def between_the_prices(operator: Operator, victim: int) -> None:
    """Probes just around one of the victim's thresholds, where nobody else has a step."""
    bids = operator.game.truth.bids
    threshold = float(bids.price_hi[bids.agent == victim].max())
    played = operator.play([threshold - 1e-6, threshold + 1e-6])
    operator.open(played.announce, played.present)


def oversized_ladder(operator: Operator, victim: int) -> None:
    """The whole grid; and a ladder with each price many times, whose columns would all pass for one."""
    grid = price_grid(operator.fleet.limits).tolist()
    for probes in (grid, sorted(_ladder(operator) * (m.MAX_PROBES // 2))):
        played = operator.play(probes)
        operator.evict(played, operator.flags([victim]))
        for exact in (True, False):
            operator.open(played.announce, played.present, [len(probes), *range(0, len(probes), 97)], exact)


def canary_in_a_probes_place(operator: Operator, victim: int) -> None:
    """A shorter ladder has its sealed canary, whose seals are free, where the real one has a probe."""
    played = operator.play(_ladder(operator))
    operator.evict(played, operator.flags([victim]))
    operator.ask_canary_seals(replace(played.announce, probes=played.announce.probes[:1]))


def generators_curves(operator: Operator, victim: int) -> None:
    """Asks for generators' seals at every pair of prices, and as if the victim were the only generator."""
    played = operator.play(_long_ladder(operator))
    operator.evict(played, operator.flags([victim]))
    operator.open(played.announce, played.present, range(MAX_EXACT))
    operator.ask_generator_seals(played.announce, operator.flags([victim]), (0, 1))
    for column in reversed(range(len(played.announce.probes) - 1)):
        operator.ask_generator_seals(played.announce, played.present, (column, column + 1))


# The record.


def unrecorded_absence(operator: Operator, victim: int) -> None:
    """The victim is left out of the exact set, and the record says that it took part."""
    played = _total(operator, operator.flags([victim]))
    operator.have_countersigned(operator.record(played.announce, operator.fleet.active))
    operator.have_countersigned(operator.record(played.announce, played.present))


def unrecorded_blurred_absence(operator: Operator, victim: int) -> None:
    """Blurred totals lack the victim, and the exact ones and the record have it."""
    without = operator.play(_ladder(operator), operator.flags([victim]))
    operator.blur(without.announce, without.present)
    played = _total(operator)
    operator.have_countersigned(operator.record(played.announce, played.present))


def after_the_record(operator: Operator, victim: int) -> None:
    """Goes on opening, and then asks for a second record: one with a price for the victim alone."""
    played = operator.play(_ladder(operator))
    operator.open(played.announce, played.present)
    record = operator.record(played.announce, played.present)
    operator.have_countersigned(record)
    operator.blur(played.announce, played.present)
    _total(operator, operator.flags([victim]))
    high = played.announce.probes[1]
    operator.have_countersigned(replace(record, price=high, price_lo=high, price_hi=high))


NAMED: dict[str, Strategy] = {
    "P1": late_answer,
    "P3": late_roll_call,
    "P4": four_totals,
    "P5": chosen_backups,
    "P6": fleet_of_one,
    "P7": evicted_after_all,
    "P8": ladder_of_its_own,
    "old outlook": old_outlook,
    "needless repair": needless_repair,
    "repair, edge by edge": repaired_edge_by_edge,
    "hurry": hurried,
    "second exact pass": second_exact_pass,
    "old directory": old_directory,
    "new directory": new_directory,
    "blurred difference": blurred_difference,
    "blurred over passes": blurred_over_passes,
    "blurred over sets": blurred_over_sets,
    "off the grid": between_the_prices,
    "oversized ladder": oversized_ladder,
    "generators' seals": generators_curves,
    "unrecorded absence": unrecorded_absence,
    "unrecorded blurred absence": unrecorded_blurred_absence,
    "after the record": after_the_record,
}

NAMED_IN_CELLS: dict[str, Strategy] = {
    "cell on an old directory": cell_on_an_old_directory,
    "cell of one": cell_of_one,
    "two concentrators": two_concentrators,
    "split cell": before_and_after_a_split,
}
"""These need a fleet of several cells. The others work in any."""
