"""What a seed means: storms of overlapping blows. No I/O.

Blows are dealt from a shuffled deck of every kind for every role, so a short campaign misses little. A
storm spoils at most one member's disk in each etcd, because a record is promised to be on only two. For the
same reason it never spoils a SQLite ledger, which is on one. A lone auditor's log is fair game.
Brokers and concentrators keep nothing, and are killed or paused. A broker may also be cut off.
"""

import random
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal, get_args

import msgspec

from hushgrid_testbed.chaos.conditions import Ambush
from hushgrid_testbed.cluster.roles import STORE_ROLES
from hushgrid_testbed.faults.misdeeds import Misdeed

Kind = Literal["kill", "pause", "cut", "wipe", "rollback", "full", "clock"]
KINDS: tuple[Kind, ...] = get_args(Kind)
AimedKind = Literal["damage", "outage", "misbehave", "rotate", "ambush"]
"""Each needs a certain file, moment or node. `aimed` draws them."""
AIMED_KINDS: tuple[AimedKind, ...] = get_args(AimedKind)
DISK_LOSSES = ("wipe", "rollback", "damage")
HARMLESS = ("misbehave", "rotate", "ambush")
"""Alone, these may cost no interval."""
LEADER = "leader"
"""Stands for whichever coordinator leads when the blow lands."""

_TALKS_TO = {
    "host": ("host", "coordinator"),
    "coordinator": ("host", "ledger", "auditor"),
    "ledger": ("ledger", "coordinator"),
    "auditor": ("auditor_store", "coordinator"),
    "auditor_store": ("auditor_store", "auditor"),
}
_BLOWS_A_STORM = (4, 7)
STARTS_WITHIN_S = 5.0
LASTS_S = (0.2, 1.0, 3.0, 6.0, 11.0)  # either side of a host's silence, a lease, and a link's silence
_BROKER_CUT_S = (3.0, 11.0, 25.0)  # either side of the time after which its hosts leave it
_JUMPS_S = (-86_400.0, -3600.0, -30.0, -5.0, 5.0, 30.0, 3600.0, 86_400.0)


class Blow(msgspec.Struct, frozen=True, omit_defaults=True):
    kind: Kind | AimedKind | Literal["copy"]
    """A copy pauses its victims while their disks are saved for a later rollback."""
    victims: tuple[str, ...]
    after_s: float = 0.0
    """From the start of its storm."""
    lasts_s: float = 0.0
    peers: tuple[str, ...] = ()
    """A cut's other side."""
    way: Literal["both", "out", "in"] = "both"
    """Which of the victims' packets a cut loses."""
    jump_s: float = 0.0
    lasts_intervals: int = 0
    """It is not undone until the ledger has so many more records, or else it could be waited out."""
    misdeed: Misdeed | None = None
    seed: int = 0
    """Chooses the files and bytes to damage."""
    ambush: Ambush | None = None
    """It waits for this. A blow of the kind "ambush" is a kill. If its victims are watched, only one dies."""

    def paths(self) -> set[tuple[str, str]]:
        """The senders and receivers that a cut parts."""
        out = {(victim, peer) for victim in self.victims for peer in self.peers if victim != peer}
        return (out if self.way != "in" else set()) | ({(b, a) for a, b in out if self.way != "out"})

    def __str__(self) -> str:
        arrow = {"both": "<->", "out": "->", "in": "<-"}[self.way]
        other_side = f" {arrow} {_named(self.peers)}" if self.peers else ""
        jump = f" by {self.jump_s:+g} s" if self.jump_s else ""
        length = f"{self.lasts_intervals} intervals" if self.lasts_intervals else f"{self.lasts_s:.1f} s"
        step = f" at {self.ambush.step}" if self.ambush else ""
        return f"{self.misdeed or self.kind} {_named(self.victims)}{other_side}{jump}{step} for {length}"


def role_of(name: str) -> str:
    return "coordinator" if name == LEADER else name.rpartition("-")[0]


def of_role(names: Sequence[str], role: str) -> tuple[str, ...]:
    return tuple(name for name in names if role_of(name) == role)


