"""What a host knows that its devices have, and how each record and each hold changes that.

- A home follows a record only if the journal shows that its saved bid was sound, and went into the record's
  pass. Otherwise it keeps what it was told on that record, or gets no setpoint: any other would contradict
  the record. A generator takes its line.
- An agent that was retired before that pass gets none either, although its bid may have been frozen.
- Devices hold if the record is stale, has come too late, or contradicts itself or what they bid.
- Whatever is held is cut to the limits that the host knows, and stays cut: see `limits`.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.dispatch import Schedule, cut_to, dispatch, steps_kw
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index, among
from hushgrid.protocol.contradiction import contradiction
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.device.generator_lines import (
    nearest_to_its_line,
    on_their_lines,
    switched_off_by,
    without_a_step,
)
from hushgrid.protocol.device.judged import Judged
from hushgrid.protocol.device.limits import known_limits
from hushgrid.protocol.messages import Contradiction
from hushgrid.protocol.record import Record

NOBODY: Index = np.empty(0, np.int32)
_NO_BIDS = Bids.from_rows([])


class Rules(NamedTuple):
    fleet: Fleet
    expire_after: int
    """A setpoint is held for so many intervals at most."""


@dataclass(frozen=True, eq=False)
class Memory:
    head: Record | None = None
    """The newest record."""
    fault: Contradiction | None = None
    """Why that was refused, if it was."""
    followed: Index = field(default_factory=lambda: NOBODY)
    """The agents that moved to a fresh setpoint on it."""
    settled: Setpoints | None = None
    """What the devices have by the records so far. It is ahead of `head` if the journal was old."""
    holds: tuple[Setpoints, ...] = ()
    """What they were told since, for intervals whose records have yet to come, in order."""
    lines: Mapping[int, Record] = field(default_factory=dict)
    """By generator: the newest fresh record that has a line for it, if the journal lacks that pass."""
    switched_off: tuple[int, ...] = ()
    limits: Bids = _NO_BIDS
    """The devices' limits, as last read."""

    @property
    def interval(self) -> int | None:
        """The newest that it knows of by a record."""
        return max((each.interval for each in (self.head, self.settled) if each), default=None)

    def as_of(self, interval: int) -> Setpoints | None:
        """Returns what the devices had, or will have, until they are told anything more in that interval."""
        return next((hold for hold in reversed(self.holds) if hold.interval <= interval), self.settled)

    def hash_of(self, interval: int) -> str | None:
        """Returns that of the interval's record, if the devices' setpoints come from it."""
        return self.settled.hash if self.settled and self.settled.interval == interval else None

    def limits_by(self, read: Frozen, rules: Rules) -> Bids:
        last, generators = self.as_of(read.interval), np.array(list(self.lines), np.int32)
        return known_limits(read, self.limits, last, generators, *rules)


# Records.


def with_record(
    memory: Memory, judged: Judged, read: Frozen | None, takes_effect: bool, rules: Rules
) -> tuple[Memory, Setpoints | None]:
    """Returns the memory after a record, and the record's setpoints.

    `read` gives the devices' bids or limits, and without it there are no setpoints. A fresh record that does
    not take effect is held through like a stale one, unless the devices are known to have acted on it.
    """
    record, settled = judged.record, memory.settled
    if settled and settled.interval > record.interval:
        return replace(memory, head=record, fault=judged.fault, followed=NOBODY), None
    told = settled if settled and settled.hash == record.hash else None
    takes_effect |= told is not None and told.has_fresh_rows
    memory = replace(_up_to(memory, record, rules), fault=judged.fault)
    if told and told.were_followed.any():  # the host died before it had saved that
        memory = replace(memory, followed=judged.followers(told, rules.fleet.agent_numbers))
    if judged.is_lost:
        memory = memory if told else _without_participants(memory, record)
        memory = replace(memory, lines={**_other_lines(memory, record), **_lines_of(judged, rules)})
    if read is None:
        return memory, None
    memory = _with_limits(memory, read, rules)
    setpoints = _setpoints_of(memory, judged, takes_effect, told, rules)
    if judged.joined:
        older = _left_out_of(memory.settled, record)
        memory = replace(memory, settled=older, lines=_other_lines(memory, record))
    return replace(memory, settled=setpoints.remembering(memory.settled)), setpoints


def steps_of(memory: Memory, read: Frozen, is_short: bool, rules: Rules) -> dict[int, float]:
    """Returns where the record of a shortage, or else a surplus, would move the generators that bid."""
    memory = _with_limits(replace(memory, settled=memory.as_of(read.interval), holds=()), read, rules)
    bids = memory.limits.select(among(memory.limits.agent, rules.fleet.generator_numbers))
    return steps_kw(bids, read.interval, is_short, memory.settled, rules.fleet.limits)


