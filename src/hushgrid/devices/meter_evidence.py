"""How likely a meter is to include each device, by how it moved when they did. No I/O.

Whatever part of the meter's step the included devices do not explain is the rest of the house. That has
stayed as it was, which is likelier the shorter the time, or else has switched some load of a few kW. Each set
of devices is weighed by how likely that makes the step. So one clean step tells much, and a slow one little.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

SUREST = 10.0
"""Log-odds are kept within this, so that a finding outlasts a coincidence, and not a rewiring."""
MOST_EVIDENCE = 5.0
"""From one step."""
_LEAST_STEP_KW = 0.5
_MOST_MOVED = 8
_NOISE_KW = 0.1
_METER_ERROR = 0.02
_USUAL_LOAD_KW = 2.0
_SWITCHES_EVERY_S = 120.0
_LEAST_CHANCE = 0.02


class Step(NamedTuple):
    devices_kw: Sequence[float]
    meter_kw: float
    in_s: float
    covering_kw: float
    """The part of the devices' steps that may have made up for a step of the rest."""


def weighed(odds: Sequence[float], step: Step) -> list[float]:
    """Each device's log-odds of being included, after that step. One that hardly moved keeps its own."""
    steps_kw = step.devices_kw
    moved = sorted(range(len(odds)), key=lambda k: -abs(steps_kw[k]))[:_MOST_MOVED]
    after = list(odds)
    if not moved or abs(steps_kw[moved[0]]) < _LEAST_STEP_KW:
        return after
    sets = (np.arange(2 ** len(moved))[:, None] >> np.arange(len(moved))) % 2 == 1
    moved_kw = np.array([steps_kw[k] for k in moved])
    rest_kw = step.meter_kw - sets @ moved_kw
    unexplained_kw = np.minimum(np.abs(rest_kw), np.abs(rest_kw + step.covering_kw))
    noise_kw = _NOISE_KW + _METER_ERROR * (sets @ np.abs(moved_kw))
    switches = max(_LEAST_CHANCE, -math.expm1(-step.in_s / _SWITCHES_EVERY_S))
    likelihood = (1 - switches) * np.exp(-unexplained_kw / noise_kw) / noise_kw
    likelihood += switches * np.exp(-np.minimum(np.abs(rest_kw) / _USUAL_LOAD_KW, 100)) / _USUAL_LOAD_KW
    weights = likelihood * np.exp(sets @ np.array([odds[k] for k in moved]))
    for k, is_in in zip(moved, sets.T, strict=True):
        if abs(steps_kw[k]) >= _LEAST_STEP_KW:
            evidence = math.log(weights[is_in].sum() / weights[~is_in].sum()) - odds[k]
            after[k] = min(max(odds[k] + min(max(evidence, -MOST_EVIDENCE), MOST_EVIDENCE), -SUREST), SUREST)
    return after
