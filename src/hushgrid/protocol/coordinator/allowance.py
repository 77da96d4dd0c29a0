"""What the auditor's rules still allow in an interval, so that the leader asks for nothing else.

Once a total has been opened, a later one must be over the same homes, or also lack the auditor's *bench*.
Benched homes are healthy, so the leader keeps them within the share that may be left out, even when so many
hosts are away that the auditor would allow more.
"""

import math

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.messages import AuditStanding
from hushgrid.protocol.record import unpack_flags

_MAY_BENCH = 0.005
_PLANS_TO_BENCH = 0.0045  # homes that drop out meanwhile make each bench a larger share


class Allowance:
    def __init__(self, fleet: Fleet, standing: AuditStanding) -> None:
        self.standing = standing
        self.openings_left = rules.MAX_OPENINGS - standing.openings
        self._fleet = fleet
        self._bench = unpack_flags(standing.bench, fleet.agents)
        self._homes_before: Flags | None = None
        if standing.pass_number:
            self._homes_before = unpack_flags(standing.participants, fleet.agents) & ~fleet.generator

    def sets_left(self, homes: int) -> int:
        """How many more sets there can be, of about so many homes."""
        if self._homes_before is None:
            return 1 + self._benches_left(homes, _PLANS_TO_BENCH)
        return max(1, self._benches_left(homes, _PLANS_TO_BENCH)) if self._can_bench(homes) else 0

    def admit(self, answered: Flags, must_bench: bool) -> Flags:
        """Those that may be in the next set. It is spared the bench if it can be the same as the last."""
        if self._homes_before is None:
            return answered
        admitted: Flags = answered & (self._homes_before | self._fleet.generator)
        if (must_bench or not self.permits(admitted)) and self._can_bench(self._homes_in(admitted)):
            admitted &= ~self._bench
        return admitted

    def permits(self, participants: Flags) -> bool:
        """Of agents that have been admitted."""
        if self._homes_before is None or not (self._homes_before & ~participants).any():
            return True
        return bool(self._bench.any() and not (self._bench & participants).any())

    def spare_homes(self, admitted: Flags) -> int:
        """How many healthy homes may yet be left out, beside the benches that this set lacks."""
        shrinks = self._homes_before is not None and bool((self._homes_before & ~admitted).any())
        homes = self._homes_in(admitted)
        return math.floor(_MAY_BENCH * homes) - self._bench_size(homes) * (
            self.standing.benches_used + shrinks
        )

    def _can_bench(self, homes: int) -> bool:
        return bool(self._bench.any()) and self._benches_left(homes, _MAY_BENCH) > 0

    def _benches_left(self, homes: int, share: float) -> int:
        enrolled = int(self._fleet.homes.sum())
        size = self._bench_size(homes)
        allowed = min(rules.benches_allowed(enrolled, size), math.floor(share * homes / size))
        return max(0, min(allowed - self.standing.benches_used, (homes - self._fleet.fewest_homes) // size))

    def _bench_size(self, homes: int) -> int:
        return int(self._bench.sum()) or rules.bench_size(int(self._fleet.homes.sum()), homes)

    def _homes_in(self, agents: Flags) -> int:
        return int(np.count_nonzero(agents & self._fleet.homes))
