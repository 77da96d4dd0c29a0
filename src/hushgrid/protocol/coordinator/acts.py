"""Which agents have said that they acted on one record.

The leader hears the hosts of its own cells itself. For the others it believes only `protocol.receipts`, which
it has the auditor check as they come. So a record waits only for any that have come in its last moment.
A leader saves what it has heard beside the ledger, so that its successor need not hear it again.
"""

import logging
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from contextlib import suppress
from itertools import chain, islice

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet, runs_of_ascending
from hushgrid.fleet.names import Peer
from hushgrid.protocol import agent_runs, timeouts
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import Runs, are_in
from hushgrid.protocol.coordinator.late_receipts import LateReceipts
from hushgrid.protocol.receipts import bundled_in, unpack
from hushgrid.protocol.record import Record
from hushgrid.protocol.resend import Resend
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, until

log = logging.getLogger(__name__)

_CELLS_AT_ONCE = 32
_BUNDLES_KEPT = 4


class _Notice(msgspec.Struct, frozen=True):
    record_hash: str
    acted: bytes
    """int32 runs."""


class Acts:
    """A cell's words add up, since its new concentrator has yet to hear which hosts have acted."""

    def __init__(self, context: Context, record: Record | None) -> None:
        self._context = context
        self.record = record
        self._replicas: Collection[int] = ()
        self._quickest: int | None = None
        self._acted: defaultdict[int, Runs] = defaultdict(lambda: agent_runs.NOBODY)
        self._heard: dict[int, m.Receipts] = {}
        self._bundles: dict[int, list[m.Receipts]] = {}
        self._waiting: dict[int, m.Receipts] = {}
        self._asked: dict[int, tuple[m.CheckReceipts, Resend]] = {}
        self._answers: Counter[int] = Counter()
        """These six are by cell."""
        self._inherited = agent_runs.NOBODY
        """Those that an earlier leader has heard."""
        self._true_bundles: defaultdict[int, m.Receipts] = defaultdict(m.Receipts)
        """By cell: the last that the auditor has borne out."""
        self.one_by_one: dict[int, float] = {}
        """The cells whose bundles have failed, and until when a record waits for their receipts."""
        self._has_warned = False
        self.late = LateReceipts(context)
        """Those on earlier records."""

    def notice(self) -> bytes | None:
        """Returns what a successor can `inherit`, or None if nobody has acted."""
        acted = self.acted([*self._acted])
        if self.record is None or not len(acted):
            return None
        return msgspec.msgpack.encode(_Notice(self.record.hash, acted.astype(np.int32).tobytes()))

    def inherit(self, notice: bytes) -> None:
        with suppress(msgspec.DecodeError):
            said = msgspec.msgpack.decode(notice, type=_Notice)
            if self.record and said.record_hash == self.record.hash:
                self._inherited = bundled_in(m.Receipts(bundled=said.acted))

    def are_complete(self) -> bool:
        """Returns whether every agent that had a fresh setpoint is known to have acted."""
        if not (self.record and self.record.status == "fresh" and self.record.lists):
            return True
        return not len(agent_runs.without(self.record.lists.participants, self.acted([*self._acted])))

    def hear_own(self, cell: int, health: m.HostsHealth) -> None:
        if self._is_about(health):
            self._add(cell, np.frombuffer(health.acted, np.int32).astype(np.int64))
            self.late.hear_own(cell, health.late)

    def hear(self, cell: Fleet, health: m.HostsHealth) -> None:
        """Takes a concentrator's word."""
        number = cell.cell_number
        if not self._is_about(health):
            return
        self.late.hear(number, health.late)
        if health.receipts == self._heard.get(number):
            return
        self._heard[number] = health.receipts
        if number not in self.one_by_one:
            return self._queue_a_bundle(number, health.receipts)
        if health.receipts.agents:
            self.one_by_one[number] = -math.inf
        said, waiting = unpack(health.receipts), unpack(self._waiting.get(number, m.Receipts()))
        agents, codes = np.append(said[0], waiting[0]), np.append(said[1], waiting[1])
        agents, newest = np.unique(agents, return_index=True)
        is_news = are_in(cell.runs, agents) & ~are_in(self._acted[number], agents) & (codes[newest] != 0)
        if is_news.any():
            self._waiting[number] = m.Receipts(agents[is_news].tobytes(), codes[newest[is_news]].tobytes())

    def _queue_a_bundle(self, cell: int, new: m.Receipts) -> None:
        """It replaces those that it covers. That of a cell's new concentrator may not cover the old one's."""
        if len(runs := bundled_in(new)):
            kept = [
                old for old in self._bundles.get(cell, []) if len(agent_runs.without(bundled_in(old), runs))
            ]
            self._bundles[cell] = [*kept[: _BUNDLES_KEPT - 1], new]

    def hear_auditor(self, replica: int, checked: m.ReceiptsChecked) -> None:
        self.late.hear_auditor(checked)
        if checked.cell not in self._asked or self._asked[checked.cell][0].nonce != checked.nonce:
            return
        asked = self._asked.pop(checked.cell)[0].receipts
        if checked.cell not in self.one_by_one:
            self._hear_of_a_bundle(checked, asked)
        agents, _ = unpack(asked)
        false = np.frombuffer(checked.false, np.int32, len(checked.false) // 4)
        if len(agents):
            self._add(checked.cell, runs_of_ascending(agents[~np.isin(agents, false)]).astype(np.int64))
        self._answers[checked.cell] += 1
        self._quickest = replica
        if len(false) and not self._has_warned:
            self._has_warned = True
            fields = {"cell": checked.cell, "agents": false[:10].tolist()}
            log.warning("a concentrator or its hosts gave false receipts", extra={"fields": fields})
        self.ask(self._replicas)

    def _hear_of_a_bundle(self, checked: m.ReceiptsChecked, difference: m.Receipts) -> None:
        cell = checked.cell
        if checked.bundle_holds:
            self._true_bundles[cell] = _difference(self._true_bundles[cell], difference)
            self._add(cell, bundled_in(difference))
        else:
            self.one_by_one[cell] = self._context.now() + timeouts.ACTS_WITHIN_S
            self._bundles.pop(cell, None)
            self._heard.pop(cell, None)

    def ask(self, replicas: Collection[int]) -> None:
        """Sends what is due to the replica that last answered, and a repeat to all that are connected."""
        self._replicas, now = replicas, self._context.now()
        if not (replicas and self.record):
            return
        self.late.ask(replicas)
        for request, again in self._asked.values():
            if now >= again.due_at:
                self._send(request, again, replicas)
        queued = (cell for cell in chain(self._bundles, self._waiting) if cell not in self._asked)
        for cell in [*islice(queued, _CELLS_AT_ONCE - len(self._asked))]:
            request = m.CheckReceipts(self._context.nonce(), cell, self.record.hash, self._take_next(cell))
            self._asked[cell] = request, Resend()
            self._send(*self._asked[cell], [min(replicas, key=lambda each: (each != self._quickest, each))])

    def _take_next(self, cell: int) -> m.Receipts:
        if cell in self._waiting:
            return self._waiting.pop(cell)
        first, *rest = self._bundles.pop(cell)
        if rest:
            self._bundles[cell] = rest
        return _difference(self._true_bundles[cell], first)

    def until_checked(self) -> Work[None]:
        """Waits for the receipts that have come so far. No later ones can stretch that."""
        yield from self._until_answered()
        if failed := [cell for cell in self.one_by_one if self.is_being_checked(cell)]:
            yield from until(lambda: not any(map(self.awaits_receipts, failed)))
            yield from self._until_answered()

    def _until_answered(self) -> Work[None]:
        bundles = Counter({cell: len(own) for cell, own in self._bundles.items()})
        due = self._answers + bundles + Counter([*self._asked, *self._waiting])
        self.ask(self._replicas)
        yield from until(
            lambda: all(
                self._answers[cell] >= due[cell] for cell in chain(self._asked, self._bundles, self._waiting)
            )
        )

    def awaits_receipts(self, cell: int) -> bool:
        return cell in self.one_by_one and self._context.now() < self.one_by_one[cell]

    def acted(self, cells: Iterable[int]) -> Runs:
        """A host that has just changed cells may have told both. The inherited are of any cell."""
        return agent_runs.union([self._inherited, *(self._acted[cell] for cell in cells)])

    def is_being_checked(self, cell: int) -> bool:
        return any(
            cell in each for each in (self._asked, self._bundles, self._waiting)
        ) or self.awaits_receipts(cell)

    def _is_about(self, health: m.HostsHealth) -> bool:
        return self.record is not None and health.next_interval == self.record.interval + 1

    def _add(self, cell: int, acted: Runs) -> None:
        if len(acted):
            self._acted[cell] = agent_runs.where(np.logical_or, self._acted[cell], acted)

    def _send(self, request: m.CheckReceipts, again: Resend, replicas: Iterable[int]) -> None:
        again.sent(self._context.now())
        self._context.send([Peer("auditor", replica) for replica in sorted(replicas)], request)


def _difference(one: m.Receipts, other: m.Receipts) -> m.Receipts:
    """Returns the bundle of the agents that are in just one of two bundles."""
    if not one.bundled:
        return m.Receipts(bundled=other.bundled, xor=other.xor)
    runs = agent_runs.joined([bundled_in(one), bundled_in(other)])
    return m.Receipts(bundled=runs.astype(np.int32).tobytes(), xor=one.xor ^ other.xor)
