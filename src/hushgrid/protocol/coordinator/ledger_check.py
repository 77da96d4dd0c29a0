"""Whether the ledger is whole, and which records it gets back if it is not.

A ledger that was put back to an old copy looks like any other, and a second record for an interval can't be
undone. So silence proves nothing: a new leader writes no record until witnesses vouch for the ledger's end.

1. No host shows a genuine record beyond it.
2. The auditor's log is at no later interval, and nor is its newest claim. It is waited for, unless every host
   has answered, and most have run since their newest record: any other's journal may have been put back too.
3. Hosts with most of the agents hold nothing newer. A host that says it does, and can't show it, counts as
   silent. So does one on another chain, and so do agents that the ledger counts and the directory lacks.
   A directory with no agents may be an old one too, and offers no witness. Unless the auditor has a claim,
   nor does one that lacks a host which has called.
4. If the auditor has countersigned the next record, some of its participants are among those hosts.
5. Hosts with most of the agents can't have granted a claim that too few show for it to be believed.
6. If most of those hosts have had newer records, under a key that has ended, the auditor's log or claim
   reaches the ledger's end. Otherwise nothing says that those were a thief's, and not the ledger's own.

A key that has been replaced or has expired may have been stolen, and its thief may date a record as it likes.
So one host's word for a record is enough only under a key that is in use. Under any other it takes several
hosts, with half of the agents, that hold it or granted its claim. A fresh one must also be countersigned, and
a stale one must repeat the schedule before it.
A record is also genuine if the hashes lead back to it from a genuine later one, even if its keys have ended.
None is restored until most hosts have answered, since it may be one that was given up.
The auditor knows which record took the place of such a one, so it is waited for too, unless all hosts agree.

What concentrators say of the hosts counts only as far as a `sample` of those has signed it.
"""

import logging
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

import numpy as np

from hushgrid.market.units import Index
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.lost_records import leading_to, one_for_each_record
from hushgrid.protocol.coordinator.auditor_link import Refused
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.jobs import ReadHead, ReadOverride, Work, sleep, until
from hushgrid.protocol.coordinator.market_time import MarketTime
from hushgrid.protocol.coordinator.resources import Resources, StartOver
from hushgrid.protocol.ledger import Override
from hushgrid.protocol.record import BadRecord, Record, parse_header, parse_record, unpack_agents
from hushgrid.protocol.signing import (
    by_key_in_use,
    claimed_by_key_in_use,
    claimed_record,
    is_countersigned,
    may_have_overridden,
    open_held_record,
    record_digest,
    was_countersigned,
)
from hushgrid.protocol.world import sample_of
from hushgrid.system.errors import Rejected

log = logging.getLogger(__name__)

_HOSTS_NAMED = 5


