"""Takes cells off a concentrator that is much slower than the rest, interval after interval.

It gives up one cell at a time, to one that should be quicker even with that cell added. A cell may be slow
for other reasons, such as its broker or its homes. So if it is no quicker there, the cell goes back. Each
cell gets one try a day.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

from hushgrid.protocol import timeouts
from hushgrid.protocol.messages.times import CellTimes

_SLOWER = 1.5  # times the median concentrator's time
_WORTH_A_MOVE = 1.25  # times the time that the cell takes elsewhere
_STRIKES = 4  # slow intervals, less the others
_TRIED_FOR = 288  # intervals


class _Try(NamedTuple):
    interval: int
    left: int
    """The concentrator that the cell was taken from."""
    slowness: float
    """That one's."""


class SlowCells:
    def __init__(self) -> None:
        self._strikes: defaultdict[int, list[float]] = defaultdict(list)
        """By concentrator. Each is its *slowness* in a slow interval: its time over the median one's."""
        self._tries: dict[int, _Try] = {}
        """By cell."""

    def relieved(self, runners: Mapping[int, int]) -> set[int]:
        """Returns the concentrators that have given up a cell, and are not to have it back yet."""
        return {each.left for cell, each in self._tries.items() if runners.get(cell) != each.left}

    def note_times(self, times: Mapping[int, CellTimes], runners: Mapping[int, int]) -> None:
        """It goes by the time from the plan until most bids were in. The rest is waits for missing hosts."""
        took_s: dict[int, float] = {}
        for cell, each in times.items():
            if cell and each.most_bids_s is not None and each.begun_s is not None:
                took_s[runners[cell]] = max(took_s.get(runners[cell], 0.0), each.most_bids_s - each.begun_s)
        usual_s = max(timeouts.TICK_S, statistics.median_low(took_s.values() or [0.0]))
        for runner in self._strikes.keys() | took_s.keys():
            strikes = self._strikes[runner]
            if took_s.get(runner, 0.0) > max(_SLOWER * usual_s, usual_s + timeouts.PROMPT_S):
                strikes[:] = [*strikes, took_s[runner] / usual_s][-_STRIKES:]
            else:
                del strikes[:1]

    def next_move(
        self, interval: int, runners: Mapping[int, int], usable: Collection[int]
    ) -> tuple[int, list[int]] | None:
        """Returns a cell, and the concentrators that it may go to."""
        self._tries = {cell: it for cell, it in self._tries.items() if interval < it.interval + _TRIED_FOR}
        slow = [cell for cell, runner in runners.items() if len(self._strikes[runner]) == _STRIKES]
        for cell in sorted(slow, key=lambda cell: cell not in self._tries):
            runner, tried = runners[cell], self._tries.get(cell)
            slowness = statistics.median(self._strikes[runner])
            if tried:
                has_gained = _WORTH_A_MOVE * slowness < tried.slowness
                targets = [] if has_gained else [each for each in usable if each == tried.left != runner]
            else:
                targets = self._quicker_than(slowness, runners, usable)
            if targets:
                self._tries.setdefault(cell, _Try(interval, runner, slowness))
                del self._strikes[runner]
                return cell, targets
        return None

    def _quicker_than(
        self, slowness: float, runners: Mapping[int, int], usable: Collection[int]
    ) -> list[int]:
        """Returns those with the fewest cells, if one more would leave them clearly quicker than that."""
        loads = Counter(runners.values())
        usual = max(1, statistics.median_high([loads[each] for each in usable] or [0]))
        relieved = {each.left for each in self._tries.values()}
        sound = [each for each in usable if not self._strikes[each] and each not in relieved]
        fewest = min((loads[each] for each in sound), default=0)
        is_worth_it = _WORTH_A_MOVE * (fewest + 1) / usual < slowness
        return [each for each in sound if loads[each] == fewest and is_worth_it]
