"""Equipment that may be anyone's code: a limit on how long its calls may take, and a check of its bids.

A host has one worker. If a call hung there, its devices would never be told that their setpoints are stale.
The equipment shares no array with the host, so it may alter what it is given, or has returned.
"""

import ctypes
import logging
import math
import re
import sys
import threading
import time
import traceback
from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace
from typing import Generic, TypeVar

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.device_names import shared_names
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import HomeTerms
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index, among
from hushgrid.services.host.equipment import Equipment, TakeOutlook

log = logging.getLogger(__name__)

T = TypeVar("T")

_MOST_HUNG = 16
_LEAST_LIMIT_S = 2.0
_AGAIN_S = 0.5
_WAITS = 4
"""The wait for an `act` has so many parts, so that a pause of the whole process uses up only one."""
_TAKES_A_LOCK = re.compile(r"\.(acquire|__enter__)\(")


class _Call(threading.Thread, Generic[T]):
    def __init__(self, what: str, work: Callable[[], T]) -> None:
        super().__init__(daemon=True)
        self._what, self._work = what, work
        self._error: Exception | None = None
        self.start()

    def run(self) -> None:
        try:
            self._result = self._work()
        except Exception as error:
            self._error = error
        except BaseException as error:  # such as asyncio's CancelledError
            self._error = RuntimeError(f"{self._what} ended in {error!r}")

    def result(self, limit_s: float) -> T:
        self.join(limit_s)
        if self.is_alive():
            raise TimeoutError(f"{self._what} took over {limit_s:g} s")
        if self._error:
            raise self._error
        return self._result

    def end(self) -> None:
        """It gets `SystemExit` as soon as whatever it waits for returns.

        Not if that is a lock: it would end between taking it and the `try` that gives it back.
        """
        frame = sys._current_frames().get(self.ident or 0)
        if frame is None:
            return
        (place,) = traceback.extract_stack(frame, limit=1)
        is_an_event = frame.f_code is threading.Condition.wait.__code__  # whose lock is its own
        if _TAKES_A_LOCK.search(place.line or "") and not is_an_event:
            return
        ctypes.pythonapi.PyThreadState_SetAsyncExc(
            ctypes.c_ulong(self.ident or 0), ctypes.py_object(SystemExit)
        )


