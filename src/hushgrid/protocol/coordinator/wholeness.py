"""Whether the ledger is whole, so that a new leader may ask for the next record.

A ledger that was put back to an old copy looks like any other, and a second record for an interval can't be
undone. So a leader first restores all that it can (see `ledger_check`), and then goes by these rules.

1. The ledger ends with the auditor's newest record. Nothing overrides this.
2. No host in reach shows a later record that can be true, as one may if the auditor has run elsewhere.
3. Unless the auditor vouches for its log, hosts with most of the agents must hold nothing newer. A host that
   says it does, and can't show it, counts as silent. So does one on another chain, and so do agents that the
   ledger counts and the directory lacks. Hosts that it lacks get a moment to call. While a record is
   overdue, those that do must be outnumbered by hosts that hold records, beside a log that has the head.
   One that holds records itself is never outnumbered.
4. An empty ledger beside an empty log starts only within a day of the first gate.
5. Every host must answer if no server can have seen the next record: the log has lost its past, and this
   coordinator has not had the ledger in sight since that gate. A record may have reached just one host.

The auditor checks rule 3 again. An override, which is given at the auditor, ends the wait of rules 2 to 5.
"""

from dataclasses import dataclass
from typing import Literal

from hushgrid.protocol.testimony import Testimony, are_enough

Objection = Literal[
    "auditor_is_ahead", "auditor_differs", "unsigned_head",
    "hosts_are_ahead", "unlisted_host", "hosts_may_call", "too_few_witnesses", "late_start", "past_lost",
]  # fmt: skip


@dataclass(frozen=True)
class Evidence:
    next_interval: int
    """The ledger's."""
    head_hash: str | None
    auditors_next_interval: int
    auditors_head_hash: str | None
    auditor_vouches: bool
    """It has not booted since its last record, and no other replica can have signed a later one."""
    log_had_the_head: bool
    """The auditor's log had reached the ledger's end before this leader showed it that."""
    hosts: Testimony
    unlisted_hosts: int
    """At least so many were enrolled after this directory, as a call has shown."""
    is_overdue: bool
    """The deadline of the ledger's next interval has passed."""
    hosts_may_yet_call: bool
    """The log is empty and a record is overdue, so the directory may be old. It has only just asked."""
    is_long_after_the_first_gate: bool
    is_overridden: bool = False
    has_watched_the_ledger: bool = True
    """This coordinator has led since before the next record's gate, and has seen no record lost since."""
    unlisted_holds_records: bool = False
    """A host that the directory lacks has said so. One that only waits for its hand-over holds none."""


def objection(evidence: Evidence) -> Objection | None:
    """Returns why the leader must wait, if it must."""
    if evidence.auditors_next_interval > evidence.next_interval:
        return "unlisted_host" if evidence.hosts.has_unlisted_host else "auditor_is_ahead"
    if evidence.auditors_next_interval < evidence.next_interval:
        return "unsigned_head"
    if evidence.auditors_head_hash != evidence.head_hash:
        return "auditor_differs"
    if evidence.is_overridden:
        return None
    hosts = evidence.hosts
    if hosts.shows_a_later_record:
        return "hosts_are_ahead"
    if evidence.auditor_vouches:
        return None
    has_a_logged_head = evidence.head_hash is not None and evidence.log_had_the_head
    are_outnumbered = has_a_logged_head and hosts.nothing_newer > evidence.unlisted_hosts
    can_be_passed_over = are_outnumbered and not evidence.unlisted_holds_records
    if hosts.has_unlisted_host and evidence.is_overdue and not can_be_passed_over:
        return "unlisted_host"
    if evidence.hosts_may_yet_call:
        return "hosts_may_call"
    if not are_enough(hosts, count_the_empty=evidence.log_had_the_head or not hosts.missing):
        return "too_few_witnesses"
    if evidence.head_hash is None and evidence.is_long_after_the_first_gate:
        return "late_start"
    if not (evidence.log_had_the_head or evidence.has_watched_the_ledger or hosts.have_all_answered):
        return "past_lost"
    return None
