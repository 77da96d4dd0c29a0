"""What late answers show of the hosts that are still silent. All times are listening time: see `absences`."""

import math

from hushgrid.protocol.cell.doubt import BY_CHANCE

_STRAGGLES_BY = 1.25  # times the silence of all but the latest few


class LateAnswers:
    """Each *stands* until as long again has passed."""

    def __init__(self) -> None:
        self._standing: list[tuple[float, float]] = []
        """When each came, and until when it stands. A newer one replaces those that it outlasts."""

    def note(self, at_s: float, silent_s: float) -> None:
        while self._standing and self._standing[-1][1] <= at_s + silent_s:
            self._standing.pop()
        self._standing.append((at_s, at_s + silent_s))

    def newest_s(self, now_s: float) -> float:
        """Returns when the newest that still stands came."""
        while self._standing and self._standing[-1][1] <= now_s:
            self._standing.pop()
        return self._standing[-1][0] if self._standing else -math.inf

    def are_ebbing(self, now_s: float, most_s: float) -> bool:
        """Returns whether each has stood for half of its time, or for `most_s`."""
        return all(now_s >= min((at_s + until_s) / 2, at_s + most_s) for at_s, until_s in self._standing)


def stragglers(late_s: dict[int, float], hosts: int) -> set[int]:
    """Takes the silences of the hosts that answered late. On a busy machine, many of them are only last."""
    the_rest_s = sorted(late_s.values(), reverse=True)[int(BY_CHANCE * hosts) :]
    return {host for host, each_s in late_s.items() if each_s > _STRAGGLES_BY * max(the_rest_s, default=0.0)}
