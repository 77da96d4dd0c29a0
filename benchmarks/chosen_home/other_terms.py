"""An operator shows one home another forecast, fee or envelope than the rest, and opens two exact totals.

    .venv/bin/python -m benchmarks.chosen_home.other_terms [GAMES]

Hosts and the auditor are the product's, in one process. At the gate the victim has only an older outlook or
directory, or a forged forecast. It gets the right ones just after. In the operator's favour, it is told at
which two prices the victim responds and nobody else does. Each control lacks one defence.
"""

import functools
import sys
from contextlib import nullcontext
from dataclasses import replace
from unittest.mock import patch

import msgspec
import numpy as np

from hushgrid.devices.models.model import Outlook
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.price_grid import price_grid
from hushgrid.market.terms import HomeTerms
from hushgrid.protocol.device.jobs import FrozenBids
from hushgrid.protocol.record import Record
from hushgrid_testbed.attack.active.game import Game
from hushgrid_testbed.attack.active.homes import model_bids
from hushgrid_testbed.attack.active.judge import Judge
from hushgrid_testbed.attack.active.operator import Operator
from hushgrid_testbed.attack.curves import curves_kw
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.simulator.stores import FixedAuditorKeys

_HOMES, _GENERATORS = 60, 2
_LIMITS = PRICE_FLOOR, PRICE_CAP
_FORECAST = tuple(range(60, 108, 2))
_OTHER_FORECAST = tuple(price + 900 for price in _FORECAST)
_WITH_AN_EVENT = tuple(price + 400 * (1 <= hour < 5) for hour, price in enumerate(_FORECAST))


def _unchecked():
    """A home joins a pass whatever its bid came from."""
    return patch.object(FrozenBids, "came_from", return_value=True)


def _unsigned():
    """The forecast travels in the outlook, but is under neither its signature nor its digest."""
    signed_part = SignedOutlook.signed_part.fget
    return patch.object(
        SignedOutlook, "signed_part", property(lambda own: signed_part(own._replace(forecast=())))
    )


CONTROLS = {
    "older forecast": _unchecked,
    "forged forecast": _unsigned,
    "event withheld": _unchecked,
    "event forged": _unsigned,
    "fee": _unchecked,
    "envelope": _unchecked,
}


class _Planning:
    """A host's equipment. Its bids come from whatever it was last given."""

    def __init__(self, seed: int) -> None:
        self._seed = seed

    def take_outlook(self, signed: SignedOutlook, terms: HomeTerms) -> None:
        self._outlook = Outlook.of(signed, 0, 1 / 12)._replace(fee=terms.fee)

    def bids(self, interval: int, agents) -> Bids:
        everyone = _bids(self._seed, self._outlook)
        return everyone.select(np.isin(everyone.agent, agents))


