"""A coordinator's side of the enrolment service's hand-over, which goes through the first pair of brokers."""

from collections.abc import Callable

from hushgrid.fleet.broker_access import ENROLMENT
from hushgrid.system.errors import Rejected
from hushgrid.transport.fetching import MOST_FRAME_BYTES, Send, is_about_parts
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.parts import Parts


class HandOver:
    def __init__(self, membership: FileMembership, ask: Send, drop: Callable[[str], None]) -> None:
        self._membership = membership
        self._ask = ask
        self._drop = drop
        self._parts = Parts(MOST_FRAME_BYTES)

    def hear(self, payload: bytes) -> None:
        if (whole := self._parts.add(payload)) is None:
            return
        fetcher = self._membership.fetcher
        if is_about_parts(whole):
            self._try(lambda: fetcher.hear(ENROLMENT, whole, lambda _: None))  # the service asks nothing
        elif hashes := self._membership.to_fetch(whole):
            self._membership.note_index(whole)
            fetcher.fetch(ENROLMENT, hashes, self._ask, lambda: self._adopt(whole))
        else:
            self._adopt(whole)

    def _adopt(self, signed: bytes) -> None:
        self._try(lambda: self._membership.adopt(signed))

    def _try(self, step: Callable[[], None]) -> None:
        try:
            step()
        except Rejected as error:
            self._drop(str(error))
