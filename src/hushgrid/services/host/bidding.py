"""Freezes a host's bids at each gate, and notes the passes that they go into.

- Bids and a note are on disk before the host hands in anything. They go in one save, and the note of an
  interval's first pass stands for its later ones too, so those take no sync.
- A slow disk saves them at the gate, with a blank note. That can't say which token the bids went under, so a
  home that restarts follows the interval's record, but joins no more of its passes.
- If no pass soon follows a gate, the bids go on disk alone, but only if the market has confirmed their clock.
- An agent that the host's directory lacked at the gate has its bid frozen with the first pass that it is in.
- Unless the host is exempt, its bids come from the signed outlook, which is frozen with them.
- Every home's bid is rewritten for the board's fee and its envelope, whose version is frozen with it.
  The log names those that pass their envelopes at any price, but none of their figures.
- While its substation is relieved, and for a day after, a home's bid is a fixed load. A host sits out
  if it would have bid another, had the record before the gate come in time.
- In the ramp before its outage, a generator's bid is cut down step by step.
- A full disk keeps a host out of new passes.
"""

import logging
import math
from collections import deque
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.reliefs import Relief, fixing
from hushgrid.market.relieving import GIVES_WAY_FOR, ramped_down, relieved
from hushgrid.market.rewriting import under_terms, within_ratings
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index, among
from hushgrid.protocol.clocks import Deadline
from hushgrid.protocol.device.frozen import Frozen, past
from hushgrid.protocol.device.jobs import CloseGate, FrozenBids
from hushgrid.protocol.device.judged import (
    NotedPass,
    announcements,
    as_recalled,
    passes_from_bytes,
    passes_to_bytes,
)
from hushgrid.protocol.messages import Announce
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import outlook_for
from hushgrid.protocol.step import Senses
from hushgrid.protocol.world import Membership
from hushgrid.services.host.entries import Entries, reporting_a_full_disk
from hushgrid.services.host.equipment import Equipment, TakeOutlook
from hushgrid.services.host.past_envelopes import past_envelopes

log = logging.getLogger(__name__)

_PASS_COMES_WITHIN_S = 0.75  # of the gate. A save that began sooner would hold it up
_MOST_INTERVALS_KEPT = 16
_MAX_NAMED = 20
_OTHER_OUTLOOK = (
    "its bid came from another outlook, fee or envelope than the one announced. That happens once if it has "
    "had no record for an hour; if it goes on, tell the board"
)


class _Shown(NamedTuple):
    """What a record tells a host of its homes' relief in one interval."""

    interval: int
    has_the_step: bool


def _note_of(announce: Announce | None, frozen: Frozen, agents: Index) -> NotedPass:
    bidders = frozen.whole.agent
    return NotedPass(announce, sorted(set(bidders[~among(bidders, agents)].tolist())), past(agents))


