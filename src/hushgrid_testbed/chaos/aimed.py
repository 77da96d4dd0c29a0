"""Adds the aimed kinds of blow to a seed's storms. No I/O.

They have a draw of their own, so a seed deals the same plain blows with them as without. Every storm gets
two. After it comes a harmless one alone, since only then is a stale interval surely its fault.
"""

import random
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import TypeVar

from msgspec.structs import replace

from hushgrid_testbed.chaos.ambush import STEPS
from hushgrid_testbed.chaos.conditions import Ambush
from hushgrid_testbed.chaos.storms import (
    DISK_LOSSES,
    HARMLESS,
    LASTS_S,
    LEADER,
    STARTS_WITHIN_S,
    AimedKind,
    Blow,
    of_role,
    role_of,
)
from hushgrid_testbed.cluster.roles import STORE_ROLES
from hushgrid_testbed.faults.misdeeds import MISDEEDS

T = TypeVar("T")
_Card = tuple[AimedKind, str]

_BLOWS_A_STORM = 2
_OUTAGES_S = (15.0, 15.0, 30.0)
_INTERVALS_ALONE = 3


def with_aimed_blows(
    storms: Iterable[list[Blow]],
    seed: int,
    names: Sequence[str],
    kinds: Collection[str],
    home_hosts: Sequence[str],
) -> Iterator[list[Blow]]:
    """Only one of `home_hosts`, which carry no generator, ever misbehaves."""
    dealer = _Dealer(seed, names, home_hosts)
    cards = [card for card in dealer.cards() if card[0] in kinds]
    harmless = [card for card in cards if card[0] in HARMLESS]
    harmless += dealer.ambushes() if "ambush" in kinds else []  # in a storm, its step might never come
    deck = dealer.shuffled(cards)
    harmless_deck = dealer.shuffled(harmless)
    for storm in storms:
        blows = list(storm)
        for _ in range(_BLOWS_A_STORM if cards else 0):
            blows += dealer.blows(next(deck), blows)
        if blows:
            yield sorted(blows, key=lambda blow: blow.after_s)
        if harmless:
            [blow] = dealer.blows(next(harmless_deck), [])
            intervals = blow.lasts_intervals if blow.kind == "ambush" else _INTERVALS_ALONE
            yield [replace(blow, after_s=0.0, lasts_s=0.0, lasts_intervals=intervals)]


class _Dealer:
    def __init__(self, seed: int, names: Sequence[str], home_hosts: Sequence[str]) -> None:
        self._draw = random.Random(f"aimed {seed}")
        self._names = names
        self._liars = tuple(self._draw.sample(home_hosts, min(1, len(home_hosts))))
        self._steps = {role: self.shuffled(steps) for role, steps in STEPS.items()}
        self._misdeeds = self.shuffled(MISDEEDS)

    def cards(self) -> list[_Card]:
        cards: list[_Card] = [
            ("damage", "host"),
            ("damage", "coordinator"),
            ("outage", "coordinator"),
            ("rotate", "coordinator"),
        ]
        if of_role(self._names, "ledger"):
            cards += [("damage", "ledger"), ("outage", "ledger")]
        cards += [("damage", role) for role in ("auditor", "auditor_store") if of_role(self._names, role)]
        if self._liars:
            cards += [("misbehave", "host"), ("misbehave", "host")]
        return cards

    def ambushes(self) -> list[_Card]:
        roles = [role for role in (*STEPS, "broker") if of_role(self._names, role)]
        return [("ambush", role) for role in roles if role != "host" or self._liars]

    def shuffled(self, cards: Sequence[T]) -> Iterator[T]:
        while True:
            yield from self._draw.sample(cards, len(cards))

    def blows(self, card: _Card, storm: Sequence[Blow]) -> list[Blow]:
        kind, role = card
        draw = self._draw
        among = of_role(self._names, role)
        blow = Blow(kind, among, draw.uniform(0.1, STARTS_WITHIN_S), draw.choice(LASTS_S))
        match kind:
            case "misbehave":
                return [replace(blow, victims=self._liars, misdeed=next(self._misdeeds))]
            case "rotate":
                return [replace(blow, victims=(LEADER,))]
            case "outage":
                fewer = tuple(sorted(draw.sample(among, 2))) if role == "ledger" else (LEADER,)
                return [replace(blow, victims=draw.choice([among, fewer]), lasts_s=draw.choice(_OUTAGES_S))]
            case "damage":
                return self._damage(replace(blow, seed=draw.getrandbits(32)), storm)
            case "ambush":
                return [self._ambush(role)]

    def _ambush(self, role: str) -> Blow:
        """A broker dies at one of the leader's steps. A node that has a spare may stay down a while."""
        watched = "coordinator" if role == "broker" else role
        nodes = self._liars if role == "host" else of_role(self._names, watched)
        among = of_role(self._names, role)
        victims = (self._draw.choice(among),) if role == "broker" else nodes
        intervals = self._draw.randint(0, 1) if len(among) > 1 else 0
        return Blow(
            "ambush", victims, lasts_intervals=intervals, ambush=Ambush(nodes, next(self._steps[watched]))
        )

    def _damage(self, blow: Blow, storm: Sequence[Blow]) -> list[Blow]:
        """A member's own copy is used only when all three restart, so they do."""
        role = role_of(blow.victims[0])
        if role not in STORE_ROLES:
            victims = self._draw.sample(blow.victims, min(2, len(blow.victims)))
            return [replace(blow, victims=tuple(sorted(victims)))]
        spoiled = [name for other in storm if other.kind in DISK_LOSSES for name in other.victims]
        victim = self._draw.choice(of_role(spoiled, role) or blow.victims)
        return [replace(blow, kind="kill", seed=0), replace(blow, victims=(victim,))]
