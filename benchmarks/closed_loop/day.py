"""The size of the experiment, and the weather and habits of its day, which runs from noon to noon."""

import msgspec
import numpy as np

PRICE_FLOOR, PRICE_CAP = -1000.0, 17500.0
FIRST_HOUR = 12.0


class Day(msgspec.Struct, frozen=True):
    homes: int = 5000
    generators: int = 60
    intervals: int = 288
    seed: int = 1
    colder_c: float = 0.0

    @property
    def agents(self) -> int:
        """Homes come first, then generators."""
        return self.homes + self.generators

    @property
    def interval_h(self) -> float:
        return 24 / self.intervals

    def hour(self, interval: int) -> float:
        """Runs on past 24."""
        return FIRST_HOUR + interval * self.interval_h

    def outdoor_c(self, hour: float) -> float:
        return float(6 - self.colder_c + 4 * np.cos((hour - 15) / 24 * 2 * np.pi))


def sunshine(hour: float) -> float:
    """As a share of a panel's peak, with a cloud bank in the afternoon."""
    clear = max(0.0, float(np.cos((hour - 12) / 24 * 2 * np.pi)) - 0.2) * 0.7
    return clear * (1 - 0.5 * _bump(hour, 14.0, 0.4))


def usual_load_kw(hour: float) -> float:
    return 0.35 + 0.75 * _bump(hour, 18.75, 2.0) + 0.35 * _bump(hour, 31.5, 1.2)


def _bump(hour: float, centre: float, width: float) -> float:
    return float(np.exp(-0.5 * ((hour - centre) / width) ** 2))
