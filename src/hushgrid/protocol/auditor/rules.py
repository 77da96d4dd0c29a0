"""All that the auditor allows. Everything else about it is plumbing.

Each agent's input carries a *seal*, so the operator's totals mean nothing until the auditor *opens* them: it
gives the sum of the seals of one set of agents, on one column. Two totals over almost the same homes would
show the difference. These four rules keep that from happening.

1. A pass has one set of participants and one ladder, and the set has enough homes.
2. An interval has at most 24 openings, each of one price on the public grid.
3. Sets of homes only shrink, and only by at least a *bench* of homes that the auditor draws.
4. One record an interval is countersigned. It names the last set, and nothing is opened after it.

The auditor also serves each interval only between its gate and its deadline, by its own clock.

Each function here gives the entries that must be in the log before the answer is sent, or raises `Refused`.
A request that has been granted before needs none, and is answered as it was then.
"""

import math
from itertools import pairwise
from random import Random

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.price_grid import price_grid
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags, price_tolerance
from hushgrid.protocol.auditor.log import Begun, Entry, IntervalLog, Newest, Opened, SetFixed
from hushgrid.protocol.messages import Announce, AuditRefusalReason
from hushgrid.protocol.record import Record, pack_agents, pack_flags, unpack_agents, unpack_flags

MAX_OPENINGS = 24
BENCH_SHARE = 0.002
SMALLEST_BENCH = 20
THIN_SET_SHARE = 0.75
LARGEST_BENCH = 200
ALL_BENCHES_SHARE = 0.004
SPARED_SHARE = 0.1


class Refused(Exception):
    def __init__(self, reason: AuditRefusalReason) -> None:
        super().__init__(reason)
        self.reason = reason


def bench_size(enrolled_homes: int, homes_in_set: float = math.inf) -> int:
    """An operator can shut out honest homes until most of a set are its own, so a thin set needs more."""
    smallest = SMALLEST_BENCH * (2 if homes_in_set < THIN_SET_SHARE * enrolled_homes else 1)
    return min(max(math.floor(BENCH_SHARE * enrolled_homes), smallest), LARGEST_BENCH)


def benches_allowed(homes: int, size: int) -> int:
    return math.floor(round(ALL_BENCHES_SHARE * homes, 6)) // size


def benches_used(log: IntervalLog) -> int:
    """Sets only shrink, so each new size has cost one."""
    return max(0, len({fixed.homes for fixed in log.sets}) - 1)


# Every request.


def check_time(interval: int, newest: Newest, timetable: Timetable, now: float) -> None:
    """With no period there is no clock to check, and intervals must only rise."""
    if newest.log and interval < newest.log.interval:
        raise Refused("interval_is_over")
    gate_at = timetable.gate_at(interval)
    if gate_at is None:
        return
    if not gate_at <= now <= gate_at + timetable.deadline_s:
        raise Refused("outside_its_time")
    if gate_at < newest.created_at:
        raise Refused("log_lost")  # it can't know what it has allowed already


def begin(interval: int, newest: Newest, now: float, draw: Random) -> list[Entry]:
    if newest.log and newest.log.interval == interval:
        return []
    return [Begun(interval, draw.randbytes(16), now, spared_after(newest.log))]


def spared_after(log: IntervalLog | None) -> bytes:
    """Homes that have sat on a bench are spared for a while, or chance would pick some again and again."""
    if log is None or not log.sets:
        return log.begun.spared if log else b""
    used = [unpack_agents(before.bench) for before, after in pairwise(log.sets) if after.homes < before.homes]
    earlier = unpack_agents(log.begun.spared)
    if len(earlier) > SPARED_SHARE * log.sets[0].homes:
        earlier = earlier[:0]
    return pack_agents(np.concatenate([earlier, *used]))


def check_token(log: IntervalLog | None, announce: Announce) -> IntervalLog:
    """Seals that were made before a log was lost, or put back from a backup, stay shut."""
    if log is None or log.interval != announce.interval or log.begun.token != announce.token:
        raise Refused("log_lost")
    return log


def check_directory(fleet: Fleet, announce: Announce) -> None:
    """Under two directories one set has two sums of seals, which may differ by a single home's."""
    if announce.version != fleet.version:
        raise Refused("other_directory")


# Opening a column: rules 1 to 3.


def open_column(
    log: IntervalLog, fleet: Fleet, announce: Announce, participants: Flags, column: int, draw: Random
) -> list[Entry]:
    price = announce.probes[column]
    if announce.probes.count(price) > 1:
        raise Refused("malformed")  # its second column would pass for a repeat
    fixed = next((each for each in log.sets if each.pass_number == announce.number), None)
    if fixed:
        check_same_set_and_ladder(fixed, announce, participants)
        if price in log.prices_opened(announce.number):
            return []
    check_not_countersigned(log)
    check_newest_pass(log, announce)
    check_count(log)
    check_on_the_grid(fleet, price)
    opened = Opened(log.interval, announce.number, price)
    return [opened] if fixed else [fix_set(log, fleet, announce, participants, draw), opened]


