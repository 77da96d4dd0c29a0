"""All that the auditor opens. These rules, `looks` and `commit` are the whole of it; the rest is plumbing.

Each agent's input carries a *seal*, so the operator's totals mean nothing until the auditor *opens* them: it
gives the sum of the seals of one set of agents, on one column. Two exact totals over almost the same homes
would show the difference. These rules keep that from happening.

1. A pass has one set, of enough homes, one ladder on the public grid, and one directory. Sets only shrink.
2. One pass an interval is opened exactly, at 16 prices at most, and no other pass after that. At two of those
   prices, so is each generator. The prices must close in on one, as those of a search do.
3. Passes may be opened *blurred*, 13 times an interval at most. Both kinds together come to 24 at most.
4. A blur follows from the auditor's own secret, the pass, the set and the column. Asking again gains nothing.
5. A fresh record names the exact set, and has the totals of its proved bids. So does an imbalance.
   Nothing is opened after an interval's record.
6. One outlook an hour is signed, an hour before it applies. No pass may name one older than the last three.
   Its forecast has the premium of each peak event, and those must be within the board's programme.
7. Blurs that expose a home, and exact openings that no search needs, are held to the `budgets`.
8. A set has enough homes of each kind, by the `census`. No set follows one that has not.
9. Before any of that, a large fleet may have one look at a tenth of its cells. `looks` has its rules.
10. For a few hours in 30 days, a large fleet's sets need only the `low_share` under rules 1 and 8.

The auditor also opens each interval only between its gate and its deadline, by its own clock.

Each function here gives the entries that must be in the log before the answer is sent, or raises `Refused`.
A request that has been granted before needs none, and is answered as it was then.
"""

import hashlib
import hmac
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.market import reliefs
from hushgrid.market.connection import curve_kw
from hushgrid.market.event_rules import EventRules, Events
from hushgrid.market.events import premiums, splits_after
from hushgrid.market.fixed_search import is_fixed_search
from hushgrid.market.outlook import (
    DayAhead,
    SignedOutlook,
    first_interval_ahead,
    first_interval_of,
    outlook_from,
)
from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import blur_kw
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags, Limits, price_tolerance
from hushgrid.proof import UNITS_PER_KW
from hushgrid.protocol.agent_lists import numbers_in
from hushgrid.protocol.auditor import budgets, census
from hushgrid.protocol.auditor.log import (
    OUTLOOKS_KEPT,
    Begun,
    Entry,
    GeneratorsOpened,
    IntervalLog,
    Newest,
    Opened,
    SetFixed,
    ShareFell,
    set_in,
)
from hushgrid.protocol.messages import Announce, AuditRefusalReason
from hushgrid.protocol.record import Record, unpack_agents

MAX_OPENINGS = 24
MAX_EXACT = 16
MAX_BLURRED = 13
_DRAWS = 3  # one uniform draw would give a home away at its edges
_BYTES_A_DRAW = 16


class Refused(Exception):
    def __init__(self, reason: AuditRefusalReason) -> None:
        super().__init__(reason)
        self.reason = reason


# Every request.


def check_time(interval: int, newest: Newest, fleet: Fleet, timetable: Timetable, now: float) -> None:
    """With no period there is no clock to check, and intervals must only rise."""
    if newest.log and interval < newest.log.interval:
        raise Refused("interval_is_over")
    gate_at = timetable.gate_at(interval)
    if gate_at is None:
        return
    if not gate_at <= now <= gate_at + timetable.deadline_s:
        raise Refused("outside_its_time")
    if gate_at < newest.created_at and not _is_a_safe_first_start(interval, newest, fleet):
        raise Refused("log_lost")  # it can't know what it has allowed already


def _is_a_safe_first_start(interval: int, newest: Newest, fleet: Fleet) -> bool:
    """Returns whether the market has never had a price, and its hosts alone rule out a second set.

    A host takes one token an interval. So if a set needs most homes, only one log's token can gather one.
    """
    has_a_price = newest.end.record is not None and newest.end.record.price is not None
    return not has_a_price and 2 * fleet.fewest_homes_at(interval) > fleet.home_count


def begin(interval: int, newest: Newest, now: float, token: bytes) -> list[Entry]:
    if newest.log and newest.log.interval == interval:
        return []
    if (last := newest.log) is None:
        return [Begun(interval, token, now)]
    carried = last.prices, last.outlooks, last.usual_day, last.counted, budgets.spent_after(last)
    return [Begun(interval, token, now, *carried, last.census)]


