"""A leader *claims* an interval for its record before it appends that.

A store's lease and compare-and-swap keep out other leaders on that store, and know nothing of a copy of it.
The auditor and the hosts are the same for all.

1. The auditor keeps the newest claim, and grants one in each interval.
2. A new leader reads that claim as it takes over, and may replace it. It then claims the same record, since
   some store may hold it. A fresh one that has missed its deadline gives way to a stale one, unless its
   leader went on to say that it was appended, or had another store, where it may have been.
3. If the auditor does not grant it in time, hosts with most of the agents may. So stale records go on.
   Hosts keep the claim as the auditor does, and a new leader reads theirs too. They are asked about every
   record, since a leader without the auditor may write another before this one has reached them.
4. A leader that meets any other claim has been overtaken, and starts over. If it then finds that hosts have
   followed a record which its store lacks, the other leader has another store. It stands aside for that one.

Claims are signed, so no witness can make up a record, or stop a leader with a false rival.
"""

import logging
import math
from collections.abc import Generator
from contextlib import suppress

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.auditor_link import Refused
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid.protocol.coordinator.jobs import Work, sleep
from hushgrid.protocol.coordinator.resources import Resources, StartOver
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import claimed_record, sign_claim

log = logging.getLogger(__name__)

_ANOTHER_STORE = (
    "hosts follow records that another coordinator has written to another store. Stop whichever of the two "
    "is not meant to run; see the runbook, under 'Two stores'"
)


class Overtaken(StartOver):
    def __init__(self, interval: int, pause_s: float, times: int = 1) -> None:
        """`pause_s` is for the other leader's record to reach the hosts. `times` is in this interval."""
        super().__init__(f"another leader has claimed interval {interval}")
        self.interval, self.pause_s, self.times = interval, pause_s, times