class TimedEquipment:
    """A call that takes too long is left on its own thread, and the next one starts afresh.

    An `act` must not land after a later one. So it is ended before that begins, where that is safe. The step
    in which it hangs may still take effect, so once it is over the newest setpoints are told again.
    """

    def __init__(self, equipment: Equipment, timetable: Timetable) -> None:
        self._equipment = equipment
        interval_s = min(timetable.deadline_s, timetable.period_s or math.inf)
        # An interval needs at most two reads, and one that is slower than this is of little use to it.
        self._read_limit_s = max(_LEAST_LIMIT_S, interval_s / 3)
        self._act_limit_s = max(_LEAST_LIMIT_S, interval_s)
        self._reads: list[_Call[Bids]] = []
        self._outlooks: list[_Call[None]] = []
        self._lock = threading.Lock()
        self._acts: list[_Call[None]] = []
        """The newest is the last."""
        self._newest: Setpoints
        self._is_awaited = False
        """The host has yet to learn how the newest call ended."""

    def bids(self, interval: int, agents: Index) -> Bids:
        self._reads = _still_running(self._reads, "reads of the bids")
        read = _Call(
            "reading the bids", lambda: _for_each(agents, self._equipment.bids(interval, agents.copy()))
        )
        self._reads.append(read)
        return read.result(self._read_limit_s)

    def timed(self, take_outlook: TakeOutlook) -> TakeOutlook:
        """One that hangs is ended, so that it can't put an old outlook in the place of a later one."""

        def take(outlook: SignedOutlook, terms: HomeTerms) -> None:
            self._outlooks = _still_running(self._outlooks, "calls of `take_outlook`")
            call = _Call("`take_outlook`", lambda: take_outlook(outlook, deepcopy(terms)))
            self._outlooks.append(call)
            try:
                call.result(self._read_limit_s)
            finally:
                if call.is_alive():
                    call.end()

        return take

    def told(self) -> Setpoints | None:
        if not hasattr(self._equipment, "told"):
            return None
        told: Setpoints | None = _Call("`told`", self._equipment.told).result(_LEAST_LIMIT_S)
        return None if told is None else told.as_saved()

    def act(self, setpoints: Setpoints) -> None:
        """Offered the same again, it lets a slow call go on, and only says how that stands."""
        with self._lock:
            is_under_way = self._is_awaited and _are_the_same(setpoints, self._newest)
            if not is_under_way:
                self._start(setpoints)
            call, self._is_awaited = self._acts[-1], True
        for _ in range(0 if is_under_way else _WAITS):
            call.join(self._act_limit_s / _WAITS)
        if call.is_alive():
            raise TimeoutError(f"`act` took over {self._act_limit_s:g} s")
        self._is_awaited = False
        call.result(0.0)

    def _start(self, setpoints: Setpoints) -> None:
        hung = _still_running(self._acts, "calls of `act`")
        if hung and hung[-1] is self._acts[-1]:
            hung[-1].end()
            threading.Thread(target=self._tell_again_after, args=(hung[-1],), daemon=True).start()
        self._newest = setpoints
        self._acts = [*hung, _Call("`act`", lambda: self._equipment.act(deepcopy(setpoints)))]

    def _tell_again_after(self, call: _Call[None]) -> None:
        """Until the equipment takes them, or newer ones come."""
        call.join()
        while True:
            (newest := self._acts[-1]).join()
            with self._lock:
                if newest is not self._acts[-1]:
                    return
                self._start(self._newest)
                again = self._acts[-1]
            again.join()
            try:
                return again.result(0.0)
            except Exception as error:
                log.error("after a call of `act` that hung, the equipment failed: %r", error)
            time.sleep(_AGAIN_S)


def _still_running(calls: list[_Call[T]], what: str) -> list[_Call[T]]:
    running = [call for call in calls if call.is_alive()]
    if len(running) >= _MOST_HUNG:
        raise TimeoutError(f"{_MOST_HUNG} {what} still hang; mend the equipment, and restart this host")
    return running


def _are_the_same(one: Setpoints, other: Setpoints) -> bool:
    return replace(one, acted_at=other.acted_at).to_bytes() == other.to_bytes()


def _as_saved(bids: Bids) -> Bids:
    """In the types that the journal reads back. Others would come back from it as other numbers."""

    def column(name: str, kind: type, *shape: int) -> np.ndarray:
        given = np.asarray(getattr(bids, name))
        if given.shape != (len(bids.agent), *shape) or given.dtype.kind not in "iuf":
            raise ValueError(f"a bid's `{name}` must be numbers, of shape {(len(bids.agent), *shape)}")
        with np.errstate(invalid="ignore"):
            converted: np.ndarray = given.astype(kind, copy=False)
        if kind is np.int32 and (converted != given).any():
            raise ValueError(f"a bid's `{name}` must be whole numbers that fit 32 bits")
        return converted

    return Bids(
        tuple(map(str, bids.names)),
        column("agent", np.int32),
        column("device", np.int32),
        column("p_max_kw", np.float64),
        column("p_min_kw", np.float64),
        column("price_lo", np.float64),
        column("price_hi", np.float64),
        None if bids.physical_kw is None else column("physical_kw", np.float64, 2),
    )


def _for_each(agents: Index, bids: Bids) -> Bids:
    """An agent with no rows is left out. It would otherwise take part as if it drew nothing."""
    bids = _as_saved(bids)
    bids = bids.select(among(bids.agent, agents))
    if not ((bids.device >= 0) & (bids.device < len(bids.names))).all():
        raise ValueError("a bid's `device` must index its `names`")
    names, device = shared_names((), bids.names, bids.device)  # a held setpoint is found by its name
    bids = replace(bids, names=names, device=device)
    missing = agents[~among(agents, bids.agent)]
    return bids.joined(Bids.missing(missing)) if len(missing) else bids
