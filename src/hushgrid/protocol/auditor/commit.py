"""The rules of the commit. A record exists once the auditor has signed it, and not before.

1. It signs one record for each interval, fresh or stale, in order. Each follows the last that it signed.
2. It signs only for the coordinator that holds the newest *term*. It gives a new term only when the holder
   has resigned or fallen silent. So leaders on two copies of the ledger can't both write.
3. It never goes back. A log that has lost records takes the newest genuine one that a leader shows it.
   If that comes from a rival of the term's holder, the term ends.
4. If its log may have lost a record (see `recall`), it ends the term and says that the log is in doubt. The
   next leader must then ask the hosts for newer records. The log is whole again with that leader's record.
5. It does not take that leader's word for it. The term's first record needs the hosts' own signatures, on a
   challenge that is new in the term, or else an override that is given here. With replicas every term does.
6. A newest record that is not genuine, and that the log does not know, counts only for the term in which it
   is shown. Only hosts that hold it, or a record that it merely repeats, bear it out, unless nobody holds any
   other.

Each function gives the `ChainEnd` that must be in the log before the answer is sent, or raises `Refused`.
"""

from collections.abc import Callable

from msgspec.structs import replace

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.auditor.log import ChainEnd, Newest
from hushgrid.protocol.auditor.rules import Refused
from hushgrid.protocol.messages import AskTerm, Witnessed
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import Proof
from hushgrid.protocol.testimony import is_a_repeat, is_borne_out
from hushgrid.protocol.world import Membership


def in_doubt(logged: ChainEnd, noted: ChainEnd) -> ChainEnd:
    """Rules 3 and 4. `noted` is the furthest that this replica remembers."""
    further = max(logged.proved, noted, key=lambda end: end.next_interval)
    term = max(logged.term, noted.term) + 1
    return ChainEnd(term, head=further.head, body=further.body, inherited=logged.inherited)


def with_term(end: ChainEnd, coordinator: int, request: AskTerm, is_free: bool, now: float) -> ChainEnd:
    """Rule 2. `is_free` says that the holder has resigned or fallen silent.

    A term's number is at least the time, so that numbers rise even if the log is lost.
    """
    if request.term is not None:
        check_term(end, coordinator, request.term)
        return end
    if (end.holder, end.asked_with) == (coordinator, request.nonce):
        return end
    if not is_free:
        check_no_other_leads(end, coordinator)
    term = max(end.term + 1, int(now))
    return replace(
        end.proved, term=term, holder=coordinator, asked_with=request.nonce, challenge=0, is_overridden=False
    )


def with_head(end: ChainEnd, shown: Record, proof_of: Callable[[Record], Proof], is_due: bool) -> ChainEnd:
    """Rules 3 and 6. `is_due` says that the record's gate has closed.

    One that is less than genuine may be forged. So it is taken only where it can be true: the log is in
    doubt, and its own head has no better proof.
    """
    if shown.interval < end.next_interval:
        return end
    proof, needed = proof_of(shown), proof_of(end.record) if end.record else Proof.EARLIER_RELEASE
    may_be_true = is_due and not end.is_whole and proof >= max(needed, Proof.EARLIER_RELEASE)
    if proof is Proof.GENUINE or (may_be_true and shown.hash == end.inherited):
        return replace(end.proved, head=shown.header, is_whole=False, is_overridden=False)
    return replace(end, unproved=shown.header, is_overridden=False) if may_be_true else end


def with_challenge(end: ChainEnd, is_alone: bool, nonce: int) -> ChainEnd:
    """Rule 5, for an end that has a new term or a new head."""
    return end if end.challenge or (end.is_whole and is_alone) else replace(end, challenge=nonce or 1)


def with_override(end: ChainEnd, first_given_up: int) -> ChainEnd:
    """Rule 5. It can't give up a record that the auditor knows of."""
    if first_given_up != end.next_interval:
        raise Refused("out_of_turn")
    return replace(end, is_overridden=True)


def with_record(end: ChainEnd, record: Record) -> ChainEnd:
    """Rules 1 and 4."""
    return ChainEnd(end.term, end.holder, end.asked_with, record.header, is_whole=True)


def with_outlooks(record: Record, newest: Newest) -> Record:
    """Each record repeats the newest that were signed. A ledger of an earlier release may lack them."""
    in_the_head = newest.end.record.outlooks if newest.end.record else []
    in_the_log = list(newest.log.outlooks[-2:]) if newest.log else []
    newer = max(in_the_head, in_the_log, key=lambda each: [last.first_interval for last in each[-1:]])
    return replace(record, outlooks=newer)


def check_term(end: ChainEnd, coordinator: int, term: int) -> None:
    """Rule 2."""
    if (end.holder, end.term) != (coordinator, term):
        raise Refused("not_leading")


def check_witnessed(
    end: ChainEnd, shown: Witnessed | None, membership: Membership, new_hosts: list[int]
) -> None:
    """Rules 5 and 6."""
    if end.is_overridden or not end.challenge:
        return
    if not (shown and is_borne_out(shown, end.challenge, end.record, end.head_is, membership, new_hosts)):
        raise Refused("unwitnessed")


def check_no_other_leads(end: ChainEnd, coordinator: int) -> None:
    """Rule 2. It holds for openings too, since a deposed leader's would bind its successor."""
    if end.holder not in (None, coordinator):
        raise Refused("not_leading")


def check_is_next(end: ChainEnd, interval: int) -> None:
    """Rule 1. An interval that was begun out of turn would shut out the records before it."""
    if end.record and interval != end.next_interval:
        raise Refused("out_of_turn")


def check_follows(newest: Newest, record: Record, timetable: Timetable, now: float) -> None:
    """Rule 1."""
    if not record.follows(newest.end.record) or record.interval < newest.reached:
        raise Refused("out_of_turn")
    gate_at = timetable.gate_at(record.interval)
    if gate_at is not None and now < gate_at:
        raise Refused("outside_its_time")
    if not timetable.has_gate(record.interval, record.gate_closed_at):
        raise Refused("malformed")


def check_repeats(end: ChainEnd, record: Record) -> None:
    """A stale record repeats the last schedule."""
    if not is_a_repeat(record, end.record):
        raise Refused("new_schedule")
