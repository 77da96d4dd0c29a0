"""A coordinator's signature on a record says one thing: the ledger holds it."""

from hushgrid.ledger.record import BadRecord, Record, parse_record
from hushgrid.wire.messages import SignedRecord
from hushgrid.wire.world import Membership, Rejected


def sign_record(record: Record, coordinator: int, membership: Membership) -> SignedRecord:
    return SignedRecord(record.body, coordinator, membership.sign(_statement(record)))


def open_record(signed: SignedRecord, membership: Membership) -> Record:
    try:
        record = parse_record(signed.body)
    except BadRecord as error:
        raise Rejected("malformed_record") from error
    if not membership.verify(signed.signer, _statement(record), signed.signature):
        raise Rejected("unsigned_record")
    return record


def _statement(record: Record) -> bytes:
    return b"hushgrid committed " + record.hash.encode()


def by_revoked_key(signed: SignedRecord, membership: Membership) -> bool:
    return False
