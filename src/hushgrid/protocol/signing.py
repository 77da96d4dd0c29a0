"""A coordinator's signature on a record says one thing: the ledger holds it."""

from hushgrid.fleet.directory import END_OF_TIME
from hushgrid.protocol.messages import SignedRecord
from hushgrid.protocol.record import BadRecord, Record, parse_record
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected


def sign_record(record: Record, coordinator: int, membership: Membership) -> SignedRecord:
    return SignedRecord(record.body, coordinator, membership.sign(_statement(record)))


def open_record(signed: SignedRecord, membership: Membership) -> Record:
    """Raises `Rejected` unless a key signed it that the directory lets sign its interval."""
    record = _parsed(signed)
    if not membership.verify(signed.signer, record.interval, _statement(record), signed.signature):
        raise Rejected("unsigned_record")
    return record


def is_countersigned(record: Record, membership: Membership) -> bool:
    """The auditor's signature says another: it is the one fresh record of its interval."""
    try:
        signature = bytes.fromhex(record.countersignature or "")
    except ValueError:
        return False
    return membership.verify_auditor(record.interval, record.countersigned_part, signature)


def by_revoked_key(signed: SignedRecord, membership: Membership) -> bool:
    """Whether it opens, but only under a key that has since been revoked. A thief could have backdated it."""
    record = _parsed(signed)

    def valid_for(interval: int) -> bool:
        return membership.verify(signed.signer, interval, _statement(record), signed.signature)

    return not valid_for(END_OF_TIME) and valid_for(record.interval)


def _parsed(signed: SignedRecord) -> Record:
    try:
        return parse_record(signed.body)
    except BadRecord as error:
        raise Rejected("malformed_record") from error


def _statement(record: Record) -> bytes:
    return b"hushgrid committed " + record.hash.encode()
