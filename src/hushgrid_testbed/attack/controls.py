"""Attacks that must win, so that those which lose mean something.

The weakened protocols exist only here, as patches that last for one simulated run.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import cache, partial
from unittest.mock import patch

import numpy as np

from hushgrid.consensus.masks import SECRET_ROUNDS, Masks
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Ints
from hushgrid.protocol.device import device_pass
from hushgrid_testbed.attack import trial
from hushgrid_testbed.attack.coalitions import ALL_BUT_ONE, EVERY_NEIGHBOUR, ONE_NEIGHBOUR
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.trial import Effort, Row
from hushgrid_testbed.attack.victims import ORDINARY
from hushgrid_testbed.attack.view import TARGETS
from hushgrid_testbed.faults.injection import Faults

CONTROL_HIT_RATE = 0.95

Weakening = Callable[[Masks, Wiring, int, int], Ints]
"""From the real masks, the wiring, the round and the columns, to each out-edge's noise."""


@contextmanager
def weakened(noise: Weakening) -> Iterator[None]:
    def rounds(wiring: Wiring, inputs: Ints, masks: Masks) -> SecretRounds:
        drawn = cache(partial(noise, masks, wiring))

        class Weak(Masks):
            def for_round(self, round_number: int, edges: slice, columns: int) -> Ints:
                return drawn(round_number, columns)[edges].copy()

        return SecretRounds(wiring, inputs, Weak(bytes(16)))

    with patch.object(device_pass, "SecretRounds", rounds):
        yield


def no_masks(masks: Masks, wiring: Wiring, round_number: int, columns: int) -> Ints:
    return np.zeros((len(wiring.out), columns), np.int64)


def textbook_masks(masks: Masks, wiring: Wiring, round_number: int, columns: int) -> Ints:
    """Full size, but one noise for all of a device's listeners, all taken back by the last round."""
    noise = masks.for_round(round_number, slice(0, len(wiring.agents)), columns)[wiring.out.local_index]
    return noise * (round_number < SECRET_ROUNDS - 1)


CONTROLS: dict[str, tuple[Weakening | None, dict[str, tuple[str, ...]]]] = {
    "masks off": (no_masks, {ONE_NEIGHBOUR: (trial.FIRST_MESSAGE,), ALL_BUT_ONE: (trial.BEST_LINEAR,)}),
    "textbook masks": (
        textbook_masks,
        {ONE_NEIGHBOUR: (trial.SUMMED_FLOWS,), ALL_BUT_ONE: (trial.BEST_LINEAR,)},
    ),
    "real masks": (None, {EVERY_NEIGHBOUR: (trial.BEST_LINEAR, trial.RUNNING_SUMS)}),
}


def run_control(name: str, seed: int, homes: int = 600, unions: int = 6) -> dict[Row, Tally]:
    """The links are slow, so that a device has sent its secret rounds before it hears any."""
    noise, winners = CONTROLS[name]
    effort = Effort(tuple(winners), unions=unions, set_apart=False)
    protocol: AbstractContextManager[None] = weakened(noise) if noise else nullcontext()
    with protocol:
        scores = Rehearsal(homes, intervals=2, faults=Faults(delay_ms=20), effort=effort).attack(seed)
    return {
        row: tally
        for row, tally in scores.tallies.items()
        if row.victims == ORDINARY and row.target in TARGETS[:2] and row.estimator in winners[row.attacker]
    }
