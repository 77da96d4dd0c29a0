"""The last few minutes of one device's power, so that it can be compared with a meter's or a command."""

from bisect import bisect_left, bisect_right
from collections import deque
from operator import attrgetter
from typing import NamedTuple

_MOST_SAMPLES = 2048
_LEAST_GAP_S = 0.2
_AT = attrgetter("at")


class Sample(NamedTuple):
    value: float
    at: float


class Trace:
    """One thread adds samples, and any may read them."""

    def __init__(self) -> None:
        self._samples: deque[Sample] = deque(maxlen=_MOST_SAMPLES)

    @property
    def last(self) -> Sample | None:
        return self._samples[-1] if self._samples else None

    def add(self, sample: Sample) -> None:
        """The newest sample is always kept. Those before it are thinned, so a flood costs no history."""
        samples = self._samples
        if samples:
            sample = sample._replace(at=max(sample.at, samples[-1].at))
        if len(samples) > 1 and samples[-1].at - samples[-2].at < _LEAST_GAP_S:
            samples[-1] = sample
        else:
            samples.append(sample)

    def after(self, start: float) -> tuple[Sample, ...]:
        samples = tuple(self._samples)
        return samples[bisect_right(samples, start, key=_AT) :]

    def around(self, start: float, end: float) -> tuple[Sample, ...]:
        """The samples between those times, and the nearest on each side, where there is one."""
        samples = tuple(self._samples)
        first = max(0, bisect_right(samples, start, key=_AT) - 1)
        return samples[first : bisect_left(samples, end, first, key=_AT) + 1]
