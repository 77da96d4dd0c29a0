"""The columns of a device's mass, and the canaries that certify their totals.

A row is: net power at each probe, the hidden canary of `receipts`, the canaries, a checksum, and, in the open
rounds only, a weight.

Canaries are public numbers as large as the largest bid and its seal. They cross the same edges under the same
masks as the real columns, and their true total is known, so their error measures any that befalls whole rows.
They also prove who is in the total, since each depends on its agent's number. The first is *sealed* as the
probes are, so a wrong seal key shows as well. The checksum shows damage that spares the canaries.
All this is known before any real column is opened.

The ratio of a real column's error to the canaries' root mean square is about Student's t. The factors
below put a false pass under 1e-9, with room for a bracket's two probes. That is for one
gossiping device's ratio. The sum of all the mass is exact, so there any error at all is damage or a lie.
"""

import math
from dataclasses import dataclass

import numpy as np

from hushgrid.consensus.checksum import mismatches
from hushgrid.market.units import UNITS_PER_KW, Index, Ints, balance_tolerance_kw

_CANARY_BITS = 52
_TREE_WEIGHT_UNIT = 1 << 35
TREE_CANARIES, GOSSIP_CANARIES = 2, 8
BOUND_FACTORS = {TREE_CANARIES: 1e5, GOSSIP_CANARIES: 50.0}
"""By how many canaries there are: a column's error is at most so many times their root mean square error."""
_AMPLE_KW_AN_AGENT = 10.0


@dataclass(frozen=True)
class Columns:
    probes: int
    canaries: int
    weight_unit: int

    @classmethod
    def of(cls, probes: int, fanout: int, agents: int) -> "Columns":
        """Gossip needs the finest weights that fit. A tree's are the same in every cell, so that they add."""
        if fanout:
            return cls(probes, GOSSIP_CANARIES, 1 << (61 - agents.bit_length()))
        return cls(probes, TREE_CANARIES, _TREE_WEIGHT_UNIT)

    @property
    def hidden(self) -> int:
        """The hidden canary's place. An agent's input there is its seal alone."""
        return self.probes

    @property
    def first_canary(self) -> int:
        return self.hidden + 1

    @property
    def sealed(self) -> int:
        """How many columns carry a seal."""
        return self.first_canary + 1

    @property
    def checksum(self) -> int:
        """Its place, after the canaries."""
        return self.first_canary + self.canaries

    @property
    def secret(self) -> int:
        return self.checksum + 1

    @property
    def open(self) -> int:
        return self.secret + 1


@dataclass(frozen=True, eq=False)
class Totals:
    at_probes: list[int]
    """With the seals still on."""
    bound_kw: float


def canaries(pass_id: int, agents: Index, count: int) -> Ints:
    """SplitMix64 of the pass, the agent and the column."""
    state = agents.astype(np.uint64) * np.uint64(count) + np.arange(count, dtype=np.uint64)[:, None]
    state *= np.uint64(0x9E3779B97F4A7C15)
    state += np.uint64(pass_id % 2**64)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        state ^= state >> np.uint64(shift)
        state *= np.uint64(multiplier)
    return (state.view(np.int64) >> (63 - _CANARY_BITS)).T


def public_terms(columns: Columns, pass_id: int, participants: Index, correction: Ints) -> list[int]:
    """By column, the correction less what is known of the true total. The last is the weight in play."""
    *terms, weight = correction.tolist()
    truth = [0] * columns.secret
    due = canaries(pass_id, participants, columns.canaries).sum(axis=0)
    truth[columns.first_canary : columns.checksum] = due.tolist()
    in_play = len(participants) * columns.weight_unit - weight
    return [
        signed(term) for term in [*(term - known for term, known in zip(terms, truth, strict=True)), in_play]
    ]


def is_exact(columns: Columns, pass_id: int, participants: Index, total: Ints) -> bool:
    """Whether a total's canaries and weight are just those of the participants, and its checksum holds.

    Its canary is unsealed, and the checksum of those seals has been taken off too.
    """
    *errors, _, in_play = public_terms(columns, pass_id, participants, total)[columns.first_canary :]
    return not (any(errors) or in_play or mismatches(total[: columns.secret]))


def certify(columns: Columns, pass_id: int, participants: Index, read: Ints, correction: Ints) -> Totals:
    """total = ratio x (participants - C.weight) + C, where the ratio is that of the mass `read`.

    The correction C includes taking the seals off the sealed canary.
    """
    *mass, weight = read.tolist()
    *terms, in_play = public_terms(columns, pass_id, participants, correction)
    scaled = [(2 * value * in_play + weight) // (2 * weight) if weight > 0 else 0 for value in mass]
    total = [signed(value + term) for value, term in zip(scaled, terms, strict=True)]
    errors = total[columns.first_canary : columns.checksum]
    bound = BOUND_FACTORS[columns.canaries] * math.sqrt(sum(error**2 for error in errors) / len(errors))
    return Totals(total[: columns.probes], bound / UNITS_PER_KW)


def widest_bound_kw(agents: int) -> float:
    """Gossip that is coarser is not used. Demand is not known before the first opening, so this is ample."""
    return balance_tolerance_kw(_AMPLE_KW_AN_AGENT * agents) / 2


def signed(value: int) -> int:
    """Wrapped to 64 bits, as mass is."""
    return (value + 2**63) % 2**64 - 2**63
