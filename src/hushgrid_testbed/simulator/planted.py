"""Bugs planted on purpose, to show that the simulator catches them.

Each patches the product, and only while in use. A bug in the simulator's own disk or ledger would prove
nothing about the code that is shipped.
"""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any
from unittest.mock import patch
from weakref import WeakKeyDictionary

import numpy as np

from hushgrid.consensus.certificate import Totals, certify
from hushgrid.consensus.recovery import Fact, Recovery
from hushgrid.protocol.coordinator.handover import StartOver
from hushgrid.protocol.coordinator.leader import Leader
from hushgrid.protocol.record import Record
from hushgrid.services.host.store import Store


def _sign_before_commit() -> AbstractContextManager[object]:
    append = Leader._append

    def hasty(leader: Leader, record: Callable[[], Record]) -> None:
        chosen = record()
        leader.delivery.broadcast(chosen, dict(leader.delivery.hosts), newest=True)
        append(leader, lambda: chosen)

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

    return patch.multiple(
        Store, note=put_off, quote=saving_first(Store.quote), follow=saving_first(Store.follow)
    )


def _ignore_the_fencing() -> AbstractContextManager[object]:
    """A leader whose append the ledger has refused carries on as if it had been accepted."""
    appended = Leader._appended

    def deaf(leader: Leader) -> bool:
        try:
            return appended(leader)
        except StartOver:
            leader.head = leader._tried[-1]
            return True

    return patch.object(Leader, "_appended", deaf)


def without_facts(*dropped: Fact) -> AbstractContextManager[object]:
    add_up = Recovery._sum
    return patch.object(
        Recovery, "_sum", lambda self, fact: add_up(self, fact) * np.int64(fact not in dropped)
    )


def without_certificate() -> AbstractContextManager[object]:
    def trusting(*arguments: Any) -> Totals:
        totals = certify(*arguments)
        return Totals(totals.at_probes, 0.0)

    return patch("hushgrid.protocol.coordinator.coordinator_pass.certify", trusting)


BUGS: dict[str, Callable[[], AbstractContextManager[object]]] = {
    "sign-before-commit": _sign_before_commit,
    "answer-before-saving": _answer_before_saving,
    "ignore-the-fencing": _ignore_the_fencing,
    "drop-a-correction": lambda: without_facts(Fact.OPEN_SENT),
}