def with_saved(memory: Memory, record: Record | None, setpoints: Setpoints, rules: Rules) -> Memory:
    """Returns the memory after setpoints that the journal holds. Their record may be damaged."""
    if record:
        memory = _up_to(memory, record, rules)
    if record and record.status == "fresh":
        older = _left_out_of(memory.settled, record)
        memory = replace(memory, settled=older, lines=_other_lines(memory, record))
    was_told = not np.isnan(setpoints.acted_at).all()
    holds = () if was_told else tuple(hold for hold in memory.holds if hold.interval > setpoints.interval)
    settled = setpoints.remembering(memory.settled)
    return replace(memory, settled=settled, holds=holds, switched_off=setpoints.switched_off)


def with_told(memory: Memory, told: Setpoints) -> Memory:
    """Returns the memory once it has learnt of setpoints from outside the journal, if those are newer.

    They replace all that it had, so that a device which they lack does not go back to the journal's.
    """
    return (
        replace(memory, settled=told, holds=(), lines={}, switched_off=told.switched_off)
        if _is_newer(told, memory)
        else memory
    )


def _is_newer(told: Setpoints, memory: Memory) -> bool:
    settled = memory.settled
    if memory.head and told.interval < memory.head.interval:
        return False
    if told.hash is None and memory.holds and told.interval <= memory.holds[-1].interval:
        return False
    if settled and told.hash == settled.hash and told.interval == settled.interval:
        shows_an_act = bool(told.were_followed.any() and not settled.were_followed.any())
        shows_them_fresh = told.has_fresh_rows and not settled.has_fresh_rows  # a stop marks them stale
        return shows_an_act or shows_them_fresh
    return settled is None or told.interval > settled.interval


def _up_to(memory: Memory, record: Record, rules: Rules) -> Memory:
    """The holds up to a record's interval become what the devices had before it."""
    return replace(
        memory,
        head=record,
        fault=None,
        followed=NOBODY,
        settled=memory.as_of(record.interval),
        holds=tuple(hold for hold in memory.holds if hold.interval > record.interval),
        switched_off=switched_off_by(record, rules.fleet.generator_numbers),
    )


def _left_out_of(setpoints: Setpoints | None, record: Record) -> Setpoints | None:
    return setpoints.select(among(setpoints.agent, record.left_out)) if setpoints else None


def _without_participants(memory: Memory, record: Record) -> Memory:
    """A participant may have acted on a fresh record, so it must never go back to what it held before."""
    holds = tuple(hold.select(among(hold.agent, record.left_out)) for hold in memory.holds)
    return replace(memory, settled=_left_out_of(memory.settled, record), holds=holds)


def _other_lines(memory: Memory, record: Record) -> dict[int, Record]:
    return {agent: older for agent, older in memory.lines.items() if agent not in record.generators}


def _lines_of(judged: Judged, rules: Rules) -> dict[int, Record]:
    record = judged.record
    if judged.fault or not record.generators or contradiction(record, None, rules.fleet.limits):
        return {}
    named = np.array(list(record.generators), np.int32)
    excluded = np.concatenate([record.left_out, judged.frozen.unsound if judged.frozen else NOBODY])
    return dict.fromkeys(named[~among(named, excluded)].tolist(), record)


def _with_limits(memory: Memory, read: Frozen, rules: Rules) -> Memory:
    """A generator's line becomes setpoints once a read shows what devices it has."""
    limits, settled = memory.limits_by(read, rules), memory.settled
    named = np.array(list(memory.lines), np.int32)
    for generator in named[among(named, limits.agent)].tolist():
        line = nearest_to_its_line(limits, memory.lines[generator], generator, rules.fleet.limits)
        settled = settled.remembering(line) if settled else line
    return replace(memory, limits=limits, settled=settled)


