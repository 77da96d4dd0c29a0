"""A check on the masks: whether the operator and the auditor together could read a home from one message.

They hear all that its host sends, and know its seal. So no message may hold its sealed input, or a multiple
of that, with too little noise to hide a bid. Seals are uniform, so the ratios between an input's first few
numbers pick it out wherever it stands. That needs no knowledge of the messages' layout.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.units import Floats, Index, Ints, Limits
from hushgrid.protocol.device import device_pass
from hushgrid.protocol.messages import Message
from hushgrid.protocol.world import World
from hushgrid_testbed.faults.injection import Relay

_NUMBERS = 5
_TOLERANCE = 2.0**-24  # of a seal's size, which is about 50 MW. The least mask is 2**-11


class Eavesdropper:
    def __init__(self, fleet: Fleet) -> None:
        self.exposed: dict[int, str] = {}
        """By home, the kind of message that gave it away."""
        self.messages = 0
        """How many were searched."""
        self._fleet = fleet
        self._ratios: defaultdict[int, dict[int, Floats]] = defaultdict(dict)
        """By host and home: those of its newest sealed input."""

    @contextmanager
    def knowing_the_inputs(self) -> Iterator[None]:
        """This is the only part that knows where a pass makes them."""
        honest = device_pass.inputs  # type: ignore[attr-defined]

        def inputs(bids: Bids, limits: Limits, agents: Index, probes: Floats, *more: Any) -> Ints:
            rows = honest(bids, limits, agents, probes, *more)
            for agent, row in zip(agents.tolist(), rows, strict=True):
                if not self._fleet.generator[agent] and len(probes) >= _NUMBERS:
                    self._ratios[self._fleet.host[agent]][agent] = row[1:_NUMBERS] / row[: _NUMBERS - 1]
            return rows

        with patch.object(device_pass, "inputs", inputs):
            yield

    def tapped(self, host: Peer, world: World) -> World:
        return _Tapped(world, self, host.number)

    def hear(self, host: int, message: Message) -> None:
        if not (homes := self._ratios[host]):
            return
        self.messages += 1
        for numbers in _arrays_in(message):
            with np.errstate(divide="ignore", invalid="ignore"):
                ratios = numbers[1:] / numbers[:-1]
            for home, own in homes.items():
                if _holds(ratios, own):
                    self.exposed.setdefault(home, type(message).__name__)

    def findings(self) -> list[str]:
        return [f"home {home} was not masked in a {kind}" for home, kind in self.exposed.items()]


class _Tapped(Relay):
    def __init__(self, world: World, eavesdropper: Eavesdropper, host: int) -> None:
        super().__init__(world)
        self._eavesdropper = eavesdropper
        self._host = host

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        self._eavesdropper.hear(self._host, message)
        self.world.send(peers, message)


def _holds(ratios: Floats, own: Floats) -> bool:
    starts = ratios[: len(ratios) - len(own) + 1]
    near = np.flatnonzero(np.abs(starts - own[0]) < _TOLERANCE * abs(own[0]))
    return any(np.allclose(ratios[at : at + len(own)], own, rtol=_TOLERANCE, atol=0) for at in near)


def _arrays_in(value: object) -> Iterator[Ints]:
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.astuple(value)
    if isinstance(value, tuple | list):
        for each in value:
            yield from _arrays_in(each)
    elif isinstance(value, bytes | memoryview) and (size := memoryview(value).nbytes) >= 8 * _NUMBERS:
        yield np.frombuffer(value, np.int64, size // 8)
