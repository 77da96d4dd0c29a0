"""What goes wrong in a rehearsal, so as to make each class of victim."""

import numpy as np

from hushgrid.market.units import Ints
from hushgrid_testbed.attack.coalitions import STANDING, ranks
from hushgrid_testbed.attack.mishaps import MOMENTS, PROPOSAL, Mishap
from hushgrid_testbed.attack.rehearsal import Scene
from hushgrid_testbed.attack.victims import CRASHED, LARGEST_SHARE

WAKES_LATE, MASKED_INPUT_DELAYED = "wakes late", "masked input delayed"

_CRASHING_SHARE = 0.06


def crashes_in_each_round(scene: Scene) -> list[Mishap]:
    """Half of them in the first pass, and half in the exact one."""
    homes = scene.draw.permutation(np.flatnonzero(scene.fleet.homes))
    groups = np.array_split(homes[: int(_CRASHING_SHARE * len(homes))], 2 * len(MOMENTS))
    return [
        Mishap("crash", agents, moment, number % 2 == 0, f"{CRASHED} {moment}")
        for number, (agents, moment) in enumerate(zip(groups, np.repeat(MOMENTS, 2).tolist(), strict=True))
    ]


def host_wakes_late(scene: Scene) -> list[Mishap]:
    """Every other time just as the roll call arrives, when its masked inputs are about to go."""
    moment = "at the roll call" if scene.interval % 2 else _any_moment(scene)
    return [Mishap("stall", _any_home(scene), moment, bool(scene.draw.integers(2)), WAKES_LATE)]


def masked_inputs_delayed(scene: Scene) -> list[Mishap]:
    """The network holds back all that a host sends, from the roll call until it has been evicted."""
    return [
        Mishap(
            "cut", _any_home(scene), "at the roll call", bool(scene.draw.integers(2)), MASKED_INPUT_DELAYED
        )
    ]


def one_crashes(scene: Scene) -> list[Mishap]:
    return [Mishap("crash", _any_home(scene), _any_moment(scene), bool(scene.draw.integers(2)), CRASHED)]


def one_is_missing(scene: Scene) -> list[Mishap]:
    """The attacker's best case: it is left out of one interval, and nobody is from those on either side."""
    return [Mishap("crash", _any_home(scene), MOMENTS[0], False, CRASHED)] * (scene.interval % 2)


def a_large_one_crashes(scene: Scene) -> list[Mishap]:
    """After a scouting pass has counted it. Every third interval, so that those beside it are clean."""
    price = scene.last_price or 0.0
    power_kw = (
        np.bincount(scene.bids.agent, scene.bids.power_kw(price), scene.fleet.agents) * scene.fleet.homes
    )
    large = np.argsort(-power_kw)[: int(np.ceil(LARGEST_SHARE * scene.fleet.homes.sum()))]
    chosen = np.intersect1d(large, _honest(scene))
    if scene.interval % 3 != 1 or not len(chosen):
        return []
    return [Mishap("crash", scene.draw.choice(chosen, 1), MOMENTS[0], True, CRASHED)]


def one_crashes_before_a_retry(scene: Scene) -> list[Mishap]:
    """An exact total is taken. Then a generator or the leader dies, so that another is needed."""
    generator = scene.draw.choice(np.flatnonzero(scene.fleet.generator), 1)
    return [
        Mishap("crash", _any_home(scene), "after its report", True, CRASHED),
        Mishap("leader" if scene.interval % 2 else "crash", generator, PROPOSAL, True, CRASHED),
    ]


def _any_moment(scene: Scene) -> str:
    return MOMENTS[scene.draw.integers(len(MOMENTS))]


def _any_home(scene: Scene) -> Ints:
    return scene.draw.choice(_honest(scene), 1)


def _honest(scene: Scene) -> Ints:
    """Homes that are in no standing coalition, so that each can be every attacker's victim."""
    return np.flatnonzero(
        scene.fleet.homes & (ranks(scene.fleet.agents, scene.seed) >= max(STANDING.values()))
    )