def _setpoints_of(
    memory: Memory, judged: Judged, takes_effect: bool, told: Setpoints | None, rules: Rules
) -> Setpoints:
    """`told` is what the devices were given on this very record, if that is known."""
    record, bids, last = judged.record, memory.limits, memory.settled
    price = (last.price if last else None) if judged.fault else record.price
    schedule = Schedule(record.interval, record.hash, price, switched_off=memory.switched_off)
    schedule = replace(schedule, imbalance_kw=record.imbalance_kw or 0.0)
    by_line = np.array([agent for agent, named in memory.lines.items() if named is record], np.int32)
    holding = record.left_out
    if record.imbalance_kw:
        holding = np.concatenate([holding, without_a_step(record, rules.fleet.generator_numbers)])
    takes_effect &= not judged.fault
    if judged.joined and judged.frozen:
        bids = judged.joined.without_outsiders(bids)
        holding = np.concatenate([holding, judged.frozen.unsound])  # whatever the record says of them
        if takes_effect:
            assert record.price_lo is not None and record.price_hi is not None
            schedule = replace(schedule, prices=(record.price_lo, record.price_hi), fill=record.fill or 0.0)
    elif judged.is_lost:
        known = np.concatenate([holding, by_line, told.agent if told else NOBODY])
        bids = bids.select(among(bids.agent, known))
    setpoints = dispatch(bids, schedule, holding, last, rules.fleet.limits, rules.expire_after)
    if takes_effect and len(by_line):
        is_fresh = among(setpoints.agent, on_their_lines(setpoints, record, by_line))
        setpoints = replace(setpoints, stale_for=setpoints.stale_for * ~is_fresh)
    if takes_effect and told and judged.is_lost:
        kept = told.select((told.stale_for == 0) & ~among(told.agent, holding))
        setpoints = setpoints.select(~among(setpoints.agent, kept.agent)).joined(kept)
    if told and len((acted := told.select(told.were_followed)).agent):
        acted_at = np.where(among(setpoints.agent, acted.agent), acted.acted_at.max(), np.nan)
        setpoints = replace(setpoints, acted_at=acted_at)
    return setpoints


# Holds.


def gates_since(memory: Memory, interval: int, expire_after: int) -> range:
    """Returns the intervals at whose gates the setpoints must be cut, to be held in that one."""
    last = memory.as_of(interval)
    is_recent = last is not None and 0 < interval - last.interval <= expire_after
    return range(last.interval + 1 if last and is_recent else interval, interval + 1)


def with_hold(
    memory: Memory,
    interval: int,
    agents: Index,
    gates: Sequence[Frozen],
    now: Frozen,
    has_just_started: bool,
    rules: Rules,
) -> tuple[Memory, Setpoints]:
    """Returns the memory after the deadline of an interval that has no record, and what the devices hold."""
    holding = replace(memory, settled=memory.as_of(interval), holds=())
    schedule = _schedule_for_holding(holding, interval)
    last = _with_limits(holding, now, rules).settled
    fresh = last.agent[last.stale_for <= last.interval - interval] if last else NOBODY
    holding = _cut_at(gates, replace(holding, settled=last), schedule, agents, rules)
    limits, last = holding.limits_by(now, rules), holding.settled
    held = dispatch(limits, schedule, agents, last, rules.fleet.limits, rules.expire_after)
    if last and has_just_started:  # a device with no row may have yet to report
        kept = cut_to(limits, _aged(last, interval), rules.fleet.limits)
    else:
        kept = held.remembering(last)
    # One that was fresh in this very interval is no older for being held.
    kept = replace(kept, hash=None, stale_for=kept.stale_for * ~among(kept.agent, fresh))
    earlier = [hold for hold in memory.holds if hold.interval < interval]
    holds = *earlier[: rules.expire_after + 1], kept  # any in between have expired
    return replace(memory, holds=holds, limits=limits), replace(held, hash=memory.hash_of(interval))


def held_unread(
    memory: Memory, interval: int, agents: Index, gates: Sequence[Frozen], rules: Rules
) -> Setpoints | None:
    """Returns what the devices hold in that interval, for equipment that can't be read yet."""
    holding = replace(memory, settled=memory.as_of(interval), holds=())
    if holding.settled is None:
        return None
    last = _cut_at(gates, holding, _schedule_for_holding(holding, interval), agents, rules).settled
    assert last
    held = _aged(last.select(among(last.agent, agents)), interval)
    expired = held.expired | (held.stale_for > rules.expire_after)
    return replace(held, hash=None, expired=expired, switched_off=memory.switched_off)


def _schedule_for_holding(memory: Memory, interval: int) -> Schedule:
    price = memory.settled.price if memory.settled else None
    return Schedule(interval, None, price, switched_off=memory.switched_off)


def _cut_at(gates: Sequence[Frozen], memory: Memory, hold: Schedule, agents: Index, rules: Rules) -> Memory:
    for gate in gates:
        limits, last = memory.limits_by(gate, rules), memory.settled
        cut = dispatch(limits, hold, agents, last, rules.fleet.limits, rules.expire_after)
        memory = replace(memory, limits=limits, settled=cut.remembering(last))
    return memory


def _aged(setpoints: Setpoints, interval: int) -> Setpoints:
    stale_for = np.maximum(1, setpoints.stale_for + np.int32(interval - setpoints.interval))
    return replace(setpoints, interval=interval, stale_for=stale_for)