def fix_set(
    log: IntervalLog, fleet: Fleet, announce: Announce, participants: Flags, draw: Random
) -> SetFixed:
    homes = participants & fleet.homes
    check_enough_homes(fleet, participants)
    if log.sets:
        check_shrinks(log.sets[-1], fleet, participants)
    return SetFixed(
        interval=log.interval,
        pass_number=announce.number,
        pass_id=announce.pass_id,
        digest=announce.digest,
        participants=pack_flags(participants),
        left_out=pack_flags(fleet.active & ~participants),
        homes=int(homes.sum()),
        bench=next_bench(log, fleet, homes, draw),
    )


def check_same_set_and_ladder(fixed: SetFixed, announce: Announce, participants: Flags) -> None:
    """Rule 1."""
    if fixed.digest != announce.digest:
        raise Refused("second_ladder")
    if (unpack_flags(fixed.participants, len(participants)) != participants).any():
        raise Refused("second_set")


def check_enough_homes(fleet: Fleet, participants: Flags) -> None:
    """Rule 1. The signed directory says how many that is."""
    if (participants & ~fleet.active).any():
        raise Refused("not_enrolled")
    if (participants & fleet.homes).sum() < fleet.fewest_homes:
        raise Refused("too_few_homes")


def check_count(log: IntervalLog) -> None:
    """Rule 2."""
    if len(log.openings) >= MAX_OPENINGS:
        raise Refused("too_many_openings")


def check_on_the_grid(fleet: Fleet, price: float) -> None:
    """Rule 2."""
    if price not in price_grid(fleet.limits):
        raise Refused("off_the_grid")


def check_newest_pass(log: IntervalLog, announce: Announce) -> None:
    """Rule 3. Or "the set before" would have no meaning."""
    if log.sets and announce.number < log.sets[-1].pass_number:
        raise Refused("earlier_pass")


def check_shrinks(before: SetFixed, fleet: Fleet, participants: Flags) -> None:
    """Rule 3. Whoever drops out is then hidden in a sum with the whole bench. Generators may come and go."""
    if (unpack_agents(before.participants) >= fleet.agents).any():
        raise Refused("other_directory")  # another replica has a newer one
    homes = participants & ~fleet.generator
    homes_before = unpack_flags(before.participants, fleet.agents) & ~fleet.generator
    bench = unpack_flags(before.bench, fleet.agents)
    if (homes & ~homes_before).any():
        raise Refused("set_grew")
    if (homes != homes_before).any() and (not bench.any() or (homes & bench).any()):
        raise Refused("bench_not_left_out")


def next_bench(log: IntervalLog, fleet: Fleet, homes: Flags, draw: Random) -> bytes:
    """Rule 3. It is drawn once for each set of homes, or the operator could draw until it liked one."""
    if log.sets and log.sets[-1].homes == homes.sum():
        return log.sets[-1].bench
    enrolled = int(fleet.homes.sum())
    size = bench_size(enrolled, int(homes.sum()))
    used = benches_used(log) + bool(log.sets)
    bench = np.zeros_like(homes)
    if used < benches_allowed(enrolled, size) and homes.sum() - size >= fleet.fewest_homes:
        members = np.flatnonzero(homes)
        if len(members) >= THIN_SET_SHARE * enrolled:  # or the spared could be most of its honest homes
            members = np.setdiff1d(members, unpack_agents(log.begun.spared), assume_unique=True)
        bench[members[draw.sample(range(len(members)), size)]] = True
    return pack_flags(bench)


# The record: rule 4.


def check_not_countersigned(log: IntervalLog) -> None:
    if log.record is not None:
        raise Refused("countersigned")


def check_record(log: IntervalLog, record: Record) -> None:
    """So the ledger shows who was missing from the last total, and its prices are ones that were opened."""
    last = log.sets[-1] if log.sets else None
    if last is None or record.status != "fresh" or record.pass_id != last.pass_id:
        raise Refused("not_the_last_pass")
    if not record.leaves_out(last.left_out) or record.homes != last.homes:
        raise Refused("not_the_last_set")
    opened = log.prices_opened(last.pass_number)
    ends = [price for price in (record.price_lo, record.price_hi) if price in opened and price is not None]
    if len(ends) < 2:
        raise Refused("prices_not_opened")
    hair = price_tolerance(0.0)  # the grid's ends lie just outside the floor and the cap
    if record.price is None or not ends[0] - hair <= record.price <= ends[1] + hair:
        raise Refused("prices_not_opened")  # homes that were left out can't check it