class Claims:
    """Of one term as leader."""

    def __init__(self, resources: Resources, overtaken: Overtaken | None) -> None:
        self._overtaken = overtaken
        self._resources = resources
        self._context = resources.context
        self._membership = resources.membership
        self._auditor = resources.auditor_for_claims
        self._term = self._context.nonce()
        self._attempts = 0
        self._replaces: m.Claim | None = None
        self._asking: tuple[Record, m.Claim, Work[None]] | None = None
        """The auditor. It outlasts a poll of the hosts, or a slow one's answer would never count."""
        self._granted: Record | None = None
        """By the auditor. The hosts' grant does not last."""
        self._appended: Record | None = None
        self._has_gone_without = False
        """The hosts granted the last claim, so the auditor may not be worth a wait."""
        self._is_overridden = False
        self._overridden_at: int | None = None
        self._overrides: dict[int, str] = {}
        self.problem: str | None = None

    def take_over(self, claim: m.Claim | None, is_overridden: bool) -> None:
        """`claim` is the auditor's newest, as it was while the witnesses vouched for the ledger."""
        self._replaces, self._is_overridden = claim, is_overridden
        self._overridden_at = claim.interval if claim and claim.interval in claim.overrides else None

    def inherit(self, claim: m.Claim, record: Record, lacks_the_pass: bool) -> None:
        """Only the store that the claim was made for can show that its record was never appended."""
        if claim.is_appended or (claim.is_pass_saved and lacks_the_pass):
            self._appended = record

    def was_appended(self, record: Record) -> bool:
        """To some store, by this leader or the last. Or it may have been, to another store."""
        return record == self._appended

    def make(self, record: Record, cells: Cells, deadline_at: float) -> Work[bool]:
        """One attempt. Whether it may be appended. Raises `Overtaken`."""
        if record is self._granted:
            return True
        if self._asking is None or self._asking[0] is not record:
            claim = self._claim_for(record)
            self._asking = record, claim, self._ask_the_auditor(claim)
        _, claim, of_auditor = self._asking
        of_hosts = self._ask_the_hosts(claim, cells, self._context.now() - deadline_at)
        while next(of_auditor, True) is None:
            if (are_granting := next(of_hosts)) is not None:
                return are_granting
            yield
        left_s = deadline_at - self._context.now()
        can_be_late = record.status == "fresh" and not self.was_appended(record)
        within_s = min(timeouts.TELL_HOSTS_S, timeouts.TELL_HOSTS_SHARE * left_s if can_be_late else math.inf)
        yield from self._tell_the_hosts(claim, cells, within_s)
        self._granted, self.problem, self._has_gone_without = record, None, False
        return True

    def note_appended(self, record: Record) -> None:
        """The auditor is told once, and not waited for."""
        self._overrides = self._overrides_with(record)
        self._appended = record
        self._ask_to_write(self._claim_for(record))

    def stand_aside(self) -> Work[None]:
        """Until the other leader has claimed nothing for longer than an interval can take."""
        timetable, newest, quiet_since = self._resources.timetable, None, self._context.now()
        quiet_s = (timetable.period_s or 0.0) + timetable.deadline_s + timeouts.CLAIM_OVERDUE_S
        self.problem, logged_at = _ANOTHER_STORE, -math.inf
        while (now := self._context.now()) < quiet_since + quiet_s:
            if now >= logged_at + timeouts.SAYS_WHOM_EVERY_S:
                logged_at = now
                log.error("writing no record: %s", self.problem)
            self._auditor.ask(m.AskLogEnd(self._context.nonce(), 0))
            yield from sleep(self._context, timeouts.LOOK_AGAIN_S)
            with suppress(Refused):
                claim = self._auditor.take(m.LogEnd).claim
                if claim and claimed_record(claim, self._membership) and claim.interval != newest:
                    newest, quiet_since = claim.interval, self._context.now()
        self._auditor.drop()
        self.problem = None

    def _claim_for(self, record: Record) -> m.Claim:
        self._attempts += 1
        took_part = self._resources.took_part.get(record.pass_id, b"") if record.pass_id is not None else b""
        claim = m.Claim(
            self._term,
            self._attempts,
            record.interval,
            record.body,
            took_part,
            is_appended=self.was_appended(record),
            overrides=self._overrides_with(record),
            is_pass_saved=record.status == "fresh" and record.pass_id in self._resources.saved_passes,
        )
        return sign_claim(claim, self._resources.number, self._membership)

    def _overrides_with(self, record: Record) -> dict[int, str]:
        """The first record after the operator's order, also if the leader that had it wrote none."""
        is_first = self._is_overridden or record.interval == self._overridden_at
        return self._overrides or ({record.interval: record.hash} if is_first else {})

    def _ask_to_write(self, claim: m.Claim) -> None:
        replaces = self._replaces.name if self._replaces else None
        self._auditor.ask(m.AskToWrite(self._context.nonce(), claim.interval, claim, replaces))

    def _ask_the_auditor(self, claim: m.Claim) -> Work[None]:
        """Until it grants the claim."""
        while True:
            self._ask_to_write(claim)
            while self._auditor.waiting:
                self._auditor.tick()
                yield
            with suppress(Refused):
                if (other := self._auditor.take(m.MayWrite).unless) is None:
                    return
                if self._is_a_rival(other, claim):
                    raise Overtaken(claim.interval, timeouts.LOOK_AGAIN_S)
                self._replaces = other
            yield from sleep(self._context, timeouts.LEDGER_RETRY_S)

    def _is_a_rival(self, other: m.Claim, own: m.Claim) -> bool:
        """The operator's order also gives up what an auditor that was away then has kept."""
        is_known = other.term == own.term or (self._replaces and other.name == self._replaces.name)
        if is_known or other.interval < own.interval or (self._is_overridden and self._granted is None):
            return False
        return claimed_record(other, self._membership) is not None

    def _tell_the_hosts(self, claim: m.Claim, cells: Cells, within_s: float) -> Work[None]:
        """The auditor has granted it, so hosts can neither hold it up nor make it start over twice."""
        granting, refusing = yield from cells.poll(claim, within_s)
        if not self._times_overtaken(claim) and not self._is_overridden:
            self._check_refusals(claim, granting, refusing)

    def _times_overtaken(self, claim: m.Claim) -> int:
        return self._overtaken.times if self._overtaken and self._overtaken.interval == claim.interval else 0

    def _check_refusals(self, claim: m.Claim, granting: int, refusing: int) -> None:
        """Raises `Overtaken` if it is they that leave it without most of the agents."""
        agents = self._membership.fleet.agent_count
        if 2 * granting <= agents < 2 * (granting + refusing):  # two that share the hosts must not meet again
            spread_s = self._context.nonce() % (2 * int(timeouts.GRANT_STANDS_S))
            raise Overtaken(
                claim.interval, timeouts.LOOK_AGAIN_S + spread_s, self._times_overtaken(claim) + 1
            )

    def _ask_the_hosts(
        self, claim: m.Claim, cells: Cells, overdue_s: float
    ) -> Generator[bool | None, None, None]:
        """Yields None until they have answered.

        A leader that does reach the auditor decides by the deadline, and its record gets a moment to arrive.
        A slow auditor gets longer after each refusal, or a large host could repeat one for ever.
        """
        is_late = not self._auditor.replicas or self._has_gone_without
        wait_s = timeouts.AUDITOR_ANSWERS_WITHIN_S - (max(0.0, overdue_s) if is_late else 0.0)
        if not is_late:
            wait_s *= 1 + self._times_overtaken(claim)
        yield from sleep(self._context, wait_s)
        lapse_at = self._context.now() + timeouts.GRANT_STANDS_S
        granting, refusing = yield from cells.poll(claim, timeouts.POLL_S)
        if self._context.now() >= lapse_at:  # it was paused, and they may since have granted it to another
            yield False
        self._check_refusals(claim, granting, refusing)
        agents = self._membership.fleet.agent_count
        if 2 * granting > agents:
            self.problem, self._has_gone_without = None, True
            yield True
        self.problem = (
            f"another store may have a record {claim.interval}; it waits for the auditor, or for hosts with "
            f"most of the agents. Those of {granting} of the {agents} have answered"
        )
        yield from sleep(self._context, timeouts.LEDGER_RETRY_S)
        yield False