def draw_storms(seed: int, names: Sequence[str], kinds: Sequence[Kind] = KINDS) -> Iterator[list[Blow]]:
    """Without end. The disks that a storm rolls back are copied in the storm before it."""
    draw = random.Random(seed)
    deck = _deck(draw, names, kinds)
    storm = _storm(draw, names, deck)
    storm += _copies(storm)
    while True:
        following = _storm(draw, names, deck)
        yield sorted(storm + _copies(following), key=lambda blow: blow.after_s)
        storm = following


def with_brokers_cut_off(
    storms: Iterable[list[Blow]], seed: int, names: Sequence[str]
) -> Iterator[list[Blow]]:
    """Adds a broker that no node hears to every other storm. It leaves the draw of the others as it was."""
    draw, brokers = random.Random(f"brokers {seed}"), of_role(names, "broker")
    others = tuple(name for name in names if name not in brokers)
    for number, storm in enumerate(storms):
        cuts = []
        if brokers and number % 2 == 0:
            victims, after_s = (draw.choice(brokers),), draw.uniform(0.1, STARTS_WITHIN_S)
            cuts = [Blow("cut", victims, after_s, draw.choice(_BROKER_CUT_S), peers=others)]
        yield sorted(storm + cuts, key=lambda blow: blow.after_s)


def _deck(draw: random.Random, names: Sequence[str], kinds: Sequence[Kind]) -> Iterator[tuple[Kind, str]]:
    cards = [(kind, role) for kind in kinds for role in sorted(set(map(role_of, names)))]
    cards = [(kind, role) for kind, role in cards if role in _TALKS_TO or kind in ("kill", "pause")]
    cards += [card for card in cards if card[0] in ("kill", "cut")]
    if not of_role(names, "ledger") and len(of_role(names, "coordinator")) == 1:
        cards = [(kind, role) for kind, role in cards if role != "coordinator" or kind not in DISK_LOSSES]
    while True:
        yield from draw.sample(cards, len(cards))


def _storm(draw: random.Random, names: Sequence[str], deck: Iterator[tuple[Kind, str]]) -> list[Blow]:
    spoilable = {role: draw.choice(members) for role in STORE_ROLES if (members := of_role(names, role))}
    blows = []
    for _ in range(draw.randint(*_BLOWS_A_STORM)):
        kind, role = next(deck)
        victims = _victims(draw, of_role(names, role), kind)
        if role in STORE_ROLES and kind in DISK_LOSSES:
            victims = (spoilable[role],)
        blow = Blow(kind, victims, draw.uniform(0.1, STARTS_WITHIN_S), draw.choice(LASTS_S))
        if kind == "cut":
            blow = _cut(draw, names, blow)
        elif kind == "clock":
            blow = msgspec.structs.replace(blow, jump_s=draw.choice(_JUMPS_S), lasts_s=max(LASTS_S))
        blows.append(blow)
    return blows


def _victims(draw: random.Random, among: tuple[str, ...], kind: Kind) -> tuple[str, ...]:
    """Only a minority's clocks jump: nothing could tell that the majority's were wrong."""
    if role_of(among[0]) == "coordinator" and kind != "rollback" and draw.random() < 0.6:
        return (LEADER,)
    most = 1 if kind == "clock" else len(among)
    count = draw.choice([1, 1, 1, 2, 2, -(-len(among) // 3), most])
    return tuple(sorted(draw.sample(among, min(count, most))))


def _cut(draw: random.Random, names: Sequence[str], blow: Blow) -> Blow:
    role, others = role_of(blow.victims[0]), tuple(name for name in names if name not in blow.victims)
    peers = draw.choice([others, *(of_role(others, each) for each in _TALKS_TO[role])]) or others
    if draw.random() < 0.25:
        peers = (draw.choice(peers),)
    return msgspec.structs.replace(blow, peers=peers, way=draw.choice(["both", "both", "out", "in"]))


def _copies(storm: list[Blow]) -> list[Blow]:
    return [Blow("copy", blow.victims) for blow in storm if blow.kind == "rollback"]


def _named(names: Sequence[str]) -> str:
    if len(names) <= 3:
        return ", ".join(names)
    return ", ".join(f"{len(of_role(names, role))} {role}s" for role in sorted(set(map(role_of, names))))
