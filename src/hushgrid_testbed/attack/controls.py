"""Attacks that must win, so that those which lose mean something.

The weakened protocols exist only here, as patches that last for one simulated run.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import replace
from functools import cache, partial
from unittest.mock import patch

import numpy as np

from hushgrid.consensus.masks import SECRET_ROUNDS, Masks
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol.device import device_pass
from hushgrid_testbed.attack import trial
from hushgrid_testbed.attack.coalitions import ALL_BUT_ONE, EVERY_NEIGHBOUR, ONE_NEIGHBOUR
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.rehearsal import Rehearsal
from hushgrid_testbed.attack.trial import Effort, Row, Trial
from hushgrid_testbed.attack.victims import ORDINARY, Played
from hushgrid_testbed.attack.view import TARGETS
from hushgrid_testbed.faults.injection import Faults

CONTROL_HIT_RATE = 0.95
ON_THE_RUN = "this run"

Weakening = Callable[[Masks, Wiring, int, int], Ints]
"""From the real masks, the wiring, the round and the columns, to each out-edge's noise."""


@contextmanager
def weakened(noise: Weakening) -> Iterator[None]:
    class Weak(Masks):
        def __init__(self, masks: Masks, wiring: Wiring) -> None:
            self._drawn = cache(partial(noise, masks, wiring))
            self.pushed = np.empty(0, np.int32)

        def for_round(self, round_number: int, edges: int, columns: int) -> Ints:
            return self._drawn(round_number, columns)[self.pushed]

    class WeakRounds(SecretRounds):
        def __init__(self, wiring: Wiring, columns: int, masks: Masks, canaries: int) -> None:
            self._weak = Weak(masks, wiring)
            super().__init__(wiring, columns, self._weak)  # so it keeps its messages, and draws none again

        def push(self, edges: Index) -> Ints:
            self._weak.pushed = edges
            return super().push(edges)

    with patch.object(device_pass, "SecretRounds", WeakRounds):
        yield


def no_masks(masks: Masks, wiring: Wiring, round_number: int, columns: int) -> Ints:
    return np.zeros((len(wiring.out), columns), np.int64)


def textbook_masks(masks: Masks, wiring: Wiring, round_number: int, columns: int) -> Ints:
    """Full size, but one noise for both of a round's listeners, all taken back by the last round."""
    noise = masks.for_round(round_number, len(wiring.agents), columns)[wiring.out.local_index]
    return noise * (round_number < SECRET_ROUNDS - 1)


CONTROLS: dict[str, tuple[Weakening | None, dict[str, tuple[str, ...]]]] = {
    "masks off": (no_masks, {ONE_NEIGHBOUR: (trial.FIRST_MESSAGE,), ALL_BUT_ONE: (trial.BEST_LINEAR,)}),
    "textbook masks": (textbook_masks, {ALL_BUT_ONE: (trial.SUMMED_FLOWS, trial.BEST_LINEAR)}),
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


def surround(played: Played, home: Flags, seed: int) -> dict[Row, Tally]:
    """Homes of the opened set whose neighbours all collude must be read, or the transcripts are misread."""
    absent = {"kind": "agent_crash", "agents": np.flatnonzero(~played.decisive.agents.opened)}
    referee = Trial(home, seed, Effort((EVERY_NEIGHBOUR,), classes=(ORDINARY,), set_apart=False))
    referee.add(replace(played, transcripts=[played.decisive], faults=[absent]))
    return {
        row: tally
        for row, tally in referee.scores().tallies.items()
        if row.target in TARGETS[:2] and row.estimator == trial.RUNNING_SUMS
    }
