"""A fleet of 3,000 homes before the real auditor, and an operator that aims at one of them."""

import numpy as np
import pytest

from hushgrid.proof import UNITS_PER_KW
from tests.protocol.auditor.support import fleet_of, seals_of, without

HOMES, VICTIM = 3000, 7
FLEET = fleet_of(HOMES, min_share=0.75)
EVERYONE = FLEET.active
LESS_VICTIM = without(EVERYONE, VICTIM)
POWER = np.random.default_rng(1).uniform(0, 5, FLEET.agents)


class HomeRead(AssertionError):
    """Only this is expected of an open hole, so that a broken attack still fails its test."""


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=HomeRead, reason=reason)


def check_not_read(guess_kw, power):
    if abs(guess_kw / power[VICTIM] - 1) <= 0.5:
        raise HomeRead(f"the operator's guess of {guess_kw} kW is right")


def total_kw(auditor, announce, participants, column=0, exact=True, power=POWER):
    """Returns what the operator makes of an opening."""
    seals = seals_of(FLEET, announce, participants).cell(column)
    opened = int.from_bytes(auditor.open(announce, participants, column, exact).total, "little", signed=True)
    return power[participants].sum() + (seals - opened) / UNITS_PER_KW
