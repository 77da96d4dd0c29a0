"""What goes wrong in a rehearsal, so as to make each class of victim."""

import numpy as np

from hushgrid.market.units import Ints
from hushgrid_testbed.attack.coalitions import STANDING, ranks
from hushgrid_testbed.attack.mishaps import MOMENTS, REPAIR, Mishap
from hushgrid_testbed.attack.rehearsal import Scene
from hushgrid_testbed.attack.victims import CRASHED

WAKES_LATE, MASKED_INPUT_DELAYED = "wakes late", "masked input delayed"

_CRASHING_SHARE = 0.06
_LIARS = 3  # one alone may crash, or have its lie lost


def crashes_in_each_round(scene: Scene) -> list[Mishap]:
    homes = scene.draw.permutation(np.flatnonzero(scene.fleet.homes))
    groups = np.array_split(homes[: int(_CRASHING_SHARE * len(homes))], len(MOMENTS))
    return [
        Mishap("crash", agents, moment, f"{CRASHED} {moment}")
        for agents, moment in zip(groups, MOMENTS, strict=True)
    ]


def crashes_and_a_repair(scene: Scene) -> list[Mishap]:
    """Hosts spoil their open sums, so that the pass needs a repair. One home crashes as that begins."""
    liars = scene.draw.choice(np.flatnonzero(scene.fleet.homes), _LIARS)
    return [
        *crashes_in_each_round(scene),
        Mishap("lie", liars, MOMENTS[0], "lies"),
        Mishap("crash", _any_home(scene), REPAIR, f"{CRASHED} {REPAIR}"),
    ]


def host_wakes_late(scene: Scene) -> list[Mishap]:
    """Every other time just as the roll call arrives, when its masked inputs are about to go."""
    moment = "at the roll call" if scene.interval % 2 else _any_moment(scene)
    return [Mishap("stall", _any_home(scene), moment, WAKES_LATE)]


def masked_inputs_delayed(scene: Scene) -> list[Mishap]:
    """The network holds back all that a host sends, from the roll call until it has been evicted."""
    return [Mishap("cut", _any_home(scene), "at the roll call", MASKED_INPUT_DELAYED)]


def _any_moment(scene: Scene) -> str:
    return MOMENTS[scene.draw.integers(len(MOMENTS))]


def _any_home(scene: Scene) -> Ints:
    return scene.draw.choice(_honest(scene), 1)


def _honest(scene: Scene) -> Ints:
    """Homes that are in no standing coalition, so that each can be every attacker's victim."""
    return np.flatnonzero(
        scene.fleet.homes & (ranks(scene.fleet.agents, scene.seed) >= max(STANDING.values()))
    )
