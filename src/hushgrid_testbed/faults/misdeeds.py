"""Ways in which a host with valid keys can misbehave: an honest host, with what it sends altered.

A lie in a row is added as the proofs come back from the worker, so the host signs it as it would the truth.
A false power with a proof to match is in `liars`.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import Literal, TypeVar, get_args

from msgspec.structs import replace

from hushgrid.consensus.masks import ends_of
from hushgrid.consensus.ratio import Mass
from hushgrid.fleet.names import Peer
from hushgrid.proof import UNITS_PER_KW, Commitment, Proved, Row, commit_sealed
from hushgrid.protocol import messages as m
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.faults.liars import row_of

T = TypeVar("T")

Misdeed = Literal[
    # Before the gate.
    "never_sends", "never_ready", "never_echoes", "false_seeds", "some_false_seeds", "accuses_everyone",
    "cuts_itself_off", "claims_to_be_far", "false_hello",
    # Lies in a pass.
    "false_proof", "false_row", "false_sum", "false_edge", "false_edge_and_seed", "false_key",
    "false_generator_row", "garbage_signature", "frames_a_child", "hides_a_child", "short_arrays",
    "claims_a_replay",
    # Debts that it does not pay.
    "never_answers", "stalls", "withholds_its_bid", "withholds_branches", "withholds_its_row",
    "withholds_keys", "withholds_evidence", "withholds_seeds",
    # Once the price is known.
    "holds_up_the_rounds", "false_shares", "false_estimate", "false_ratio", "never_acknowledges",
]  # fmt: skip
MISDEEDS: tuple[Misdeed, ...] = get_args(Misdeed)

Build = Callable[[World], Node]

_BLAME_AN_EDGE: set[Misdeed] = {"false_edge", "false_edge_and_seed", "withholds_seeds"}
_ADD_TO_THE_ROW: set[Misdeed] = {
    "false_row",
    "false_sum",
    "frames_a_child",
    "withholds_evidence",
    *_BLAME_AN_EDGE,
}
SPOILERS: set[Misdeed] = {*_ADD_TO_THE_ROW, "false_key", "hides_a_child"}
"""Those that can make a cell's total false, so that it is examined."""

_WITHHELD: dict[Misdeed, tuple[type[m.Message], ...]] = {
    "never_sends": (m.Seed, m.Branch, m.Share, m.Ratio),
    "never_ready": (m.Ready,),
    "never_echoes": (m.Echo,),
    "never_answers": (m.HandIn,),
    "stalls": (m.Branch,),
    "withholds_branches": (m.Branch,),
    "withholds_its_row": (m.Branch,),
    "holds_up_the_rounds": (m.Share,),
    "never_acknowledges": (m.Acted,),
}


class Misbehaving(Relay):
    def __init__(self, world: World, misdeed: Misdeed | None, hits: Counter[str] | None = None) -> None:
        """`hits` counts, by misdeed, the rows and messages that it has altered or dropped."""
        super().__init__(world)
        self.misdeed = misdeed
        """It may be changed while the host runs."""
        self._hits = Counter[str]() if hits is None else hits
        self._lie: Row | None = None
        """What it has added to its newest row."""
        self._host = -1
        """Its number in its cell, once it has sent a branch."""

    def submit(self, work: Callable[[], T]) -> Future[T]:
        return self.world.submit(lambda: self._with_the_lie(work()))

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            altered = self._alter(peer, message)
            if self.misdeed and altered is not message and altered != message:
                self._hits[self.misdeed] += 1
            if altered is not None:
                self.world.send([peer], altered)

    def _with_the_lie(self, result: T) -> T:
        if isinstance(result, list) and result and isinstance(first := result[0], Proved):
            self._lie = None
            if self.misdeed in _ADD_TO_THE_ROW:
                self._hits[self.misdeed] += 1
                self._lie = _a_kilowatt(first.input.probes)
                result[0] = first._replace(input=first.input + self._lie)
        return result

    def _alter(self, peer: Peer, message: m.Message) -> m.Message | None:
        """Returns what is sent in its place, or None to drop it."""
        if self.misdeed is None:
            return message
        if isinstance(message, _WITHHELD.get(self.misdeed, ())):
            return None
        if isinstance(message, m.Branch):
            self._host = message.hosts[0]
        if isinstance(message, m.HandIn) and self.misdeed != "claims_a_replay":
            self._host = next((each.hosts[0] for each in message.branches if not each.signed), self._host)
            return _without_debts(self.misdeed, _with_lies(self.misdeed, self._covered_up(message)))
        if peer.role == "host":
            return _to_a_neighbour(self.misdeed, peer, message)
        return _to_the_cell(self.misdeed, message)

    def _covered_up(self, hand_in: m.HandIn) -> m.HandIn:
        """Returns it with whatever would put the blame for a false row elsewhere."""
        lie, evidence = self._lie, hand_in.evidence
        if lie and hand_in.row and self.misdeed == "false_sum" and len(hand_in.row) == len(lie.data):
            return replace(hand_in, row=(Row(hand_in.row) - lie).data)
        if lie and evidence and self.misdeed == "frames_a_child":
            given = [replace(each, row=spoiled(each.row)) for each in evidence.given]
            return replace(hand_in, evidence=replace(evidence, given=given))
        if lie and evidence and evidence.masks and self.misdeed in _BLAME_AN_EDGE:
            edge = min(evidence.masks)
            mask, moved = Commitment(evidence.masks[edge]), commit_sealed(lie)
            claim = mask - moved if ends_of(edge)[0] == self._host else mask + moved
            return replace(hand_in, evidence=replace(evidence, masks=evidence.masks | {edge: claim.data}))
        return hand_in


