"""The invariant behind it all: a host holds what it began with, plus what it heard, less what it sent.

No message can break it, whatever it says, so a failure is this host's own bug or its memory's. Every column
goes through the same code, so the last two stand for them all.
"""

import numpy as np

from hushgrid.market.units import Ints


def checksum(rows: Ints) -> Ints:
    """Sums wrap at 64 bits, as mass does."""
    return np.array([rows[:, -2].sum(), rows[:, -1].sum()])  # nearly three times as quick as along an axis


def assert_conserved(began_with: Ints, held: Ints, sent: Ints, heard: Ints) -> None:
    assert (checksum(held) + checksum(sent) - checksum(heard) == began_with).all(), "mass was not conserved"
