"""A coordinator's signature on a record says one thing: the ledger holds it."""

import hashlib

import msgspec

from hushgrid.fleet.directory import END_OF_TIME, MAX_AGENTS, NO_INTERVAL
from hushgrid.market.outlook import FIRST_OUTLOOK, HOUR, SignedOutlook
from hushgrid.protocol.messages import (
    AskGrant,
    Claim,
    Hello,
    HelloSummary,
    HostSignature,
    SignedRatio,
    SignedRecord,
)
from hushgrid.protocol.record import BadRecord, Record, hash_of, header_of, parse_record
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

_ENROLLED_SINCE = 1 << 20
"""A record may be from a newer directory than this node's, and name so many more agents. A cell's
does not say how many there are."""
_DIGEST_BYTES = 16


def sign_record(record: Record, coordinator: int, membership: Membership) -> SignedRecord:
    return SignedRecord(record.body, coordinator, membership.sign(_statement(record.body)))


def open_record(signed: SignedRecord, membership: Membership) -> Record:
    """Raises `Rejected` unless a key signed it that the directory lets sign its interval, for this ledger."""
    return _opened(signed, membership, any_place=False)


def open_held_record(signed: SignedRecord, membership: Membership) -> Record:
    """One that a host has followed. Devices have acted on it, so no move of the ledger can take it back."""
    return _opened(signed, membership, any_place=True)


def open_withdrawn_record(signed: SignedRecord, membership: Membership) -> Record:
    """Its key may have ended, so it may be a thief's. Only a genuine later record can vouch for it."""
    return _parsed(signed, membership, NO_INTERVAL)


def was_countersigned(record: Record, membership: Membership) -> bool:
    """Likewise, by any key that the auditor has had."""
    return _is_auditors(record.countersignature or "", NO_INTERVAL, record.countersigned_part, membership)


def is_countersigned(record: Record, membership: Membership) -> bool:
    """The auditor's signature says another: it is the one fresh record of its interval."""
    return _is_auditors(record.countersignature or "", record.interval, record.countersigned_part, membership)


def outlook_for(interval: int, newest: Record | None, membership: Membership) -> SignedOutlook:
    """The one that applies. Any of the hour's records before that interval gives the same."""
    for outlook in reversed(newest.outlooks if newest else []):
        if outlook.first_interval <= interval and is_signed_outlook(outlook, membership):
            return outlook
    return FIRST_OUTLOOK


def is_signed_outlook(outlook: SignedOutlook, membership: Membership) -> bool:
    return _is_auditors(outlook.signature, outlook.first_interval - HOUR, outlook.signed_part, membership)


def by_key_in_use(signed: SignedRecord, membership: Membership) -> bool:
    """Whether it opens under its signer's newest key, and that stands. A thief could have kept any other."""
    _parsed(signed, membership)
    return _is_signed(signed, END_OF_TIME, membership)


def by_key_that_had_ended(signed: SignedRecord, membership: Membership) -> bool:
    """Whether a key that the directory lists signed it, but for an interval that it may not sign."""
    return not _is_signed(signed, _parsed(signed, membership).interval, membership)


def sign_claim(claim: Claim, coordinator: int, membership: Membership) -> Claim:
    signature = membership.sign(_claim_statement(claim), as_certified=True)
    return msgspec.structs.replace(
        claim, signer=coordinator, signature=signature, certificate=membership.certificate
    )


def claimed_by_key_in_use(claim: Claim, membership: Membership) -> bool:
    return membership.verify(claim.signer, END_OF_TIME, _claim_statement(claim), claim.signature, True)


def may_have_overridden(claim: Claim, membership: Membership) -> bool:
    """Whether its key could still sign when the auditor was last told of an override."""
    statement = _claim_statement(claim)
    return membership.verify(claim.signer, claim.overridden_in, statement, claim.signature, True)


def claimed_record(claim: Claim, membership: Membership) -> Record | None:
    """None unless its signer's newest key has signed the claim, or another with which it could still lead."""
    if not claimed_by_key_in_use(claim, membership) and not membership.verify_coordinator(
        claim.signer, claim.certificate, _claim_statement(claim), claim.signature
    ):
        return None
    try:
        record = parse_record(claim.record)
    except BadRecord:
        return None
    return record if record.interval == claim.interval else None


def is_rival(other: Claim, own: Claim, membership: Membership) -> bool:
    """Whether another leader has claimed that interval, or a later one, for another record."""
    if other.term == own.term or other.interval < own.interval or other.record == own.record:
        return False
    return claimed_record(other, membership) is not None


