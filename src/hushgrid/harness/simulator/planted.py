"""Bugs planted on purpose, to show that the simulator catches them. Each patches code only while in use."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import Any
from unittest.mock import patch

import numpy as np

from hushgrid.consensus.certificate import Totals, certify
from hushgrid.consensus.settlement import Fact, Settlement
from hushgrid.coordinator.leader import Leader
from hushgrid.harness.simulator.stores import Disk, VirtualLedger
from hushgrid.ledger.record import Record


def _sign_before_commit() -> AbstractContextManager[object]:
    append = Leader._append

    def hasty(leader: Leader, record: Record) -> Iterator[None]:
        leader.delivery.broadcast(record, dict(leader.delivery.hosts), newest=True)
        yield from append(leader, record)

    return patch.object(Leader, "_append", hasty)


def _skip_the_fsync() -> AbstractContextManager[object]:
    return patch.object(Disk, "sync", lambda *_: None)


def _skip_the_fencing() -> AbstractContextManager[object]:
    return patch.object(VirtualLedger, "may_append", lambda *_: True)


def without_facts(*dropped: Fact) -> AbstractContextManager[object]:
    add_up = Settlement._sum
    return patch.object(
        Settlement, "_sum", lambda self, fact: add_up(self, fact) * np.int64(fact not in dropped)
    )


def without_certificate() -> AbstractContextManager[object]:
    def trusting(*arguments: Any) -> Totals:
        totals = certify(*arguments)
        return Totals(totals.at_probes_kw, totals.size_kw, 0.0)

    return patch("hushgrid.coordinator.coordinator_pass.certify", trusting)


BUGS: dict[str, Callable[[], AbstractContextManager[object]]] = {
    "sign-before-commit": _sign_before_commit,
    "skip-the-fsync": _skip_the_fsync,
    "skip-the-fencing": _skip_the_fencing,
    "drop-a-correction": lambda: without_facts(Fact.OPEN_SENT),
}
