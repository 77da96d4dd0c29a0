"""Ways in which a home with valid keys can misbehave: an honest host, with what it sends altered.

None of them falsifies its power alone, which nothing can catch. Where a row is spoiled, its canaries are too.
"""

from collections.abc import Callable, Iterable
from typing import Literal, get_args

import numpy as np
from msgspec.structs import replace

from hushgrid.harness.faults import Relay
from hushgrid.wire import messages as m
from hushgrid.wire.world import Node, Peer, World

Misdeed = Literal[
    "never_sends", "never_answers", "never_reports", "holds_up_the_rounds", "never_acknowledges",
    "spoils_every_edge", "spoils_one_link", "spoils_open_rounds", "spoils_and_hides", "false_will",
    "false_answer", "false_report", "short_arrays", "claims_a_replay", "accuses_everyone", "false_hello",
]  # fmt: skip
MISDEEDS: tuple[Misdeed, ...] = get_args(Misdeed)

Build = Callable[[World], Node]

_NOISE = 0x1234_5678_9ABC


class Misbehaving(Relay):
    def __init__(self, world: World, misdeed: Misdeed | None) -> None:
        super().__init__(world)
        self.misdeed = misdeed
        """It may be changed while the host runs."""
        self._victims: dict[int, Peer] = {}

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        for peer in peers:
            if (altered := self._alter(peer, message)) is not None:
                self.world.send([peer], altered)

    def _alter(self, peer: Peer, message: m.Message) -> m.Message | None:
        match self.misdeed, message:
            case ("never_sends", m.Shares()) | ("never_sends" | "never_answers", m.Present()):
                return None
            case ("never_reports", m.Report()) | ("never_acknowledges", m.Acted()):
                return None
            case "holds_up_the_rounds", m.Shares(phase="open"):
                return None
            case "never_sends", m.Pulse():
                return replace(message, rounds_sent=0)
            case "holds_up_the_rounds", m.Pulse():
                return replace(message, rounds_sent=min(message.rounds_sent, 4))
            case "spoils_every_edge" | "spoils_and_hides", m.Shares(phase="secret"):
                return replace(message, totals=_spoiled(message.totals))
            case "spoils_one_link", m.Shares(phase="secret"):
                self._victims = {message.pass_id: self._victims.get(message.pass_id, peer)}
                if peer == self._victims[message.pass_id]:
                    return replace(message, totals=_spoiled(message.totals))
            case ("spoils_open_rounds", m.Shares(phase="open")) | ("false_will", m.Shares(phase="will")):
                return replace(message, totals=_spoiled(message.totals))
            case ("spoils_and_hides", m.Statement()) | ("false_will", m.Report()):
                return replace(message, alive=_zeros(message.alive))
            case "false_answer", m.Answer():
                return replace(message, rows=[_spoiled(rows) for rows in message.rows])
            case "false_answer", m.Report():  # so that it is asked for its mass
                return replace(message, weight=m.pack(np.ones(len(message.alive), np.float32)))
            case "false_report", m.Report():
                return replace(
                    message, weight=_zeros(message.weight), heard=_spoiled(message.heard, np.int16)
                )
            case "short_arrays", m.Report():
                return replace(message, sent=message.sent[1:])
            case "claims_a_replay", m.Present():
                return m.Refusal(message.pass_id, "replayed_announcement", 2**31 - 1)
            case "accuses_everyone", m.Present():
                return replace(message, too_slow=[*range(64)] * 3)
            case "false_hello", m.Hello():
                return replace(
                    message,
                    pass_interval=message.standing.next_interval,
                    pass_number=m.MAX_PASSES,
                    gate_closed_at=0.0,
                )
        return message


def misbehaving(liar: Peer, misdeed: Misdeed) -> Callable[[Peer, World, Build], Node]:
    """For the simulator's `Setup.wrap`."""
    return lambda peer, world, build: build(Misbehaving(world, misdeed) if peer == liar else world)


def _spoiled(data: memoryview, kind: type[np.signedinteger] = np.int64) -> memoryview:
    return m.pack(m.view(data, kind) + kind(_NOISE % 1000 if kind is np.int16 else _NOISE))


def _zeros(data: memoryview) -> memoryview:
    return memoryview(bytes(len(data)))
