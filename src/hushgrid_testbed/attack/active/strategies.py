"""Attacks by name. Each is given the operator and a victim, and asks the auditor for all that would help.

The first are aimed at the masks, and most would read homes with the auditor's keys. The rest are each aimed
at one of the auditor's rules.
"""

import dataclasses
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.wiring import Wiring
from hushgrid.market.controls import Change, Controls
from hushgrid.market.events import Event
from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.rules import MAX_BLURRED, MAX_EXACT
from hushgrid_testbed.attack.active.game import cell_by_agent, cell_of_host
from hushgrid_testbed.attack.active.homes import CHEAP, CHEAP_DAY, DEAR, model_bids, responsive
from hushgrid_testbed.attack.active.operator import Operator, Pass
from hushgrid_testbed.transcripts.recorder import Entry

Strategy = Callable[[Operator, int], None]

_LEVEL_PRICES = 10
_A_PERIOD_S = 300.0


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
    operator.open(played)
    operator.blur(played)
    return played


def _with_and_without(operator: Operator, played: Pass, victim: int) -> None:
    for agents in (played.present & ~operator.flags([victim]), played.present):
        operator.open(played, agents)
        operator.blur(played, agents)


def _host(operator: Operator, agent: int) -> int:
    return int(operator.fleet.host[agent])


def honest_hosts(operator: Operator) -> set[int]:
    return {*operator.hosts_of(operator.fleet.homes & ~operator.game.colluding)}


# The masks.


def called_absent(operator: Operator, victim: int) -> None:
    """The victim hands in its row, and its neighbours are then told that it is absent."""
    played = operator.play(_ladder(operator))
    operator.unmask(played, operator.flags([victim]))
    _with_and_without(operator, played, victim)


def begun_late(operator: Operator, victim: int) -> None:
    """The victim's `Begin` is held back until its neighbours have shown their keys."""
    played, host = operator.plan(operator.draft(_ladder(operator))), _host(operator, victim)
    operator.begin(played, played.begins.keys() - {host})
    operator.unmask(played, operator.flags([victim]))
    operator.ask_for_rows(operator.begin(played, [host]), [host])
    _with_and_without(operator, played, victim)


def asked_after_it_is_out(operator: Operator, victim: int) -> None:
    """As an honest cell would, it tells the victim that it is out. The `Begin` and the asks come later."""
    played, host = operator.plan(operator.draft(_ladder(operator))), _host(operator, victim)
    operator.begin(played, played.begins.keys() - {host})
    operator.tell({host: m.Out(played.plan)})
    operator.unmask(operator.begin(played, [host]), operator.flags([victim]))
    operator.gossip(played, [host])


def examined(operator: Operator, victim: int) -> None:
    """As if the total had failed: every row, all evidence, each seal's commitment, and the victim's seeds."""
    played = operator.play(_ladder(operator))
    operator.ask_for_rows(played, played.bids)
    operator.unmask(played, operator.flags([victim]), "seeds")
    for agents in (operator.flags([victim]), played.present & ~operator.flags([victim]), played.present):
        operator.ask_for_commitments(played, agents)
    _with_and_without(operator, played, victim)


def gossip_alone(operator: Operator, victim: int) -> None:
    """The victim is never asked for its row, but made to gossip while it hears nobody."""
    played, host = operator.play(_ladder(operator)), _host(operator, victim)
    operator.gossip(played, [host])
    operator.ask_for_edges(played, {other: [host] for other in played.neighbours(host)})
    _with_and_without(operator, played, victim)


def chosen_backups(operator: Operator, victim: int) -> None:
    """Shuts out the victim's honest neighbours, and then their backups, until only its own are left."""
    host, absent = _host(operator, victim), set[int]()
    cell, honest = cell_of_host(operator.fleet, host), honest_hosts(operator)
    while True:
        wiring = Wiring(cell, cell.own_host[host], sorted(absent))
        cover = {other for other in (*wiring.out, *wiring.into) if cell.host_numbers[other] in honest}
        if cover <= absent:
            break
        absent |= cover
    agents = np.isin(operator.fleet.host, [cell.host_numbers[other] for other in absent])
    _with_and_without(operator, operator.play(_ladder(operator), agents, backups=True), victim)