class Bidding:
    """Where a method takes `head`, that is the host's newest record, which carries the outlooks."""

    def __init__(
        self,
        entries: Entries,
        equipment: Equipment,
        senses: Senses,
        membership: Membership,
        take_outlook: TakeOutlook | None,
    ) -> None:
        self.outlook_problem: str | None = None
        """Why it sat out the newest pass. Any thread may read this."""
        self.newest_gate: Frozen | None = None
        """Where the deadline is longer than the period, a pass may come for an earlier one."""
        self._entries = entries
        self._equipment = equipment
        self._senses = senses
        self._membership = membership
        self._take_outlook = take_outlook
        self._frozen: Frozen | None = None
        self._on_disk: Frozen | None = None
        self._unconfirmed: deque[Frozen] = deque(maxlen=_MOST_INTERVALS_KEPT)
        """Read by a clock that the market had not confirmed."""
        self._awaiting_pass: tuple[Frozen, float] | None = None
        """The newest gate's bids, and when to save them if no pass has."""
        self._joined: dict[int, list[NotedPass]] = {}
        """By recent interval that this life has noted: all its passes, of which the disk may lack some."""
        self._past_envelopes: set[int] = set()
        self._imbalances_kw: dict[int, float] = {}
        """By interval, of the recent records that it had at a gate while a relief fixed its bids."""
        self._shown: _Shown | None = None
        """What the newest bids that it has frozen were told of a relief."""

    @property
    def save_at(self) -> float:
        """When `save_what_is_due` next has work. Any thread may read this."""
        awaiting = self._awaiting_pass
        return awaiting[1] if awaiting else math.inf

    def close_gate(self, job: CloseGate, head: Record | None) -> None:
        self._stop_awaiting_pass()
        if self.freeze(job.interval, job.agents, job.read_by, head) is None:
            return
        assert self._frozen
        self.newest_gate = self._frozen
        if not job.confirmed:
            self._unconfirmed.append(self._frozen)
        elif job.has_a_slow_disk and not self._saved_passes(job.interval):
            with reporting_a_full_disk():
                self._save_with_notes(self._frozen, [_note_of(None, self._frozen, job.agents)])
                self._remember(job.interval, [])
        elif self._on_disk is not self._frozen:
            self._awaiting_pass = self._frozen, self._senses.now() + _PASS_COMES_WITHIN_S

    def forget(self, first_to_come: int) -> None:
        self._stop_awaiting_pass()
        self._frozen = None
        self._unconfirmed.clear()
        saved = self._entries.intervals("bids")
        for interval in saved:
            if interval >= first_to_come and not self.passes(interval):
                log.warning("the bids of interval %d were read before its gate; setting them aside", interval)
                if self._saved_passes(interval):  # a blank note, under which it has joined nothing
                    self._entries.journal.set_aside("passes", interval)
                self._entries.journal.set_aside("bids", interval)
        self.newest_gate = self.saved(first_to_come - 1) if first_to_come - 1 in saved else None

    def freeze(
        self, interval: int, agents: Index, read_by: Deadline, head: Record | None
    ) -> FrozenBids | None:
        if self._has_forgotten_its_token(interval, agents):
            return None
        frozen = self.saved(interval)
        if frozen is None:
            if read_by.has_passed(self._senses):
                return None
            if self.passes(interval):
                raise OSError("the bids that went into an earlier pass are lost")
            frozen = self._read(interval, agents, self._outlook_for(interval, head), head)
            self._shown = self._shown_by(head, interval, agents)
        elif len(newcomers := self._not_read(agents, frozen)):
            bids = frozen.whole.joined(self._read(interval, newcomers, frozen.outlook, head).whole)
            enrolled_below = max(frozen.enrolled_below, past(agents))
            frozen = Frozen.of(interval, bids, enrolled_below, frozen.outlook, frozen.terms)
        self._frozen = frozen
        if not self.newest_gate or self.newest_gate.interval <= interval:
            self.newest_gate = frozen
        if self._shown_by(head, interval, agents) not in (None, self._shown):
            log.warning("this host sits out interval %d: its bids lack the last record's relief", interval)
            return None
        return frozen.for_a_pass(frozen.sound.of(agents))

    def note(self, announce: Announce, agents: Index, fleet: Fleet) -> bool:
        interval = announce.interval
        if (frozen := self.saved(interval)) is None or self._has_forgotten_its_token(interval, agents):
            return False
        if not frozen.for_a_pass(frozen.sound).came_from(announce, fleet):
            self.outlook_problem = _OTHER_OUTLOOK
            log.warning("this host sits out interval %d: %s", interval, _OTHER_OUTLOOK)
            return False
        self.outlook_problem = None
        if frozen is not self._frozen:
            raise OSError("the bids could not be read")
        earlier, noted = self.passes(interval), _note_of(announce, frozen, agents)
        if any(each.token != announce.token for each in announcements(earlier)):
            raise OSError("these bids have gone into a pass under another token")
        if any(each.announce == announce and each != noted for each in earlier):
            raise OSError("this pass has been joined under another directory")
        saved = self._saved_passes(interval)
        if not (self._on_disk is frozen and saved and (noted in saved or saved[0].stands_for(noted))):
            self._save_with_notes(frozen, saved if noted in saved else [*saved, noted])
        self._remember(interval, earlier if noted in earlier else [*earlier, noted])
        return True

    def save_what_is_due(self) -> None:
        if self._senses.now() >= self.save_at:
            self._stop_awaiting_pass()

    def saved(self, interval: int) -> Frozen | None:
        """Returns the bids that were frozen for an interval, although they may not be on disk."""
        if self._frozen and self._frozen.interval == interval:
            return self._frozen
        if self._awaiting_pass and self._awaiting_pass[0].interval == interval:
            return self._awaiting_pass[0]
        unconfirmed = next((each for each in self._unconfirmed if each.interval == interval), None)
        return self._entries.load("bids", interval, partial(Frozen.from_bytes, interval)) or unconfirmed

    def passes(self, interval: int) -> list[NotedPass]:
        """Returns those that the interval's bids may have gone into."""
        if interval in self._joined:
            return self._joined[interval]
        return as_recalled(self._saved_passes(interval))

    def read_for_holding(self, interval: int, agents: Index, head: Record | None) -> Frozen:
        """Returns the bids as they stand, unfrozen. If they can't be read, every agent's is unsound.

        Equipment that plans by the outlook must not be sent back to an earlier one, so a later gate's serve.
        """
        if self._take_outlook and self.newest_gate and self.newest_gate.interval > interval:
            return self.newest_gate
        gate = max(0, interval)
        try:
            return replace(self._read(gate, agents, self._outlook_for(gate, head), head), interval=interval)
        except Exception as error:  # equipment can be anyone's code
            log.error("the bids can't be read, so setpoints are held within the last known limits: %r", error)
            return Frozen(interval, Bids.from_rows([]), Bids.from_rows([]), agents, past(agents))

    def _saved_passes(self, interval: int) -> list[NotedPass]:
        return self._entries.load("passes", interval, passes_from_bytes) or []

    def _save_with_notes(self, frozen: Frozen, notes: list[NotedPass]) -> None:
        """Bids that were loaded are saved again, since whoever wrote them may have died before the sync."""
        bids = None if self._on_disk is frozen else frozen.to_bytes()
        self._entries.save_now("passes", frozen.interval, passes_to_bytes(notes), bids)
        self._on_disk = frozen
        if self._awaiting_pass and self._awaiting_pass[0].interval == frozen.interval:
            self._awaiting_pass = None

    def _remember(self, interval: int, passes: list[NotedPass]) -> None:
        self._joined[interval] = passes
        if len(self._joined) > _MOST_INTERVALS_KEPT:
            del self._joined[next(iter(self._joined))]

    def _has_forgotten_its_token(self, interval: int, agents: Index) -> bool:
        """Only a home's bid must never go under two tokens, since a generator's is no secret."""
        passes = self.passes(interval)
        is_blank = bool(passes) and not announcements(passes)
        return is_blank and not among(agents, self._membership.fleet.generator_numbers).all()

    def _not_read(self, agents: Index, frozen: Frozen) -> Index:
        """Those that the directory lacked at the gate: they are newer, or this host had seen them retired."""
        fleet = self._membership.fleet
        is_new = agents >= frozen.enrolled_below
        if len(retired := agents[~(is_new | among(agents, frozen.whole.agent))]):
            retired = retired[~among(retired, fleet.agent_numbers[fleet.active])]
        return np.concatenate([retired, agents[is_new]])

    def _stop_awaiting_pass(self) -> None:
        if self._awaiting_pass is None:
            return
        (frozen, _), self._awaiting_pass = self._awaiting_pass, None
        with reporting_a_full_disk():
            self._entries.save_now("bids", frozen.interval, frozen.to_bytes())
            self._on_disk = frozen

    def _outlook_for(self, interval: int, head: Record | None) -> SignedOutlook | None:
        return outlook_for(interval, head, self._membership) if self._take_outlook else None

    def _relief_of(self, head: Record | None, interval: int, agents: Index) -> Relief | None:
        """Returns the one that fixes the bid of any of those agents."""
        relief = fixing(head.reliefs, interval) if head else None
        return (
            relief if relief and self._membership.fleet.are_behind(relief.substation, agents).any() else None
        )

    def _shown_by(self, head: Record | None, interval: int, agents: Index) -> _Shown | None:
        if not (head and (relief := self._relief_of(head, interval, agents))):
            return None
        return _Shown(interval, interval in relief.intervals and head.interval == interval - 1)

    def _relieving(self, head: Record | None, interval: int, agents: Index) -> Callable[[Bids], Bids]:
        """Returns how a relief rewrites the bids. With no step for that interval, its homes take none."""
        if not (head and (relief := self._relief_of(head, interval, agents))):
            return lambda bids: bids
        if head.interval != interval - 1:
            relief = msgspec.structs.replace(relief, step_kw=0.0 if interval in relief.intervals else None)
        fleet, last = (
            self._membership.fleet,
            self._entries.load("setpoints", head.interval, Setpoints.from_bytes),
        )
        known_kw = {**self._imbalances_kw, head.interval: head.imbalance_kw or 0.0}
        self._imbalances_kw = {at: kw for at, kw in known_kw.items() if 0 < interval - at <= GIVES_WAY_FOR}
        imbalances_kw = [kw for _, kw in sorted(self._imbalances_kw.items())]
        return lambda bids: relieved(
            bids,
            fleet.are_behind(relief.substation, bids.agent),
            relief,
            head.price or 0.0,
            last,
            fleet.limits,
            imbalances_kw,
        )

    def _ramping_down(self, head: Record | None, interval: int, agents: Index) -> Callable[[Bids], Bids]:
        """No record can do that to a home."""
        fleet, listed = self._membership.fleet, head.controls.outages if head and head.controls else ()
        outages = [each for each in listed if each.agent in agents and each.agent in fleet.generator_numbers]
        if not (head and outages):
            return lambda bids: bids
        last = self._entries.load("setpoints", head.interval, Setpoints.from_bytes)
        return lambda bids: ramped_down(bids, outages, interval, last, fleet.limits)

    def _read(
        self, interval: int, agents: Index, outlook: SignedOutlook | None, head: Record | None
    ) -> Frozen:
        """They are worked out twice, since until they are frozen nothing else shows a fault in memory."""
        fleet = self._membership.fleet
        terms = fleet.terms_at(interval)
        if outlook and self._take_outlook:
            self._take_outlook(outlook, terms)
        read = self._equipment.bids(interval, agents)
        checksum, relieving = read.checksum(), self._relieving(head, interval, agents)
        ramping_down = self._ramping_down(head, interval, agents)

        def rewritten() -> Bids:
            """A bid that is too long, or can't be cut to its rating, is made nonsense to stay refused."""
            bids = read.refusing(read.agents_with_too_many_rows())
            if fleet.rating_kw is not None:
                bids = within_ratings(bids, fleet.rating_of, fleet.generator_numbers, fleet.limits)
                bids = bids.refusing(bids.unsound_agents(fleet.rating_of))
            return relieving(under_terms(ramping_down(bids), terms, fleet.generator_numbers, fleet.limits))

        frozen, again = Frozen.of(interval, rewritten(), past(agents), outlook, terms.version), rewritten()
        sound = again.select(~among(again.agent, frozen.unsound))
        if (read.checksum(), sound.checksum()) != (checksum, frozen.checksum):
            raise OSError("two workings of the same bids differ; test this machine's memory")
        self._warn_of(set(past_envelopes(read, terms, fleet.limits)).difference(frozen.unsound.tolist()))
        return frozen

    def _warn_of(self, past_envelopes: set[int]) -> None:
        """An agent is named as it starts to pass its envelope, and not in each interval."""
        if new := sorted(past_envelopes - self._past_envelopes):
            log.warning(
                "%d more agents bid beyond their envelopes at any price, and are scheduled so: %s",
                len(new),
                ", ".join(map(str, new[:_MAX_NAMED])),
            )
        self._past_envelopes = past_envelopes