def begin_again(log: IntervalLog, now: float, token: bytes) -> list[Entry]:
    """For a log that may be an older copy. Hosts that have used the old token refuse the new one."""
    return [] if log.sets else [replace(log.begun, token=token, at=now)]


def check_token(log: IntervalLog | None, announce: Announce) -> IntervalLog:
    """Seals that were made before a log was lost, or put back from a backup, stay shut."""
    if log is None or log.interval != announce.interval or log.begun.token != announce.token:
        raise Refused("log_lost")
    return log


def check_directory(log: IntervalLog, newest: Fleet, announce: Announce) -> None:
    """Rule 1. A pass is first opened under the newest directory, and then keeps that one.

    Under two directories one set has two sums of seals, which may differ by a single home's.
    """
    if announce.version != newest.version and all(each.digest != announce.digest for each in log.sets):
        raise Refused("other_directory")


def check_outlook(signed: Sequence[SignedOutlook], announce: Announce) -> None:
    """Rule 6. A newer one than the log knows of will do, so a log that is put back stops nothing."""
    if len(signed) == OUTLOOKS_KEPT and first_interval_of(announce.outlook) < signed[0].first_interval:
        raise Refused("old_outlook")


# Opening a column: rules 1 to 4.


def open_column(
    log: IntervalLog,
    fleet: Fleet,
    announce: Announce,
    participants: Flags,
    column: int,
    exact: bool,
    may_fall: bool = False,
    relief: reliefs.Relief | None = None,
) -> list[Entry]:
    """`fleet` is that of the announcement's directory. `may_fall` is rule 10's.

    The homes of that `relief` bid a fixed load in this interval.
    """
    opened = Opened(log.interval, announce.number, announce.probes[column], exact)
    if announce.probes.count(opened.price) > 1:
        raise Refused("malformed")  # its second column would pass for a repeat
    if log.look and log.look.digest == announce.digest:
        raise Refused("second_set")  # rule 9
    if fixed := log.set_of(announce.number):
        check_same_set_and_ladder(fixed, announce, participants)
        if opened in log.openings:
            return []
    check_not_countersigned(log)
    check_on_the_grid(fleet, opened.price)
    check_count(log, fleet.limits, exact)
    check_enough_homes(fleet, log.begun, participants, may_fall, relief)
    check_one_exact_pass(log, announce)
    check_shrinks(log, fleet, announce, participants)
    check_closes_in(log, opened)
    check_budgets(log, fleet.limits, opened)
    return [opened] if fixed else [SetFixed.of(fleet, announce, participants), opened]


def take_census(
    log: IntervalLog, fleet: Fleet, fixed: SetFixed, said: census.Said, secret: bytes, may_fall: bool
) -> list[Entry]:
    """Rules 8 and 10. Returns what to log for a new set, or nothing if it must be logged as refused."""
    if log.has_refused_a_set:
        raise Refused("too_few_of_a_kind")
    if not census.is_taken_in(fleet):
        return [fixed]
    taken = census.Census.after(log.census, said, fleet, secret)
    participants = set_in(fixed.participants, fleet.agents)
    yet_to_run = new_homes(fleet, log.begun.counted) & ~participants
    newcomers = int(np.count_nonzero(yet_to_run))

    def will_do(has_fallen: bool) -> bool:
        share = fleet.min_share_at(log.interval, has_fallen)
        has_the_homes = fixed.homes >= fleet.fewest_homes_at(log.interval, newcomers, has_fallen)
        return has_the_homes and taken.is_covered_by(participants, yet_to_run, log.interval, share)

    kept = replace(fixed, census=taken.to_keep(fixed.homes / max(1, fleet.home_count - newcomers)))
    if will_do(log.has_the_low_share):
        return [kept]
    return [kept, ShareFell(log.interval)] if may_fall and will_do(has_fallen=True) else []


def check_same_set_and_ladder(fixed: SetFixed, announce: Announce, participants: Flags) -> None:
    """Rule 1."""
    if fixed.digest != announce.digest:
        raise Refused("second_ladder")
    if (set_in(fixed.participants, len(participants)) != participants).any():
        raise Refused("second_set")


