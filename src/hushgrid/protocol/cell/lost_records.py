"""Records that hosts hold and the ledger does not: the evidence from which a ledger is healed.

A key that has been revoked may have been stolen, and its thief may date a record as it likes. So a record
that only such a key vouches for counts once two hosts have shown it.
An excerpt shows that a record is lost, but can't replace it.
"""

from collections import defaultdict

from hushgrid.protocol.messages import SignedRecord
from hushgrid.protocol.signing import by_revoked_key, open_record
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

_MAX_KEPT = 1024


class LostRecords:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._version = membership.fleet.version
        self._shown_by: defaultdict[SignedRecord, set[int]] = defaultdict(set)
        self._believed: dict[int, SignedRecord] = {}

    def offer(self, host: int, records: list[SignedRecord]) -> None:
        for signed in records:
            self._shown_by[signed].add(host)
            self._weigh(signed)

    def from_interval(self, first: int) -> dict[int, SignedRecord]:
        """Those that are believed, by interval."""
        if self._version != self._membership.fleet.version:
            self._version, self._believed = self._membership.fleet.version, {}
            for signed in list(self._shown_by):
                self._weigh(signed)
        self._believed = {
            interval: record for interval, record in self._believed.items() if interval >= first
        }
        if not self._believed and len(self._shown_by) > _MAX_KEPT:
            self._shown_by.clear()
        return self._believed

    def _weigh(self, signed: SignedRecord) -> None:
        try:
            record = open_record(signed, self._membership)
        except Rejected:
            del self._shown_by[signed]
            return
        witnesses_needed = min(2, len(self._membership.fleet.carrying))
        is_believed = len(self._shown_by[signed]) >= witnesses_needed or not by_revoked_key(
            signed, self._membership
        )
        if is_believed and (record.excerpt is None or record.interval not in self._believed):
            self._believed[record.interval] = signed