class LedgerCheck:
    """Lasts as long as its `cells`."""

    def __init__(self, resources: Resources, cells: Cells, time: MarketTime) -> None:
        self._resources = resources
        self._context = resources.context
        self._membership = resources.membership
        self._cells = cells
        self._sampled = cells.sampled
        self._time = time
        self.problem: str | None = None
        """Whom it waits for, once that has taken longer than is usual."""
        self._began_at = self._context.now()
        self._logged_at = -math.inf
        self._log_end: m.LogEnd | None = None
        self.claim: m.Claim | None = None
        """The auditor's newest."""
        self.claimed: Record | None = None
        """Its record, if it is genuine."""
        self.claim_came_late = False
        """Its record may have reached hosts since they answered."""
        self.is_overridden = False
        self._traced: dict[str, str | None] = {}
        """By hash, the `prev_hash` of lost records that are too far on to be shown."""
        self._vouched: tuple[int, set[str]] = -1, set()
        """The hashes that genuine later records lead back to, under that version of the directory."""

    def run(self) -> Work[None]:
        """Until the ledger is known to be whole, or there is a `next_lost` record. Raises `StartOver`."""
        hearing, asking, watching = self._cells.hear_enough_hosts(), self._ask_the_auditor(), self._watch()
        tracing = self._trace()
        while True:
            next(asking)
            next(tracing)
            next(watching)
            has_heard_enough = next(hearing, True) or self.is_overridden
            knows_the_time = self._time.is_known or self._resources.timetable.period_s is None
            objection = self._objection()
            if has_heard_enough and knows_the_time and objection is None:
                self._resources.auditor.drop()
                self.problem = None
                return
            self._report(objection)
            yield from sleep(self._context, timeouts.LEADER_TICK_S if self._shown() else 0.0)
            yield

    def next_lost(self) -> Record | None:
        """The genuine record that follows the ledger's head, if a host has it whole."""
        whole = (record for record in self._successors() if not record.excerpt)
        return next((record for record in whole if not self._was_given_up(record)), None)

    def finds_a_loss(self) -> bool:
        """Also later, since a host may be late. The operator may give up only what can't be restored."""
        if self.next_lost():
            return True
        return not self.is_overridden and any(
            record.interval > self._cells.next_interval
            or (self._succeeds(record) and not self._was_given_up(record))
            for shown in self._shown().values()
            for record in self._genuine(shown)
        )

    def claim_to_finish(self) -> tuple[m.Claim, Record] | None:
        """Of those that the auditor and hosts have granted for the next interval, the likeliest to be stored.

        A stale record may have taken the place of a fresh one, but never the reverse. Hosts outrank the
        auditor only with most of the agents, since fewer can't allow an append.
        """
        head, claimed = self._cells.head, self.claimed
        found = [(self.claim, claimed)] if self.claim and claimed and claimed.follows(head) else []
        agents = Counter({claim.record: self._membership.fleet.agent_count // 2 for claim, _ in found})
        for count, claim in self._granted_by_hosts():
            record = self._record_in(claim)
            if record and self._succeeds(record) and not self._was_given_up(record):
                found.append((claim, record))
                agents[claim.record] += count
        return max(
            found,
            key=lambda pair: (pair[0].is_appended, pair[1].status == "stale", agents[pair[0].record]),
            default=None,
        )

    def took_part(self) -> dict[int, bytes]:
        """By pass id, as the claims say that the auditor and the hosts hold."""
        granted = [claim for _, claim in self._granted_by_hosts()]
        pairs = ((claim, self._record_in(claim)) for claim in [*granted, self.claim] if claim)
        return {
            record.pass_id: claim.took_part
            for claim, record in pairs
            if record and record.pass_id is not None and claim.took_part
        }

    def claims_seen(self) -> list[bytes]:
        """The digests of their records."""
        claims = (claim for _, claim in sorted(self._claims_shown(), key=lambda pair: -pair[0]))
        seen = (record_digest(each.record) for each in claims if each.interval >= self._cells.next_interval)
        return [*dict.fromkeys(seen)][: m.CLAIMS_SEEN_LISTED]

    def _granted_by_hosts(self) -> list[tuple[int, m.Claim]]:
        """With their agents. As for a record, any key but one in use needs several hosts, with half."""
        fleet = self._membership.fleet
        granted = self._claims_shown()
        several = int(fleet.host_sizes.max(initial=0)) + (len(fleet.carrying) > 1)
        believed = {
            claim.record: claim
            for count, claim in one_for_each_record(granted, self._membership)
            if claimed_by_key_in_use(claim, self._membership) or count >= max(several, self._agents() / 2)
        }
        return [
            (count, claim if claimed_by_key_in_use(claim, self._membership) else believed[claim.record])
            for count, claim in granted
            if claim.record in believed
        ]

    def _claims_shown(self) -> list[tuple[int, m.Claim]]:
        """With their agents. If there is a sample, that alone counts them."""
        listed = [pair for cell in self._cells.numbers for pair in self._witnesses_in(cell).granted]
        if not sample_of(self._membership):
            return listed
        return self._sampled.granted() + [(0, claim) for _, claim in listed]

    def _agents_granting(self, record: Record) -> int:
        """A host that shows a record shows no claim, so none is counted for both."""
        shown = ((count, self._record_in(claim)) for count, claim in self._claims_shown())
        return sum(count for count, each in shown if each and each.hash == record.hash)

    def _may_have_granted_a_doubtful_claim(self, missing: int) -> bool:
        """Most hosts, if the `missing` agents' did. Then its record may have been appended."""
        believed = {claim.record for _, claim in self._granted_by_hosts()}
        doubtful = (
            self._record_in(claim) for _, claim in self._claims_shown() if claim.record not in believed
        )
        return missing > 0 and any(
            2 * (self._agents_granting(record) + missing) > self._agents()
            for record in doubtful
            if record and record != self.claimed and self._succeeds(record) and not self._was_given_up(record)
        )

    # The records that hosts show.

    def _successors(self) -> list[Record]:
        return list(filter(self._succeeds, self._genuine(self._shown().get(self._cells.next_interval, []))))

    def _succeeds(self, record: Record) -> bool:
        return record.follows(self._cells.head) and _repeats_if_stale(record, self._cells.head)

    def _was_given_up(self, record: Record) -> bool:
        """Nobody signs the auditor's word for that, so the chain of its newest claim outranks it.

        If that claim no longer counts, the word does unless the key had ended when it was given.
        """
        claim = self.claim
        if claim is None or claim.overrides.get(record.interval, record.hash) == record.hash:
            return False
        if record.interval > claim.interval:  # no leader says so of a later interval than it claims
            return False
        if self.claimed is None:
            return may_have_overridden(claim, self._membership)
        return record.hash not in (self.claimed.hash, *self._before_the_claim())

    def _before_the_claim(self) -> list[str | None]:
        """The hashes of the records before it, newest first, as far as they are known."""
        shown = (record for copies in self._shown().values() for record, _ in _parsed(copies))
        earlier = self._traced | {each.hash: each.prev_hash for each in shown}
        return leading_to(self.claimed.prev_hash if self.claimed else None, earlier)

    def _trace(self) -> Work[None]:
        """Follow the chain back from the claim, if it must decide about a record and is out of sight."""
        while True:
            known = len(self._traced)
            yield from self._vouch_for_earlier_records()
            if self.claimed and not self.next_lost() and any(map(self._was_given_up, self._successors())):
                chain = self._before_the_claim()
                interval = self.claimed.interval - len(chain)
                if chain[-1] and interval > self._cells.next_interval:
                    self._traced |= yield from self._ask_for_chain(interval, chain[-1])
            if len(self._traced) == known:
                yield from sleep(self._context, timeouts.SUMMON_EVERY_S)
            yield

    def _vouch_for_earlier_records(self) -> Work[None]:
        """If the next record is missing, follow the chain back to it from the genuine ones beyond."""
        first, version = self._cells.next_interval, self._membership.fleet.version
        shown = [] if self.next_lost() else sorted(self._shown().items())
        later = [record for interval, copies in shown if interval > first for record in self._genuine(copies)]
        seen = {record.hash for record in later}
        for record in later:
            interval, name = record.interval - 1, record.prev_hash
            while name and name not in seen and interval >= first and not self.next_lost():
                *found, name = leading_to(name, (yield from self._ask_for_chain(interval, name)))
                if not found:
                    break
                interval -= len(found)
                seen |= set(filter(None, found))
                kept = self._vouched[1] if self._vouched[0] == version else set()
                self._vouched = version, kept | set(filter(None, found))

    def _ask_for_chain(self, interval: int, name: str) -> Work[dict[str, str | None]]:
        self._cells.ask(dict.fromkeys(self._cells.numbers, m.TraceChain(interval, name)))
        yield from until(self._cells.have_replied)
        earlier: dict[str, str | None] = {}
        for reply in self._cells.replies(m.Traced).values():
            with suppress(BadRecord):
                earlier |= {it.hash: it.prev_hash for it in map(parse_header, reply.headers)}
        return earlier

    def _shown(self) -> dict[int, list[m.ShownRecord]]:
        by_interval = defaultdict(list)
        for state in self._cells.states.values():
            for shown in state.lost_records:
                if shown.interval >= self._cells.next_interval:
                    by_interval[shown.interval].append(shown)
        return by_interval

    def _genuine(self, of_one_interval: list[m.ShownRecord]) -> Iterator[Record]:
        """The one that most agents' hosts show comes first."""
        fleet, timetable = self._membership.fleet, self._resources.timetable
        by_hash = defaultdict(list)
        for record, shown in _parsed(of_one_interval):
            by_hash[record.hash].append(shown)
        counted = []
        for copies in by_hash.values():
            record = min((parse_record(each.signed.body) for each in copies), key=lambda it: bool(it.excerpt))
            counted.append((*self._showing(record, copies), record, copies))
        for agents, hosts, record, copies in sorted(counted, key=lambda each: -each[0]):
            if (gate_at := timetable.gate_at(record.interval)) is not None and (
                gate_at != record.gate_closed_at or gate_at > self._time.read() + timeouts.CLOCK_SLACK_S
            ):
                continue
            is_vouched_for = self._vouched[0] == fleet.version and record.hash in self._vouched[1]
            has_countersignature = was_countersigned if is_vouched_for else is_countersigned
            if record.status == "fresh" and not has_countersignature(record, self._membership):
                continue
            granting = self._agents_granting(record)
            several = hosts + (granting > 0) >= min(2, len(fleet.carrying))
            half = 2 * (agents + granting) >= fleet.agent_count
            if is_vouched_for or any(
                self._is_signed(each.signed, by_any_key=several and half) for each in copies
            ):
                yield record

    def _showing(self, record: Record, copies: list[m.ShownRecord]) -> tuple[int, int]:
        """Agents, and hosts. Once it has taken over, a count can only make the leader look again."""
        agents, hosts = sum(each.agents for each in copies), sum(each.hosts for each in copies)
        if self._cells.is_serving or not sample_of(self._membership):
            return agents, hosts
        sampled = self._sampled.showing(record)
        return self._sampled.at_most(agents, sampled), min(hosts, len(sampled))

    def _is_signed(self, signed: m.SignedRecord, by_any_key: bool) -> bool:
        """A concentrator may have gone by another directory, or made the record up."""
        try:
            open_held_record(signed, self._membership)
            return by_any_key or by_key_in_use(signed, self._membership)
        except Rejected:
            return False

    # The witnesses.

    def _objection(self) -> str | None:
        """To going on: with the `next_lost` record if there is one, and otherwise with a new one."""
        first, log_end = self._cells.next_interval, self._log_end
        cells = [self._witnesses_in(cell) for cell in self._cells.numbers]
        if lost := self.next_lost():
            return None if self.is_overridden else self._objection_to_restoring(lost, cells)
        if not self.is_overridden and any(map(self._was_given_up, self._successors())):
            return f"a host holds a record {first} that was given up for another; {self._awaited(cells)}"
        if self.finds_a_loss():
            return f"hosts hold newer records than the ledger, but not {first}; restore a backup"
        if self.is_overridden:
            return None
        answered = self._vouching(cells)
        have_all_answered = 0 < self._agents() <= answered and not any(cell.missing_hosts for cell in cells)
        claimed = self.claimed
        reached = max(log_end.next_interval - 1 if log_end else 0, claimed.interval if claimed else 0)
        if reached > first:
            return (
                f"the auditor's log has reached interval {reached}, so the ledger has lost "
                f"record {first}; {'no host can give it back' if have_all_answered else self._awaited(cells)}"
            )
        if claimed and claimed.interval == first and not self._succeeds(claimed):
            return f"the auditor's record {first} is on another chain: is this the right ledger?"
        if self._may_have_granted_a_doubtful_claim(self._agents() - answered):
            return f"hosts may have granted a record {first} under a replaced key; {self._awaited(cells)}"
        if self._may_have_lost_withdrawn_records(cells):
            return (
                f"hosts have acted on a record {first} that was withdrawn, and the auditor does not vouch "
                "for the ledger's end; start the auditor if it is away, or restore a newer backup"
            )
        has_had_a_moment = self._context.now() > self._began_at + timeouts.AUDITOR_ANSWERS_WITHIN_S
        if self.claim is None and (host := self._membership.unlisted_caller) is not None:
            return f"its directory lacks host {host}, which may hold records, so it waits for the newest"
        if (
            self.claim is None
            and not (has_had_a_moment and self._could_all_call())
            and self._is_overdue(first)
        ):
            return "it gives hosts that its directory may lack a moment to call"
        running = self._sampled.hosts(lambda said: self._sampled.vouches(said) and said.has_run_since)
        still_running = self._sampled.at_most(sum(cell.have_run_since for cell in cells), running)
        have_run = self._has_never_cleared() or 2 * still_running > self._agents()
        if have_all_answered and (log_end or (has_had_a_moment and have_run)):
            return None
        unknown = f"it can't tell whether interval {first} has a record already"
        if log_end is None:
            hosts = "" if have_all_answered else f", and {self._awaited(cells)}"
            return f"{unknown}; it waits for the auditor{hosts}"
        return None if self._are_enough(cells, log_end) else f"{unknown}; {self._awaited(cells)}"

    def _may_have_lost_withdrawn_records(self, cells: list[m.Witnesses]) -> bool:
        """It takes several hosts, so that no one can stop the market."""
        fleet, first, sampled = self._membership.fleet, self._cells.next_interval, self._sampled
        if self.claim and self.claim.interval + 1 >= first:
            return False
        if self._log_end and self._log_end.next_interval >= max(1, first):  # a thief can set the claim back
            return False
        agents, hosts = sum(cell.withdrawn for cell in cells), sum(cell.withdrawn_hosts for cell in cells)
        if sample_of(self._membership):
            signed = sampled.hosts(lambda said: sampled.vouches(said) and said.reached > first)
            agents, hosts = sampled.at_most(fleet.agent_count, signed), len(signed)
        return hosts >= max(1, min(2, len(fleet.carrying))) and 2 * agents >= self._vouching(cells)

    def _vouching(self, cells: list[m.Witnesses]) -> int:
        """The agents whose hosts hold nothing newer, or nothing at all."""
        counted = sum(cell.nothing_newer + cell.empty for cell in cells)
        return self._sampled.at_most(counted, self._sampled.hosts(self._sampled.vouches))

    def _objection_to_restoring(self, lost: Record, cells: list[m.Witnesses]) -> str | None:
        doubt = f"a host holds a record {self._cells.next_interval}, but others may hold another"
        sampled, vouching = self._sampled, self._sampled.hosts(self._sampled.vouches)
        counted = sum(cell.nothing_newer + cell.empty + cell.ahead for cell in cells)
        answered = sampled.at_most(counted, vouching | sampled.hosts(sampled.is_ahead))
        if not self._are_most(answered, self._agents() - answered, cells):
            return f"{doubt}; {self._awaited(cells)}"
        agreeing = sampled.at_most(counted, vouching | sampled.showing(lost))
        all_agree = agreeing == self._agents() and len(self._successors()) == 1
        return None if self._log_end or all_agree else f"{doubt}; it waits for the auditor"

    def _are_enough(self, cells: list[m.Witnesses], log_end: m.LogEnd) -> bool:
        """A host with an empty journal may have lost records too, so it counts only beside the auditor."""
        first = self._cells.next_interval
        holding = self._sampled.hosts(lambda said: self._sampled.vouches(said) and bool(said.head_hash))
        vouching = self._sampled.at_most(sum(cell.nothing_newer for cell in cells), holding)
        empty = self._vouching(cells) - vouching
        missing = self._agents() - vouching - empty
        if log_end.next_interval > first and 0 < log_end.participants <= missing:
            sat_out = np.isin(self._largest_missing(cells), unpack_agents(log_end.packed_left_out)).sum()
            if log_end.participants <= missing - sat_out:
                return False
        if log_end.next_interval >= first or self._has_never_cleared():
            vouching += empty
        return self._are_most(vouching, missing, cells)

    def _are_most(self, agents: int, missing: int, cells: list[m.Witnesses]) -> bool:
        """Or over two thirds of all but the largest missing host's, if that is enough to clear."""
        if agents > missing:
            return True
        fleet, largest = self._membership.fleet, self._largest_missing(cells)
        others = max(0, missing - len(largest))
        homes = fleet.home_count - int(fleet.homes[largest].sum()) - others
        return agents > 2 * others and homes >= fleet.fewest_homes

    def _largest_missing(self, cells: list[m.Witnesses]) -> Index:
        """That host's agents."""
        fleet = self._membership.fleet
        named = {host for cell in cells for host in cell.missing if host < fleet.hosts}
        named |= sample_of(self._membership).keys()  # one that has signed badly is missing too
        each = map(fleet.agents_of, sorted(named - self._sampled.hosts(self._sampled.vouches)))
        return max(each, key=len, default=np.empty(0, np.int32))

    def _agents(self) -> int:
        return self._membership.fleet.agent_count + self._unlisted()

    def _unlisted(self) -> int:
        """At least so many agents were enrolled after this directory, which keeps even those that left."""
        fleet, head = self._membership.fleet, self._cells.head
        if head is None or self._is_directory_newer_than(head):
            return 0
        homes_ever = fleet.agents - int(np.count_nonzero(fleet.generator))
        generators = sum(agent >= fleet.agents for agent in head.generators)
        return max(0, head.homes_enrolled - homes_ever) + generators

    def _is_directory_newer_than(self, record: Record) -> bool:
        """Then it has all of the record's agents, whatever a thief has counted, or dated in the future."""
        now, written_at = self._time.read(), record.committed_at
        if not written_at <= now + timeouts.CLOCK_SLACK_S:
            written_at = record.gate_closed_at
        return written_at + timeouts.CLOCK_SLACK_S < self._membership.signed_at <= now

    def _could_all_call(self) -> bool:
        """An auditor that is only away is no sign of a loss, and must not hold up a failover."""
        if self._log_end is None and not self._has_never_cleared():
            return True
        share_s = timeouts.UNLISTED_CALL_SHARE * self._resources.timetable.deadline_s
        return self._context.now() > self._began_at + min(timeouts.UNLISTED_CALL_S, share_s)

    def _is_overdue(self, interval: int) -> bool:
        timetable = self._resources.timetable
        gate_at = timetable.gate_at(interval)
        return gate_at is not None and gate_at + timetable.deadline_s < self._time.read()

    def _has_never_cleared(self) -> bool:
        return self._cells.head is None or self._cells.head.price is None

    def _witnesses_in(self, number: int) -> m.Witnesses:
        state, cell = self._cells.states.get(number), self._membership.fleet.cell(number)
        if state and state.witnesses:
            return state.witnesses
        named = [cell.host_numbers[host] for host, _ in zip(cell.carrying, range(_HOSTS_NAMED), strict=False)]
        return m.Witnesses(missing_hosts=len(cell.carrying), missing=named)

    def _awaited(self, cells: list[m.Witnesses]) -> str:
        fleet = self._membership.fleet
        if unlisted := self._unlisted():
            return f"its directory lacks {unlisted} of the ledger's agents, so it waits for the newest"
        if not fleet.agent_count:
            return "its directory lists no agents, so it waits for one that does"
        named = sorted((host for cell in cells for host in cell.missing), key=lambda h: -fleet.size_of(h))
        hosts = ", ".join(map(str, sorted(named[:_HOSTS_NAMED])))
        more = sum(cell.missing_hosts for cell in cells) - len(named[:_HOSTS_NAMED])
        agents = fleet.agent_count - sum(cell.nothing_newer + cell.empty for cell in cells)
        said = f"it waits for host{'s' * (len(named) > 1)} {hosts}{f' and {more} more' * (more > 0)}"
        said += f", with {agents} of the {fleet.agent_count} agents"
        if (ahead := sum(cell.ahead for cell in cells)) and not self.next_lost():
            said += (
                f". Hosts of {ahead} hold newer records that it can't verify: is its directory the newest?"
            )
        if forked := sum(cell.forked for cell in cells):
            said += f". Hosts of {forked} are on another chain: is this the right ledger?"
        if self._vouching(cells) < fleet.agent_count - agents:
            unsigned = sample_of(self._membership).keys() - self._sampled.hosts(lambda _: True)
            hosts = ", ".join(map(str, sorted(unsigned)[:_HOSTS_NAMED])) or "none"
            said += f". The hosts' signatures bear out fewer than the concentrators count (lacking: {hosts})"
        return said

    def _ask_the_auditor(self) -> Work[None]:
        auditor = self._resources.auditor
        while True:
            auditor.ask(m.AskLogEnd(self._context.nonce(), self._cells.next_interval))
            while auditor.waiting:
                auditor.tick()
                yield
            with suppress(Refused):
                self._log_end = auditor.take(m.LogEnd)
                self._note_claim(self._log_end.claim)
            yield from sleep(self._context, timeouts.LOOK_AGAIN_S)

    def _note_claim(self, claim: m.Claim | None) -> None:
        """The same one is checked again, since its key may have been revoked meanwhile."""
        if claim != self.claim:
            self.claim_came_late = self._context.now() > self._began_at + timeouts.LOOK_AGAIN_S
        self.claim, self.claimed = claim, self._record_in(claim) if claim else None

    def _record_in(self, claim: m.Claim) -> Record | None:
        record = claimed_record(claim, self._membership)
        return (
            record
            if record and (record.status == "stale" or is_countersigned(record, self._membership))
            else None
        )

    # The operator.

    def _watch(self) -> Work[None]:
        """An override counts only if it is given during this wait, since an old copy may hold an old one."""
        before = None
        while True:
            yield from sleep(self._context, timeouts.LOOK_AGAIN_S)
            head, posted = self._context.do(ReadHead()), self._context.do(ReadOverride())
            yield from until(lambda: head.done and posted.done)  # noqa: B023
            if head.error or posted.error:
                continue
            if head.result() != self._cells.head:
                raise StartOver("the ledger has changed")
            is_new, before = before not in (None, posted.result()), posted.result()
            if is_new and Override.interval_in(before) == self._cells.next_interval:
                log.warning("by the operator's order, going on from interval %d", self._cells.next_interval)
                self.is_overridden = True

    def _report(self, objection: str | None) -> None:
        now = self._context.now()
        if now < self._began_at + timeouts.SAYS_WHOM_AFTER_S:
            return
        if objection and (self.problem is None or now >= self._logged_at + timeouts.SAYS_WHOM_EVERY_S):
            self._logged_at = now
            log.error("writing no record: %s", objection)
        self.problem = objection


def _parsed(shown: Iterable[m.ShownRecord]) -> Iterator[tuple[Record, m.ShownRecord]]:
    for each in shown:
        with suppress(BadRecord):
            yield parse_record(each.signed.body), each


def _repeats_if_stale(record: Record, previous: Record | None) -> bool:
    price, generators = (previous.price, previous.generators) if previous else (None, {})
    return record.status == "fresh" or (record.price, record.generators) == (price, generators)