def check_enough_homes(
    fleet: Fleet, begun: Begun, participants: Flags, may_fall: bool, relief: reliefs.Relief | None = None
) -> None:
    """Rule 1. The signed directory says how many that is. A new home counts from its first set.

    A fixed load hides nobody, so the homes of a relief do not count towards `min_homes`.
    """
    if (participants & ~fleet.active).any():
        raise Refused("not_enrolled")
    yet_to_run = int(np.count_nonzero(new_homes(fleet, begun.counted) & ~participants))
    fewest_homes = fleet.fewest_homes_at(begun.interval, yet_to_run, may_fall)
    if np.count_nonzero(homes := participants & fleet.homes) < fewest_homes:
        raise Refused("too_few_homes")
    if relief and np.count_nonzero(homes & (fleet.substation != relief.substation)) < fleet.min_homes:
        raise Refused("too_few_homes")


def new_homes(fleet: Fleet, counted: bytes) -> Flags:
    """Returns the homes of a fleet, or of one cell, that have been in no set of an earlier interval."""
    if not counted:
        return np.zeros_like(fleet.homes)
    is_new: Flags = fleet.homes & ~_counted_flags(counted).take(fleet.agent_numbers, mode="clip")
    return is_new


@lru_cache(maxsize=1)
def _counted_flags(counted: bytes) -> Flags:
    """Returns them by agent, with one more flag that stands for all later agents."""
    return np.append(np.bincount(unpack_agents(counted)) > 0, False)


def check_shrinks(log: IntervalLog, fleet: Fleet, announce: Announce, participants: Flags) -> None:
    """Rule 1. No home comes back, so the record lists every one that was left out of any total.

    Generators may come and go. A home that the board has only just enrolled was never left out.
    """
    is_earlier = any(each.pass_number == announce.number for each in log.sets[:-1])
    left_out = log.left_out
    if is_earlier or (participants & fleet.homes)[left_out[left_out < fleet.agents]].any():
        raise Refused("set_grew")


def check_on_the_grid(fleet: Fleet, price: float) -> None:
    """Rule 1."""
    if price not in price_grid(fleet.limits):
        raise Refused("off_the_grid")


def check_one_exact_pass(log: IntervalLog, announce: Announce) -> None:
    """Rule 2. Even a blurred total of a later set could lack a home that the record does not list."""
    if log.exact_set and log.exact_set.pass_number != announce.number:
        raise Refused("second_exact_pass")


def openings_left(so_far: Sequence[bool], limits: Limits, exact: bool) -> int:
    """Of that kind. `so_far` says of each opening of the interval whether it was exact.

    Blurred ones always leave enough exact ones to bisect the whole grid: 11, with the usual limits.
    """
    most = MAX_EXACT if exact else min(MAX_BLURRED, MAX_OPENINGS - len(price_grid(limits)).bit_length())
    return max(0, min(most - so_far.count(exact), MAX_OPENINGS - len(so_far)))


def check_count(log: IntervalLog, limits: Limits, exact: bool) -> None:
    """Rules 2 and 3."""
    if openings_left([each.exact for each in log.openings], limits, exact) == 0:
        raise Refused("too_many_openings")


def check_closes_in(log: IntervalLog, opened: Opened) -> None:
    """Rule 2. Each total tells a search which way the price is, so all its later openings lie that way.

    One opening may be out of line, since its answer may have been lost with the leader that asked for it.
    """
    prices = [*log.exact_prices, opened.price]
    less_one = (prices[:at] + prices[at + 1 :] for at in range(len(prices) - 1))
    if opened.exact and not any(map(_closes_in, (prices, *less_one))):
        raise Refused("too_many_openings")


def _closes_in(prices: Sequence[float]) -> bool:
    return all(price in (min(prices[at:]), max(prices[at:])) for at, price in enumerate(prices))


def check_budgets(log: IntervalLog, limits: Limits, opened: Opened) -> None:
    """Rule 7. The leader is told of both in `AuditStanding`, so an honest one is never refused."""
    if not (opened.exact or budgets.may_blur(log.begun)):
        raise Refused("too_many_openings")
    if opened.exact and (start := budgets.fixed_search_from(log.begun)) is not None:
        grid = price_grid(limits)
        first, *cells = np.searchsorted(grid, [start, *log.exact_prices, opened.price]).tolist()
        if not is_fixed_search(cells, first, len(grid), MAX_EXACT):
            raise Refused("too_many_openings")


def open_generators(
    log: IntervalLog, announce: Announce, participants: Flags, columns: tuple[int, int]
) -> list[Entry]:
    """Rule 2. Their setpoints are public, but the rest of their bids are not."""
    opened = GeneratorsOpened(log.interval, announce.probes[columns[0]], announce.probes[columns[1]])
    if log.exact_set is None:
        raise Refused("not_the_exact_pass")
    check_same_set_and_ladder(log.exact_set, announce, participants)
    if opened in log.entries:
        return []
    check_not_countersigned(log)
    if not {opened.price_lo, opened.price_hi} <= set(log.exact_prices):
        raise Refused("prices_not_opened")
    if any(isinstance(entry, GeneratorsOpened) for entry in log.entries):
        raise Refused("too_many_openings")
    return [opened]


