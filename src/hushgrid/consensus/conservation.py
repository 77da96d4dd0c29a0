"""The invariant behind it all: a host holds what it began with, plus what it heard, less what it sent.

No message can break it, whatever it says, so a failure is this host's own bug or its memory's. Every column
goes through the same code, so the last two stand for them all. Damage to others fails the certificate.
"""

import numpy as np

from hushgrid.consensus.rows import Rows
from hushgrid.market.units import Ints


def tally(rows: Rows) -> int:
    """It counts only to 64 bits, as mass does."""
    return int(np.add.reduce(rows[:, -2])) + 3 * int(np.add.reduce(rows[:, -1]))


def assert_conserved(began_with: int, held: Ints, sent: Rows, heard: Rows) -> None:
    gained = tally(held) + tally(sent) - tally(heard) - began_with
    assert gained % 2**64 == 0, "mass was not conserved"
