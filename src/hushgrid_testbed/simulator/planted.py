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

from hushgrid.consensus.gossip import PushSum
from hushgrid.consensus.masks import mask_from_key
from hushgrid.consensus.tally import Tally
from hushgrid.market import controls, dispatch, following
from hushgrid.proof import verifier
from hushgrid.protocol import signing
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.auditor import AuditorMachine
from hushgrid.protocol.cell import doubt
from hushgrid.protocol.coordinator import verdict
from hushgrid.protocol.coordinator.leader import Leader
from hushgrid.protocol.device.chain import Chain
from hushgrid.protocol.device.masking import Masking
from hushgrid.protocol.messages import Deliver
from hushgrid.protocol.record import Record
from hushgrid.protocol.work import Work
from hushgrid.services.host.bidding import Bidding
from hushgrid.services.host.store import Store


def _deliver_before_appending() -> AbstractContextManager[object]:
    append = Leader._append

    def hasty(leader: Leader, record: Record) -> Work[None]:
        for cell in leader._resources.concentrator.cells.values():
            list(cell.delivery.broadcast(Deliver([record.body], newest=True, greeted=2**62), {}, set()))
        return append(leader, record)

    return patch.object(Leader, "_append", hasty)


@contextmanager
def _answer_before_saving() -> Iterator[None]:
    """A host hands in at once, and saves its bids only when it needs them again."""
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


@contextmanager
def edited(function: Callable[..., Any], old: str, new: str) -> Iterator[None]:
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
    "drop-a-correction": lambda: edited(Tally.total, "less.append(mask)", "pass"),
    "no-masks": lambda: edited(mask_from_key, "return edge", "return Row.sum(context.probes, []) or edge"),
    "old-running-sum-wins": lambda: edited(PushSum.hear, "round_number >", "round_number !="),
    "any-proof-holds": lambda: patch.object(verifier, "_batches", lambda *_: []),
    "device-trusts-the-plan": lambda: patch.object(Masking, "covers", lambda *_: True),
    "device-shows-its-last-key": lambda: edited(Masking.give_up, "if not hiding", "if False"),
    "auditor-trusts-the-lines": lambda: edited(AuditorMachine._true_terms, "and record.generators ==", "and"),
    "follows-a-fork": lambda: edited(Chain.follow, "not (record.follows(self.head) or passes_over)", "False"),
    "no-countersignature-needed": lambda: edited(
        signing._has_both_signatures, " and membership.verify_auditor(auditors_key_covers, *signed)", ""
    ),
    "sets-may-grow": lambda: patch.object(rules, "check_shrinks", lambda *_: None),
    "wrong-fill": lambda: edited(
        dispatch.row_setpoints_kw, "at_low_kw + fill * (", "at_low_kw + (1 - fill) * ("
    ),
    "no-grace": lambda: patch.object(doubt, "in_doubt", lambda *_: set()),
    "nobody-is-paid": lambda: edited(verdict._not_acted, "agent_runs.without(scheduled, acted)", "scheduled"),
    "orders-are-dropped": lambda: edited(
        controls.Posted.controls_after, "if first == interval]", "if False]"
    ),
    "cap-a-fifth-high": lambda: edited(following._call, "cap_kw = min(", "cap_kw = 1.2 * min("),
    "cap-halved": lambda: edited(following._call, "cap_kw = min(", "cap_kw = 0.5 * min("),
}
