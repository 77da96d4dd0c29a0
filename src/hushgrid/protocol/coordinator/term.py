"""A leader's side of its term, which the auditor numbers: see `auditor.commit`."""

import logging

from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.auditor_link import Refused
from hushgrid.protocol.coordinator.resources import Resources, StartOver
from hushgrid.protocol.record import Record, parse_record
from hushgrid.protocol.signing import sign_record
from hushgrid.protocol.work import Work, sleep, until

log = logging.getLogger(__name__)

_ANOTHER_LEADS = (
    "the auditor serves another coordinator, which must have another store. Stop whichever of the two is not "
    "meant to run; see the runbook, under 'Two stores'"
)


class Term:
    """Asks for a term, and renews it. `tick` raises `StartOver` once the auditor has ended it."""

    said: m.Term
    """The auditor's newest answer, from the first `take` on."""

    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._context = resources.context
        self._auditor = resources.auditor_for_terms
        self._number: int | None = None
        self._began_at = self._context.now()
        self._is_refused = False
        self._logged: str | None = None
        self._head: Record | None = None
        """The ledger's newest record, until the auditor has it."""
        self._renewing: Work[None] | None = None
        self.witnessed: m.Witnessed | None = None
        """What the hosts said as it took over, until the term has its first record."""

    @property
    def problem(self) -> str | None:
        """Why it has no term, once that has taken longer than is usual."""
        if self._number is not None or self._context.now() < self._began_at + timeouts.SAYS_WHOM_AFTER_S:
            return None
        return _ANOTHER_LEADS if self._is_refused else "it waits for the auditor, which signs every record"

    @property
    def is_anothers(self) -> bool:
        return self.problem == _ANOTHER_LEADS

    def take(self, head: Record | None) -> Work[None]:
        """Waits until it has the term, and the auditor has been shown this record."""
        self._head, self._renewing = head, None
        while not (yield from self._ask()):
            yield from sleep(self._context, timeouts.RENEW_TERM_EVERY_S)
        self._renewing = self._renew()

    def ask_to_countersign(
        self, record: Record, proof: m.ProofOfTotals | None = None
    ) -> m.AskCountersignature:
        witnessed = self.witnessed if self.said.challenge else None
        return m.AskCountersignature(
            self._context.nonce(), record.interval, record.body, self.said.number, proof, witnessed
        )

    def countersigned(
        self, record: Record, proof: m.ProofOfTotals | None = None, steps: dict[int, m.Steps] | None = None
    ) -> Work[Record]:
        """Returns the interval's one record, or raises `Refused`."""
        resources, request = (
            self._resources,
            replace(self.ask_to_countersign(record, proof), steps=steps or {}),
        )
        try:
            return parse_record((yield from resources.auditor.answer(request, m.Countersignature)).record)
        except Refused as refusal:
            if refusal.args != ("malformed",) or (plain := record.without_the_newest_fields()) == record:
                raise
        plain = sign_record(plain, resources.number, resources.membership)
        return (yield from self.countersigned(plain, proof, steps))

    def until_answered(self) -> Work[None]:
        """Waits while the auditor is away."""
        yield from until(lambda: self._auditor.stale_reason is None)

    def tick(self) -> None:
        self._auditor.tick()
        if self.problem not in (None, self._logged):
            self._logged = self.problem
            log.error("writing no record: %s", self.problem)
        if self._renewing:
            next(self._renewing)

    def _renew(self) -> Work[None]:
        while True:
            yield from sleep(self._context, timeouts.RENEW_TERM_EVERY_S)
            yield from self._ask()

    def _ask(self) -> Work[bool]:
        head = self._head
        request = m.AskTerm(self._context.nonce(), 0, self._number, head.header if head else None)
        try:
            self.said = yield from self._auditor.answer(request, m.Term)
        except Refused:
            if self._number is not None:
                raise StartOver("the auditor has ended its term") from None
            self._is_refused = True
            return False
        self._number = self.said.number
        if head and self.said.head == head.header:
            self._head = None
        return True
