"""Keeps the auditor's mirror of a SQLite ledger filled, on a thread of its own. See `ledger.mirror`."""

import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress

from hushgrid.ledger.location import open_reader
from hushgrid.ledger.mirror import fill_mirrors
from hushgrid.protocol.ledger import Unavailable
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.transport.deposits import Deposits
from hushgrid.transport.membership import FileMembership

_EVERY_S = 5.0
_BETWEEN_OFFERS_S = 0.05
"""So a long ledger takes little of either process while an interval clears."""


@contextmanager
def mirroring(config: CoordinatorConfig, membership: FileMembership) -> Iterator[None]:
    """It does nothing for etcd, which has three disks of its own."""
    auditor = Deposits(config, lambda: membership.identity, lambda: membership.directory)
    stopped = threading.Event()

    def fill() -> None:
        while not stopped.wait(_EVERY_S):
            with suppress(Unavailable), closing(open_reader(config.ledger)) as reader:
                for _ in fill_mirrors(reader, lambda offer: auditor.answers_to(offer, _EVERY_S)):
                    if stopped.wait(_BETWEEN_OFFERS_S):
                        return

    if config.ledger.kind != "etcd":
        threading.Thread(target=fill, name="mirror", daemon=True).start()
    try:
        yield
    finally:
        stopped.set()