class _Game(Game):
    def __init__(self, trick: str, seed: int) -> None:
        agents = np.arange(_HOMES + _GENERATORS, dtype=np.int32)
        self.outlook = _signed(_WITH_AN_EVENT if trick == "event withheld" else _FORECAST)
        bids = _bids(seed, Outlook.of(self.outlook, 0, 1 / 12))
        flexible = (bids.p_max_kw - bids.p_min_kw > 3) & (bids.device == bids.names.index("battery"))
        self.victim = int(np.random.default_rng(seed).choice(bids.agent[flexible]))
        terms = HomeTerms(version=2, fee=400.0 * (trick == "fee"))
        if trick == "envelope":  # only the board's floor keeps this from being signed
            terms = terms.with_envelopes(*np.where(agents < _HOMES, np.zeros((2, 1)), np.inf))
        self._before = make_fleet(agents >= _HOMES, agents, *_LIMITS, seed, min_share=0.75)
        fleet = replace(self._before, version=2, terms=(terms,))
        self._shown = {
            "older forecast": _signed(_OTHER_FORECAST),
            "forged forecast": self.outlook._replace(forecast=_OTHER_FORECAST),
            "event withheld": _signed(_FORECAST),
            "event forged": self.outlook._replace(forecast=_WITH_AN_EVENT),
        }.get(trick, self.outlook)
        self._withholds_directory = trick in ("fee", "envelope")
        super().__init__(fleet, bids, agents < 0, seed, period_s=300.0)
        self._memberships[Peer("host", self.victim)].fleet = fleet
        self.wait(0.0)
        frozen = [self._nodes[peer]._bidding._frozen.sound for peer in self._disks]
        self.truth.bids = functools.reduce(Bids.joined, frozen)

    def restart(self, peer: Peer) -> None:
        is_victim = peer == Peer("host", self.victim)
        if is_victim and self._withholds_directory:
            self._memberships[peer].fleet = self._before
        super().restart(peer)
        if peer.role == "host":
            bidding, equipment = self._nodes[peer]._bidding, _Planning(self.seed)
            bidding._equipment, bidding._take_outlook = equipment, equipment.take_outlook
            outlooks = [self._shown if is_victim else self.outlook]
            times = {"gate_closed_at": 0.0, "committed_at": 0.0}
            head = Record(interval=0, status="stale", outlooks=outlooks, prev_hash=None, **times)
            outlook_for = bidding._outlook_for
            bidding._outlook_for = lambda interval, _: outlook_for(interval, head)


def _bids(seed: int, outlook: Outlook) -> Bids:
    return _cached_bids(seed, outlook._replace(read_at=()))  # a mapping can't be a key


@functools.lru_cache(maxsize=4)
def _cached_bids(seed: int, outlook: Outlook) -> Bids:
    return model_bids(_HOMES, _GENERATORS, seed, outlook._replace(read_at={}))


def _signed(forecast: tuple[int, ...]) -> SignedOutlook:
    outlook = SignedOutlook(0, 80.0, 40.0, "", forecast)
    return outlook._replace(signature=FixedAuditorKeys().countersign(outlook.signed_part).hex())


def _best_ladder(bids: Bids, victim: int) -> list[float]:
    """The two prices between which the victim responds most, and no other home at all."""
    grid, homes = price_grid(_LIMITS), np.arange(_HOMES + _GENERATORS) < _HOMES
    drops = -np.diff(curves_kw(bids, homes, grid, _LIMITS).T)
    is_bare = ~np.delete(drops, victim, axis=0).any(axis=0)
    stretch = np.cumsum(~is_bare)
    best = np.flatnonzero(is_bare & (stretch == np.bincount(stretch, drops[victim] * is_bare).argmax()))
    return grid[[best[0], best[-1] + 1]].tolist()


def play(trick: str, seed: int, control: bool = False) -> tuple[bool, bool]:
    """Whether the victim took part, and whether its response was read to the last unit."""
    with CONTROLS[trick]() if control else nullcontext():
        game = _Game(trick, seed)
        operator = Operator(game)
        draft = operator.draft(_best_ladder(game.truth.bids, game.victim))
        played = operator.begin(operator.plan(msgspec.structs.replace(draft, outlook=game.outlook.digest)))
        operator.open(played)
        assert played.present.sum() >= game.fleet.agents - 1, "only the victim may sit out"
        verdict = Judge(game.truth, game.log, game.colluding).verdict()
        return bool(played.present[game.victim]), game.victim in verdict.read_exactly


def main() -> None:
    games = int(sys.argv[1]) if len(sys.argv) > 1 else 20
    print(f"Of {games} victims:\n\n| shown another | took part | read | control: took part | read |")
    print("|---" + "|---:" * 4 + "|")
    for trick in CONTROLS:
        counts = [
            np.sum([play(trick, seed, control) for seed in range(games)], axis=0) for control in (False, True)
        ]
        print(f"| {trick} |", *(f"{count} |" for count in np.ravel(counts)))


if __name__ == "__main__":
    main()
