"""Equipment that may be anyone's code: a limit on how long its bids may take to read, and a check of them.

A host has one worker. If a read hung there, its devices would never be told that their setpoints are stale.
"""

import math
import threading
from concurrent.futures import Future

from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index, among
from hushgrid.services.host.equipment import Equipment

_MOST_HUNG = 16
_LEAST_LIMIT_S = 2.0


class TimedEquipment:
    """A read that takes too long is left to hang on its own thread, and the next one starts afresh."""

    def __init__(self, equipment: Equipment, timetable: Timetable) -> None:
        self._equipment = equipment
        # An interval needs at most two reads, and one that is slower than this is of little use to it.
        self._limit_s = max(_LEAST_LIMIT_S, min(timetable.deadline_s, timetable.period_s or math.inf) / 3)
        self._reads: list[Future[Bids]] = []

    def bids(self, interval: int, agents: Index) -> Bids:
        self._reads = [read for read in self._reads if not read.done()]
        if len(self._reads) >= _MOST_HUNG:
            raise TimeoutError(
                f"{_MOST_HUNG} reads of the bids still hang; mend their source, and restart this host"
            )
        read: Future[Bids] = Future()
        self._reads.append(read)
        threading.Thread(target=self._read, args=(read, interval, agents), daemon=True).start()
        try:
            return read.result(self._limit_s)
        except TimeoutError as error:
            raise TimeoutError(f"reading the bids took over {self._limit_s:g} s") from error

    def act(self, setpoints: Setpoints) -> None:
        self._equipment.act(setpoints)

    def _read(self, read: Future[Bids], interval: int, agents: Index) -> None:
        try:
            read.set_result(_for_each(agents, self._equipment.bids(interval, agents)))
        except Exception as error:
            read.set_exception(error)
        except BaseException as error:  # such as asyncio's CancelledError, or else the read would never end
            read.set_exception(RuntimeError(f"reading the bids ended in {error!r}"))


def _for_each(agents: Index, bids: Bids) -> Bids:
    """An agent with no rows is left out. It would otherwise take part as if it drew nothing."""
    bids = bids.select(among(bids.agent, agents))
    if not ((bids.device >= 0) & (bids.device < len(bids.names))).all():
        raise ValueError("a bid's `device` must index its `names`")
    missing = agents[~among(agents, bids.agent)]
    return bids.joined(Bids.missing(missing)) if len(missing) else bids