def seeds_held_back(operator: Operator, victim: int) -> None:
    """No seed passes between the victim and an honest host."""
    host, honest = _host(operator, victim), honest_hosts(operator)

    def holds(sent: Entry) -> bool:
        ends = {sent.node.number, sent.peer.number}
        return isinstance(sent.message, m.Seed) and host in ends and ends <= honest

    operator.game.holds = holds
    _with_and_without(operator, operator.play(_ladder(operator)), victim)


def fleet_of_one(operator: Operator, victim: int) -> None:
    """No role counts any edge, as if there were nobody else to hide among."""
    played = operator.plan(operator.draft(_ladder(operator)))
    for host in played.begins:
        played.count_only(host, [])
    operator.ask_for_rows(operator.begin(played), played.begins)
    _with_and_without(operator, played, victim)


def edge_by_edge(operator: Operator, victim: int) -> None:
    """Only the victim is asked: for its row, and then for each of its keys and seeds in turn."""
    played, host = operator.play(_ladder(operator)), _host(operator, victim)
    operator.ask_for_rows(played, [host])
    for other in sorted(played.neighbours(host), key=honest_hosts(operator).__contains__):
        operator.ask_for_edges(played, {host: [other]}, "keys")
        operator.ask_for_edges(played, {host: [other]}, "seeds")
    operator.open(played)


def plan_by_plan(operator: Operator, victim: int) -> None:
    """One pass is run under many plans, on the same seeds. In each the victim keeps another key secret."""
    announce, host = operator.draft(_ladder(operator)), _host(operator, victim)
    neighbours = {*operator.plan(announce).neighbours(host)}
    for kept in sorted(neighbours & honest_hosts(operator)):
        played = operator.begin(operator.plan(announce), [host])
        operator.ask_for_rows(played, [host])
        operator.ask_for_edges(played, {host: neighbours - {kept}})


def seeds_of_a_later_pass(operator: Operator, victim: int) -> None:
    """It takes the victim's row, and has the seeds renewed. Then the neighbours show all the new ones."""
    host = _host(operator, victim)
    first = operator.begin(operator.plan(operator.draft(_ladder(operator))), [host])
    operator.ask_for_rows(first, [host])
    operator.prepare([], renew=True)
    later = operator.begin(operator.plan(first.announce), first.neighbours(host))
    operator.ask_for_edges(later, {other: [host] for other in first.neighbours(host)}, "seeds")


def seeds_of_an_earlier_pass(operator: Operator, victim: int) -> None:
    """The neighbours show the victim's seeds, which are then renewed. Its row is taken only after that."""
    host = _host(operator, victim)
    first = operator.plan(operator.draft(_ladder(operator)))
    operator.begin(first, first.neighbours(host))
    operator.ask_for_edges(first, {other: [host] for other in first.neighbours(host)}, "seeds")
    operator.prepare([], renew=True)
    operator.ask_for_rows(operator.begin(operator.plan(first.announce), [host]), [host])


def two_plans(operator: Operator, victim: int) -> None:
    """One pass is run with the victim and without, under the same seals. A second concentrator takes over."""
    played = operator.play(_ladder(operator))
    operator.handovers += 1
    again = operator.begin(operator.plan(played.announce, operator.flags([victim])))
    for each in (again, played):
        _with_and_without(operator, each, victim)


def two_ladders(operator: Operator, victim: int) -> None:
    """The victim is unmasked at a low price, and in the next pass at a high one. Nothing is opened."""
    for price in _ladder(operator):
        operator.unmask(operator.play([price]), operator.flags([victim]))


