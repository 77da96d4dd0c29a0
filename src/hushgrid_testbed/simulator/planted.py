"""Bugs planted on purpose, to show that the simulator catches them.

Each patches the product, and only while in use. A bug in the simulator's own disk or ledger would prove
nothing about the code that is shipped.
"""

import inspect
import textwrap
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any
from unittest.mock import patch
from weakref import WeakKeyDictionary

import numpy as np
from hushgrid.consensus.inspection import Inspection
from hushgrid.consensus.recovery import Fact, Recovery
from hushgrid.consensus.running_sums import HeardSums
from hushgrid.protocol.device.open_phase import OpenPhase

from hushgrid.consensus.masks import Masks
from hushgrid.market import dispatch
from hushgrid.protocol import signing
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.coordinator.leader import Leader
from hushgrid.protocol.device.chain import Chain
from hushgrid.protocol.messages import Deliver
from hushgrid.protocol.record import Record
from hushgrid.protocol.work import Work
from hushgrid.services.host.bidding import Bidding
from hushgrid.services.host.store import Store


def _deliver_before_appending() -> AbstractContextManager[object]:
    append = Leader._append

    def hasty(leader: Leader, record: Record) -> Work[None]:
        for cell in leader._resources.concentrator.cells.values():
            cell.delivery.broadcast(Deliver([record.body], newest=True, greeted=2**62))
        return append(leader, record)

    return patch.object(Leader, "_append", hasty)


@contextmanager
def _answer_before_saving() -> Iterator[None]:
    """A host answers the roll call at once, and saves its bids only when it needs them again."""
    note, follow = Bidding.note, Store.follow
    unsaved: WeakKeyDictionary[Bidding, tuple[Any, ...]] = WeakKeyDictionary()

    def put_off(bidding: Bidding, *arguments: Any) -> bool:
        unsaved[bidding] = arguments
        return True

    def saving_first(store: Store, *arguments: Any, **more: Any) -> None:
        if store._bidding in unsaved:
            note(store._bidding, *unsaved.pop(store._bidding))
        follow(store, *arguments, **more)

    with patch.object(Bidding, "note", put_off), patch.object(Store, "follow", saving_first):
        yield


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


@contextmanager
def _edited(function: Callable[..., Any], old: str, new: str) -> Iterator[None]:
    """Changes one piece of a function's source, for all its callers. It fails if that piece has gone."""
    source = textwrap.dedent(inspect.getsource(function))
    if source.count(old) != 1:
        raise LookupError(f"{function.__qualname__} no longer has {old!r}: plant this bug anew")
    module = compile(source.replace(old, new), inspect.getfile(function), "exec")
    code = next(each for each in module.co_consts if getattr(each, "co_name", "") == function.__name__)
    honest, function.__code__ = function.__code__, code
    try:
        yield
    finally:
        function.__code__ = honest


BUGS: dict[str, Callable[[], AbstractContextManager[object]]] = {
    "deliver-before-appending": _deliver_before_appending,
    "answer-before-saving": _answer_before_saving,
    "drop-a-correction": lambda: without_facts(Fact.OPEN_SENT),
    "no-masks": lambda: _edited(Masks._sized, ">>= 63 - FIRST_MASK_BITS + DECAY_BITS * round_number", "&= 0"),
    "old-running-sum-wins": lambda: _edited(HeardSums.hear, "< round_number", "!= round_number"),
    "any-proof-holds": lambda: _edited(
        Inspection._holds, "return bool(in_range(", "return True or bool(in_range("
    ),
    "device-trusts-roll-call": lambda: _edited(OpenPhase.taking_part, " & is_covered", ""),
    "follows-a-fork": lambda: _edited(
        Chain.follow, "not (record.follows(self.head) or passes_over)", "False"
    ),
    "no-countersignature-needed": lambda: _edited(
        signing._has_both_signatures, " and membership.verify_auditor(auditors_key_covers, *signed)", ""
    ),
    "sets-may-grow": lambda: patch.object(rules, "check_shrinks", lambda *_: None),
    "wrong-fill": lambda: _edited(
        dispatch.row_setpoints_kw, "at_low_kw + fill * (", "at_low_kw + (1 - fill) * ("
    ),
}