def blur(
    secret: bytes, fleet: Fleet, announce: Announce, participants: Flags, column: int, weight: int = 1
) -> int:
    """Rule 4. It is drawn to the last integer unit, or the total's last digits would show through.

    It is for a total in which each home counts `weight` times.
    """
    about = (
        announce.digest + hashlib.sha256(np.packbits(participants).tobytes()).digest() + column.to_bytes(4)
    )
    drawn = hmac.digest(secret, about, "sha512")
    most = weight * int(blur_kw(fleet.home_count) * UNITS_PER_KW)
    draws = (drawn[_BYTES_A_DRAW * each :][:_BYTES_A_DRAW] for each in range(_DRAWS))
    return sum(int.from_bytes(draw) % (2 * most + 1) - most for draw in draws) // _DRAWS


# The record: rules 5 and 6.


def check_not_countersigned(log: IntervalLog) -> None:
    if log.committed is not None:
        raise Refused("countersigned")


def check_record(log: IntervalLog, record: Record) -> None:
    """So the ledger shows who was missing from the exact total, and its prices are ones that were opened."""
    exact = log.exact_set
    if exact is None or record.status != "fresh" or record.pass_id != exact.pass_id:
        raise Refused("not_the_exact_pass")
    if not _names_the_set(record, exact):
        raise Refused("not_the_exact_set")
    ends = [
        price
        for price in (record.price_lo, record.price_hi)
        if price is not None and price in log.exact_prices
    ]
    if len(ends) < 2:
        raise Refused("prices_not_opened")
    hair = price_tolerance(0.0)  # the grid's ends lie just outside the floor and the cap
    if record.price is None or not ends[0] - hair <= record.price <= ends[1] + hair:
        raise Refused("prices_not_opened")  # homes that were left out can't check it


def check_imbalance(log: IntervalLog, record: Record, limits: Limits, price: float, total_kw: float) -> None:
    """Rule 5. The exact set's total at that price, which is an end of the grid, must give the imbalance."""
    end, sign = (-1, 1) if record.reason == "shortage" else (0, -1)
    imbalance_kw = total_kw + float(curve_kw(record.grid, limits)[end])
    is_true = (price, record.imbalance_kw) == (
        price_grid(limits)[end],
        imbalance_kw,
    ) and sign * imbalance_kw > 0
    if not (is_true and log.exact_set and _names_the_set(record, log.exact_set)):
        raise Refused("unconfirmed")


def _names_the_set(record: Record, fixed: SetFixed) -> bool:
    """The set's participants and the agents that it leaves out are together all that its directory enrols."""
    return (
        (record.homes, record.homes_enrolled) == (fixed.homes, fixed.homes_enrolled)
        and np.array_equal(record.left_out, fixed.agents_left_out)
        and record.lists is not None
        and np.array_equal(numbers_in(record.lists.participants), unpack_agents(fixed.participants))
    )


def next_outlook(log: IntervalLog, day_ahead: DayAhead, events: Events = ()) -> SignedOutlook | None:
    """Rule 6. Any record will do once the last one applies, or the operator could keep that one for ever."""
    if log.outlooks and log.interval < log.outlooks[-1].first_interval:
        return None
    first_interval = first_interval_ahead(log.interval)
    return outlook_from(log.prices, first_interval, log.usual_day, day_ahead, premiums(events, log.interval))


def check_events(record: Record, last: Record | None, fleet: Fleet, timetable: Timetable) -> None:
    """Rule 6. An event changes the forecast, so the operator may call only what the board has allowed."""
    events, listed = (last.events, last.reliefs) if last else ((), ())
    rules = EventRules(fleet.programme, timetable, fleet.calendar, barred=fleet.barred_substations)
    splits, claimed = (each.controls.splits if each and each.controls else () for each in (last, record))
    if not set(claimed) <= set(splits_after(splits, events, record.events)):
        raise Refused("outside_the_programme")
    rules = reliefs.counting(rules, record.reliefs)._replace(splits=splits)
    may_relieve = reliefs.allows(listed, record.reliefs, record.interval, rules, events)
    if not (may_relieve and rules.allows(events, record.events, record.interval)):
        raise Refused("outside_the_programme")
