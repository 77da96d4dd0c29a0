"""Takes cells off a concentrator that is much slower than the rest, interval after interval.

It gives up one cell at a time, to one that has room. A cell may be slow for other reasons, such as its broker
or its homes. So if the next concentrator is slow too, the cell goes back. Each cell gets one try a day.
"""

import statistics
from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from hushgrid.protocol import timeouts
from hushgrid.protocol.messages.times import CellTimes

_SLOWER = 1.5  # times the median concentrator's time
_STRIKES = 4  # slow intervals, less the others
_TRIED_FOR = 288  # intervals


class _Try(NamedTuple):
    interval: int
    left: int
    """The concentrator that the cell was taken from."""


class SlowCells:
    def __init__(self) -> None:
        self._strikes: Counter[int] = Counter()
        """By concentrator."""
        self._tries: dict[int, _Try] = {}
        """By cell."""

    def relieved(self, runners: Mapping[int, int]) -> set[int]:
        """Returns the concentrators that have given up a cell, and are not to have it back yet."""
        return {each.left for cell, each in self._tries.items() if runners.get(cell) != each.left}

    def note_times(self, times: Mapping[int, CellTimes], runners: Mapping[int, int]) -> None:
        """It goes by the time until most bids were in. What follows is the wait for the far and the dead."""
        took_s: dict[int, float] = {}
        for cell, each in times.items():
            if cell and each.most_bids_s is not None:
                took_s[runners[cell]] = max(took_s.get(runners[cell], 0.0), each.most_bids_s - each.asked_s)
        usual_s = statistics.median_low(took_s.values() or [0.0])
        slow = {
            runner for runner, s in took_s.items() if s > max(_SLOWER * usual_s, usual_s + timeouts.PROMPT_S)
        }
        self._strikes += Counter(slow)
        self._strikes -= Counter({*self._strikes} - slow)
        self._strikes &= Counter(dict.fromkeys(self._strikes, _STRIKES))

    def next_move(
        self, interval: int, runners: Mapping[int, int], usable: Collection[int]
    ) -> tuple[int, list[int]] | None:
        """Returns a cell and where it may go. A concentrator has room if it has fewer cells than most."""
        self._tries = {cell: it for cell, it in self._tries.items() if interval < it.interval + _TRIED_FOR}
        loads = Counter(runners.values())
        usual = max(1, statistics.median_high([loads[each] for each in usable] or [0]))
        suspect = self._strikes.keys() | {each.left for each in self._tries.values()}
        spare = [number for number in usable if loads[number] < usual and number not in suspect]
        slow = [cell for cell, runner in runners.items() if self._strikes[runner] == _STRIKES]
        for cell in sorted(slow, key=lambda cell: cell not in self._tries):
            runner, tried = runners[cell], self._tries.get(cell)
            if targets := [n for n in usable if n == tried.left != runner] if tried else spare:
                self._tries.setdefault(cell, _Try(interval, runner))
                del self._strikes[runner]
                return cell, targets
        return None