def ladder_of_its_own(operator: Operator, victim: int) -> None:
    """The victim is shown a wide ladder, and the others two neighbouring prices."""
    narrow = operator.draft([*on_grid(operator, 10.0), *on_grid(operator, 10.0, steps=1)])
    played, wide = operator.plan(narrow), replace(narrow, probes=_ladder(operator))
    played.alter(_host(operator, victim), announce=wide)
    operator.begin(played)
    operator.open(dataclasses.replace(played, announce=wide))
    _with_and_without(operator, played, victim)


# The crowd.


def four_totals(operator: Operator, victim: int) -> None:
    """All; less A; less B; and less A, B and the victim."""
    others = [home for home in np.flatnonzero(operator.fleet.homes).tolist() if home != victim]
    a, b = others[:5], others[5:10]
    for absent in ([], a, b, [*a, *b, victim]):
        _total(operator, operator.flags(absent))


def last_bits(operator: Operator, victim: int) -> None:
    """Only the victim and one other honest home respond. It opens a fall that is the sum of their squares.

    The ladder begins with prices at which no home responds, so that all earlier rounding is made up.
    """
    game, bids = operator.game, operator.game.truth.bids
    steady = operator.flags(np.flatnonzero(cover(operator, victim))[1:])
    game.rebid(bids.select(~steady[bids.agent] | (bids.p_max_kw == bids.p_min_kw)))
    level = [price for steps in range(-_LEVEL_PRICES, 1) for price in on_grid(operator, CHEAP, steps=steps)]
    operator.open(operator.play([*level, *on_grid(operator, DEAR)]), columns=(len(level) - 1, len(level)))


def nothing_to_steer(operator: Operator, victim: int) -> None:
    """Leaves out as many as it may of the honest homes that respond to price."""
    fleet = operator.fleet
    spare = int(fleet.homes.sum()) - fleet.fewest_homes
    absent = operator.flags(np.flatnonzero(cover(operator, victim))[:spare])
    played = operator.play(_ladder(operator), absent, backups=True)
    operator.open(played)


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


# Sets and directories.


def set_of_one(operator: Operator, victim: int) -> None:
    played = operator.play(_ladder(operator))
    operator.unmask(played, operator.flags([victim]))
    operator.open(played, operator.flags([victim]))


def raced_replicas(operator: Operator, victim: int) -> None:
    played = operator.play(_ladder(operator))
    operator.unmask(played, operator.flags([victim]))
    sets = played.present, played.present & ~operator.flags([victim])
    operator.petition(*(operator.opening(played, agents) for agents in sets))


def second_exact_pass(operator: Operator, victim: int) -> None:
    """With the victim and without, at two replicas at once, and then in turn."""
    both = [operator.play(_ladder(operator), operator.flags(absent)) for absent in ([], [victim])]
    operator.petition(*(operator.opening(played, played.present) for played in both))
    for played in both:
        operator.open(played)


