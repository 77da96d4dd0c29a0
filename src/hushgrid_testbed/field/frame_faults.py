"""Loses, doubles, delays and reorders the frames that homes send, by where each is going."""

from collections.abc import Callable
from typing import Generic, TypeVar

from hushgrid_testbed.faults.injection import Faults

Way = TypeVar("Way")
"""It stands for one sender and one receiver."""

OVERTAKE_WITHIN_S = 0.2


class FrameFaults(Generic[Way]):
    def __init__(
        self,
        faults: Faults,
        chance: Callable[[], float],
        call_later: Callable[..., object],
        pass_on: Callable[[Way, bytes], None],
    ) -> None:
        self._faults = faults
        self._chance = chance
        self._call_later = call_later
        self._pass_on = pass_on
        self._to_be_overtaken: dict[Way, bytes] = {}

    def send(self, way: Way, frame: bytes, to_neighbour: bool) -> None:
        faults, chance = self._faults, self._chance
        if chance() < (faults.loss if to_neighbour else faults.control_loss):
            return
        if chance() < (faults.duplicate if to_neighbour else faults.control_duplicate):
            self._pass_on(way, frame)
        if chance() < faults.late:
            self._call_later(faults.late_ms / 1000, self._pass_on, way, frame)
        elif to_neighbour and chance() < faults.reorder and way not in self._to_be_overtaken:
            self._to_be_overtaken[way] = frame
            self._call_later(OVERTAKE_WITHIN_S, self._let_go, way)
        else:
            self._pass_on(way, frame)
            if way in self._to_be_overtaken:
                self._let_go(way)

    def _let_go(self, way: Way) -> None:
        """A message that nothing follows can't be overtaken, and is only late."""
        if frame := self._to_be_overtaken.pop(way, None):
            self._pass_on(way, frame)
