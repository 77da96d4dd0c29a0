"""Bugs planted on purpose, to show that the simulator catches them.

Each patches the product, and only while in use. A bug in the simulator's own disk or ledger would prove
nothing about the code that is shipped.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any
from unittest.mock import patch
from weakref import WeakKeyDictionary

import numpy as np

from hushgrid.consensus.recovery import Fact, Recovery
from hushgrid.protocol.coordinator.jobs import Work
from hushgrid.protocol.coordinator.leader import Leader
from hushgrid.protocol.messages import Deliver
from hushgrid.protocol.record import Record
from hushgrid.services.host.store import Store


def _deliver_before_appending() -> AbstractContextManager[object]:
    append = Leader._append

    def hasty(leader: Leader, record: Record) -> Work[None]:
        for cell in leader._resources.concentrator.cells.values():
            cell.delivery.broadcast(Deliver([record.body], newest=True, greeted=2**62))
        return append(leader, record)

    return patch.object(Leader, "_append", hasty)


def _answer_before_saving() -> AbstractContextManager[object]:
    """A host answers the roll call at once, and saves its bids only when it needs them again."""
    note = Store.note
    unsaved: WeakKeyDictionary[Store, tuple[Any, ...]] = WeakKeyDictionary()

    def put_off(store: Store, *arguments: Any) -> None:
        unsaved[store] = arguments

    def saving_first(job: Callable[..., Any]) -> Callable[..., Any]:
        def run(store: Store, *arguments: Any) -> Any:
            if store in unsaved:
                note(store, *unsaved.pop(store))
            return job(store, *arguments)

        return run

    return patch.multiple(Store, note=put_off, follow=saving_first(Store.follow))


def without_facts(*dropped: Fact) -> AbstractContextManager[object]:
    add_up = Recovery._sum
    return patch.object(
        Recovery, "_sum", lambda self, fact: add_up(self, fact) * np.int64(fact not in dropped)
    )


@contextmanager
def without_certificate() -> Iterator[None]:
    """A cell checks it, the leader checks the checksum again, and the auditor checks the receipts."""
    with (
        patch("hushgrid.protocol.cell.cell_pass.is_exact", lambda *_: True),
        patch("hushgrid.protocol.coordinator.sealed_totals.SealedTotals.is_damaged", lambda _: False),
        patch("hushgrid.protocol.coordinator.unsealing.Unsealing.is_damaged", lambda _: False),
        patch("hushgrid.consensus.receipts.FoldCheck.passes", True),
        patch("hushgrid.consensus.receipts.bear_out", lambda *_: True),
    ):
        yield


BUGS: dict[str, Callable[[], AbstractContextManager[object]]] = {
    "deliver-before-appending": _deliver_before_appending,
    "answer-before-saving": _answer_before_saving,
    "drop-a-correction": lambda: without_facts(Fact.OPEN_SENT),
}