def sign_request(request: AskGrant, membership: Membership) -> AskGrant:
    signature = membership.sign(_request_statement(request), as_certified=True)
    return msgspec.structs.replace(request, signature=signature)


def is_a_leaders(request: AskGrant, membership: Membership) -> bool:
    """On the same terms as a claim."""
    claim, signed = request.claim, (_request_statement(request), request.signature)
    return membership.verify(claim.signer, END_OF_TIME, *signed, True) or membership.verify_coordinator(
        claim.signer, claim.certificate, *signed
    )


def sign_as_host(statement: bytes, membership: Membership) -> HostSignature:
    return HostSignature(membership.sign(statement), membership.certificate)


def is_signed_by(host: int, statement: bytes, signed: HostSignature | None, membership: Membership) -> bool:
    return signed is not None and membership.verify_host(
        host, signed.certificate, statement, signed.signature
    )


def grant_statement(claim: Claim) -> bytes:
    return b"hushgrid granted " + msgspec.msgpack.encode([claim.interval, *claim.name])


def hello_statement(spell: int, records_from: int, summary: HelloSummary) -> bytes:
    unsigned = msgspec.structs.replace(summary, signed=None)
    return b"hushgrid hello " + msgspec.msgpack.encode([spell, records_from, unsigned])


def summary_of(hello: Hello) -> HelloSummary:
    return HelloSummary(
        hello.standing.next_interval,
        hello.head_hash,
        hello.has_run_since,
        [record_digest(each.body) for each in hello.records],
        claim_digest(hello.granted) if hello.granted else None,
        hello.signed,
        hello.reached,
    )


def record_digest(body: bytes) -> bytes:
    """The same for an excerpt."""
    return hashlib.sha256(header_of(body)).digest()[:_DIGEST_BYTES]


def claim_digest(claim: Claim) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(claim)).digest()


def sign_ratio(pass_id: int, columns: list[int], membership: Membership) -> SignedRatio:
    return SignedRatio(columns, membership.sign(_ratio_statement(pass_id, columns)), membership.certificate)


def is_ratio_of(host: int, pass_id: int, ratio: SignedRatio, membership: Membership) -> bool:
    statement = _ratio_statement(pass_id, ratio.columns)
    return membership.verify_host(host, ratio.certificate, statement, ratio.signature)


def _claim_statement(claim: Claim) -> bytes:
    signed = [claim.term, claim.attempt, claim.interval, claim.record, claim.took_part, claim.is_appended]
    signed.append(claim.is_pass_saved)
    return b"hushgrid claimed " + hashlib.sha256(msgspec.msgpack.encode(signed)).hexdigest().encode()


def _request_statement(request: AskGrant) -> bytes:
    unsigned = msgspec.msgpack.encode(msgspec.structs.replace(request, signature=b""))
    return b"hushgrid asks a grant " + hashlib.sha256(unsigned).hexdigest().encode()


def _ratio_statement(pass_id: int, columns: list[int]) -> bytes:
    return b"hushgrid ratio " + msgspec.msgpack.encode([pass_id, columns])


def _is_auditors(signature: str, interval: int, data: bytes, membership: Membership) -> bool:
    try:
        return membership.verify_auditor(interval, data, bytes.fromhex(signature))
    except ValueError:
        return False


def _opened(signed: SignedRecord, membership: Membership, any_place: bool) -> Record:
    record = _parsed(signed, membership)
    if not _is_signed(signed, record.interval, membership, any_place):
        raise Rejected("unsigned_record")
    return record


def _parsed(signed: SignedRecord, membership: Membership, interval: int = 0) -> Record:
    """The signature is checked before anything is unpacked. A key that may sign any interval may sign 0."""
    if not _is_signed(signed, interval, membership):
        raise Rejected("unsigned_record")
    fleet = membership.fleet
    try:
        return parse_record(signed.body, MAX_AGENTS if fleet.part else fleet.agents + _ENROLLED_SINCE)
    except BadRecord as error:
        raise Rejected("malformed_record") from error


def _is_signed(signed: SignedRecord, interval: int, membership: Membership, any_place: bool = True) -> bool:
    return membership.verify(signed.signer, interval, _statement(signed.body), signed.signature, any_place)


def _statement(body: bytes) -> bytes:
    return b"hushgrid committed " + hash_of(body).encode()