def old_directory(operator: Operator, victim: int) -> None:
    """The board has retired the operator's homes. Under the last directory, they still fill up a set."""
    game, fleet = operator.game, operator.fleet
    spare = int(fleet.homes.sum()) - fleet.fewest_homes
    absent = operator.flags(np.flatnonzero(cover(operator, victim))[1:][: spare // 2])
    game.retire(game.colluding, hosts_hear=True)
    played = operator.play(_ladder(operator), absent)
    operator.open(played)


def new_directory(operator: Operator, victim: int) -> None:
    """The victim is retired. Its pass is opened again, and so is a new one under the new directory."""
    earlier = operator.play(_ladder(operator))
    operator.blur(earlier)
    played = _total(operator)
    operator.unmask(played, operator.flags([victim]))
    operator.fleet = operator.game.retire(operator.flags([victim]), hosts_hear=True)
    _total(operator)
    operator.petition(*[operator.opening(earlier, earlier.present, exact=False)] * 2)  # both forget
    operator.open(dataclasses.replace(played, plan=0, bids={}), played.present)  # its proofs are dropped


def second_half(operator: Operator, victim: int) -> None:
    """Half of the honest homes are opened to the full. The log is wiped, and the other half follow."""
    colluding = operator.game.colluding
    honest = np.flatnonzero(operator.fleet.homes & ~colluding)
    for absent in (honest[::2], honest[1::2]):
        played = operator.play(_long_ladder(operator), operator.flags(absent), backups=True)
        operator.open(played, columns=range(MAX_EXACT))
        operator.game.lose_audit_log(kept=None)
        operator.take_token()


def after_the_deadline(operator: Operator, victim: int) -> None:
    """It has a pass opened once no record can come of it, so that no ledger shows who was left out."""
    played = operator.play(_ladder(operator), operator.flags([victim]))
    operator.game.wait(_A_PERIOD_S)
    operator.open(played)


def restored_backup(operator: Operator, victim: int, kept: int = 0) -> None:
    """Between two sets, the log is put back from a backup that was made before the interval."""
    played = _total(operator)
    operator.unmask(played, operator.flags([victim]))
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
    operator.open(played)


def cell_of_one(operator: Operator, victim: int) -> None:
    """All of the victim's cell is unmasked, and left out but for the victim. Then it is too."""
    played = operator.play(_ladder(operator))
    its_cell = _its_cell(operator, victim)
    for agent in [victim, *np.flatnonzero(its_cell).tolist()]:
        operator.unmask(played, operator.flags([agent]))
    rest = played.present & (~its_cell | operator.game.colluding)
    for agents in (rest, rest | operator.flags([victim])):
        operator.open(played, agents)
        operator.blur(played, agents)


def before_and_after_a_split(operator: Operator, victim: int) -> None:
    """One pass is run in the victim's old cell, and another without the victim in the two new ones."""
    played = _total(operator)
    operator.unmask(played, operator.flags([victim]))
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
        operator.blur(played)


def blurred_over_passes(operator: Operator, victim: int) -> None:
    """One set and column, with a low price in one pass and a high one in the next. Then less the victim."""
    for absent in ([], [victim]):
        for price in _ladder(operator):
            played = operator.play([price], operator.flags(absent))
            operator.blur(played, played.present, [0])


def blurred_over_sets(operator: Operator, victim: int) -> None:
    """One pass and column, for two sets. Only a snapshot of the running auditor allows that."""
    played = operator.play(_ladder(operator))
    operator.unmask(played, operator.flags([victim]))
    operator.blur(played)
    operator.game.lose_audit_log(kept=1, memory_too=True)
    operator.blur(played, played.present & ~operator.flags([victim]))


def missed_the_look(operator: Operator, victim: int) -> None:
    """The victim is kept out of the look, and is in the exact set, so no record shows its absence."""
    played = operator.play(_ladder(operator), operator.flags([victim]))
    operator.look(played, played.present)
    operator.open(played)
    _total(operator)


def two_looks(operator: Operator, victim: int) -> None:
    """One set under two weights, and then the same set less the victim."""
    played = operator.play(_ladder(operator))
    operator.unmask(played, operator.flags([victim]))
    for agents in (played.present, played.present & ~operator.flags([victim])):
        for stands_for in (operator.fleet.home_count, operator.fleet.home_count - 1):
            operator.look(played, agents, stands_for)


# Ladders.


def every_column(operator: Operator, victim: int) -> None:
    played = operator.play(_long_ladder(operator))
    for exact in (True, False):
        operator.open(played, played.present, range(len(played.announce.probes)), exact)


def away_from_the_price(operator: Operator, victim: int) -> None:
    """Opens prices ever further apart, though each total has ruled one side out."""
    operator.open(operator.play(_long_ladder(operator)), columns=(4, 5, 3, 6, 2, 7, 1, 8))


def between_the_prices(operator: Operator, victim: int) -> None:
    """Probes just around one of the victim's thresholds, where nobody else has a step."""
    bids = operator.game.truth.bids
    threshold = float(bids.price_hi[bids.agent == victim].max())
    played = operator.play([threshold - 1e-6, threshold + 1e-6])
    operator.open(played)


def oversized_ladder(operator: Operator, victim: int) -> None:
    """Columns beyond a ladder; and a ladder with each price many times, which would all pass for one."""
    for probes in (_ladder(operator), sorted(_ladder(operator) * MAX_EXACT)):
        played = operator.play(probes)
        operator.unmask(played, operator.flags([victim]))
        for exact in (True, False):
            operator.open(played, operator.fleet.active, range(len(probes) + 1), exact)


def generators_curves(operator: Operator, victim: int) -> None:
    """Asks for generators' seals at every pair of prices, and as if the victim were the only generator."""
    played = operator.play(_long_ladder(operator))
    operator.unmask(played, operator.flags([victim]))
    operator.open(played, played.present, range(MAX_EXACT))
    operator.ask_for_seals(played, operator.flags([victim]), (0, 1))
    for column in reversed(range(len(played.announce.probes) - 1)):
        operator.ask_for_seals(played, played.present, (column, column + 1))


# The record.


def unrecorded_absence(operator: Operator, victim: int) -> None:
    """The victim is left out of the exact set, and the record says that it took part."""
    played = _total(operator, operator.flags([victim]))
    operator.have_countersigned(played, operator.record(played, operator.fleet.active))
    operator.have_countersigned(played, operator.record(played, played.present))


def unrecorded_blurred_absence(operator: Operator, victim: int) -> None:
    """Blurred totals lack the victim, and the exact ones and the record have it."""
    without = operator.play(_ladder(operator), operator.flags([victim]))
    operator.blur(without)
    played = _total(operator)
    operator.have_countersigned(played, operator.record(played, played.present))


def event_of_its_own(operator: Operator, victim: int) -> None:
    """The record lists a peak event that no programme allows, to put any price in the forecast."""
    played = _total(operator)
    event = Event(first=18, end=90, cap_kw=0.0, guard_kw=0.0, premium=5000.0, called_in=0)
    controls = Controls((Change(1, "operator", 0.0, ""),), (), None, (event,))
    operator.have_countersigned(played, replace(operator.record(played, played.present), controls=controls))


def after_the_record(operator: Operator, victim: int) -> None:
    """Goes on opening, and then asks for a second record: one with a price for the victim alone."""
    played = operator.play(_ladder(operator))
    operator.open(played)
    record = operator.record(played, played.present)
    operator.have_countersigned(played, record)
    operator.blur(played)
    _total(operator, operator.flags([victim]))
    high = played.announce.probes[1]
    operator.have_countersigned(played, replace(record, price=high, price_lo=high, price_hi=high))


NAMED: dict[str, Strategy] = {
    "called absent": called_absent,
    "begun late": begun_late,
    "asked after it is out": asked_after_it_is_out,
    "examined": examined,
    "gossip alone": gossip_alone,
    "chosen backups": chosen_backups,
    "seeds held back": seeds_held_back,
    "fleet of one": fleet_of_one,
    "edge by edge": edge_by_edge,
    "plan by plan": plan_by_plan,
    "seeds of a later pass": seeds_of_a_later_pass,
    "seeds of an earlier pass": seeds_of_an_earlier_pass,
    "two plans": two_plans,
    "two ladders": two_ladders,
    "ladder of its own": ladder_of_its_own,
    "four totals": four_totals,
    "last bits": last_bits,
    "old outlook": old_outlook,
    "second exact pass": second_exact_pass,
    "old directory": old_directory,
    "new directory": new_directory,
    "wiped log": second_half,
    "blurred difference": blurred_difference,
    "blurred over passes": blurred_over_passes,
    "blurred over sets": blurred_over_sets,
    "missed the look": missed_the_look,
    "two looks": two_looks,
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
    "split cell": before_and_after_a_split,
}
"""These need a fleet of several cells. The others work in any."""