def _with_lies(misdeed: Misdeed, hand_in: m.HandIn) -> m.HandIn:
    match misdeed, hand_in.bid:
        case "false_proof", m.Bid() as bid:
            return replace(hand_in, bid=replace(bid, proofs=[*map(_flipped, bid.proofs)]))
        case "false_generator_row", m.Bid() as bid:
            return replace(hand_in, bid=replace(bid, generators=[*map(spoiled, bid.generators)]))
        case "short_arrays", m.Bid() as bid:
            return replace(hand_in, bid=replace(bid, proofs=bid.proofs[1:]))
        case "false_key", _:
            return replace(hand_in, keys={edge: _flipped(key) for edge, key in hand_in.keys.items()})
        case "false_edge_and_seed", _:
            return replace(hand_in, seeds={edge: _flipped(seed) for edge, seed in hand_in.seeds.items()})
        case "hides_a_child", _:
            return replace(
                hand_in, branches=[replace(each, hosts=each.hosts[:1]) for each in hand_in.branches]
            )
    return hand_in


def _without_debts(misdeed: Misdeed, hand_in: m.HandIn) -> m.HandIn:
    match misdeed:
        case "stalls":
            return m.HandIn(hand_in.plan, hand_in.number)
        case "withholds_its_bid":
            return replace(hand_in, bid=None)
        case "withholds_branches":
            return replace(hand_in, branches=[])
        case "withholds_its_row":
            return replace(hand_in, branches=[], row=None)
        case "withholds_keys":
            return replace(hand_in, keys={})
        case "withholds_evidence":
            return replace(hand_in, evidence=None)
        case "withholds_seeds":
            return replace(hand_in, seeds={})
    return hand_in


def _to_a_neighbour(misdeed: Misdeed, peer: Peer, message: m.Message) -> m.Message:
    match misdeed, message:
        case "false_seeds", m.Seed(seed=seed):
            return replace(message, seed=_flipped(seed))
        case "some_false_seeds", m.Seed(preparation, seed) if (preparation + peer.number) % 3 == 0:
            return replace(message, seed=_flipped(seed))
        case "garbage_signature", m.Branch(signed=m.HostSignature() as signed):
            return replace(message, signed=replace(signed, signature=_flipped(signed.signature)))
        case "false_shares", m.Share(running_sum=mass):
            return replace(message, running_sum=_false_mass(mass))
        case "false_ratio", m.Ratio(mass=mass):
            return replace(message, mass=_false_mass(mass))
    return message


def _to_the_cell(misdeed: Misdeed, message: m.Message) -> m.Message:
    match misdeed, message:
        case "accuses_everyone", m.Ready():
            return replace(message, heard={})
        case "cuts_itself_off", m.Ready():
            return replace(message, heard={}, sent={})
        case "claims_to_be_far", m.Ready():
            return replace(message, asked_at=0.0, saving_s=9.0)
        case "claims_a_replay", m.HandIn(plan):
            return m.Refusal(plan, "replayed_announcement")
        case "false_estimate", m.Estimate(total=mass):
            return replace(message, total=_false_mass(mass))
        case "false_hello", m.Hello(standing=standing):
            interval = standing.next_interval
            return replace(message, pass_interval=interval, pass_number=m.MAX_PASSES, gate_closed_at=0.0)
    return message


def misbehaving(liar: Peer, misdeed: Misdeed) -> Callable[[Peer, World, Build], Node]:
    """Returns a `wrap` for the simulator's `Setup`."""
    return lambda peer, world, build: build(Misbehaving(world, misdeed) if peer == liar else world)


def spoiled(row: bytes) -> bytes:
    """Returns a row with a kilowatt more at every price."""
    return (Row(row) + _a_kilowatt(Row(row).probes)).data


def _a_kilowatt(probes: int) -> Row:
    return row_of([UNITS_PER_KW] * probes)


def _flipped(data: bytes) -> bytes:
    return data[:-1] + bytes([data[-1] ^ 1])


def _false_mass(data: bytes) -> bytes:
    mass = Mass.read(data)
    return mass._replace(low=mass.low + mass.low // 1000).to_bytes()
