"""The leader's side of `protocol.late_acts`, from one record to the next.

Nothing waits for these receipts, and no request is repeated. Their hosts give them again after each record.
"""

from collections import defaultdict
from collections.abc import Collection
from itertools import islice

import numpy as np

from hushgrid.fleet.names import Peer
from hushgrid.market.units import Index
from hushgrid.protocol import agent_runs
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import Runs, runs_of_numbers
from hushgrid.protocol.late_acts import in_turn
from hushgrid.protocol.receipts import unpack
from hushgrid.protocol.record import MOST_LATE_ACTS, MOST_LATE_BOUNDS, LateAct
from hushgrid.protocol.step import Context


class LateReceipts:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._heard: dict[int, tuple[m.Late, ...]] = {}
        self._waiting: dict[int, list[m.Late]] = {}
        self._asked: dict[int, m.CheckReceipts] = {}
        self._true: defaultdict[int, dict[str, Runs]] = defaultdict(dict)
        """All four are by cell."""

    def hear_own(self, cell: int, said: tuple[m.Late, ...]) -> None:
        for each in said:
            self._add(cell, each.record_hash, np.frombuffer(each.agents, np.int32))

    def hear(self, cell: int, said: tuple[m.Late, ...]) -> None:
        """Takes a concentrator's word, which counts only once the auditor has borne it out."""
        if said and said != self._heard.get(cell):
            self._heard[cell] = said
            self._waiting[cell] = [*said]

    def ask(self, replicas: Collection[int]) -> None:
        for cell in sorted(self._waiting.keys() - self._asked.keys()) if replicas else ():
            late = self._waiting[cell].pop()
            if not self._waiting[cell]:
                del self._waiting[cell]
            receipts = m.Receipts(late.agents, late.codes)
            self._asked[cell] = m.CheckReceipts(self._context.nonce(), cell, late.record_hash, receipts)
            self._context.send([Peer("auditor", each) for each in sorted(replicas)], self._asked[cell])

    def hear_auditor(self, checked: m.ReceiptsChecked) -> None:
        if (asked := self._asked.get(checked.cell)) and asked.nonce == checked.nonce:
            del self._asked[checked.cell]
            agents, _ = unpack(asked.receipts)
            false = np.frombuffer(checked.false, np.int32, len(checked.false) // 4)
            self._add(checked.cell, asked.record_hash, agents[~np.isin(agents, false)])

    def for_the_record(self, interval: int) -> tuple[LateAct, ...]:
        """Returns as many as one record has room for. A hash may have several, once each has had one."""
        by_hash = defaultdict(list)
        for of_a_cell in self._true.values():
            for record_hash, runs in of_a_cell.items():
                by_hash[record_hash].append(runs)
        due = {each: agent_runs.union(by_hash[each]) for each in in_turn(by_hash, interval, MOST_LATE_ACTS)}
        parts = (
            LateAct(each, tuple(bounds[at : at + MOST_LATE_BOUNDS].tolist()))
            for at in range(0, MOST_LATE_ACTS * MOST_LATE_BOUNDS, MOST_LATE_BOUNDS)
            for each, bounds in due.items()
            if at < len(bounds)
        )
        return tuple(islice(parts, MOST_LATE_ACTS))

    def _add(self, cell: int, record_hash: str, agents: Index) -> None:
        true = self._true[cell]
        if len(agents) and (record_hash in true or len(true) < MOST_LATE_ACTS):
            before = true.get(record_hash, agent_runs.NOBODY)
            true[record_hash] = agent_runs.union([before, runs_of_numbers(np.unique(agents))])
