"""The published method that hushgrid descends from, as nodes on the simulator's network.

After Zhao, He, Cheng and Chen (2017), masked by Zhao, Chen, He and Cheng (2018), as secondary sources
describe them. Each device keeps two scalars, and in every round:

    price    <- the mean of its own and the prices it heard + step x mismatch
    power    <- its best response to that price
    mismatch <- the shares of mismatch that it kept and heard + the change in its own power

The mismatches always add up to the fleet's net demand, so the prices come to rest only where that is zero.
A mask is one noise for all of a device's neighbours, which decays and is taken back in the next round.

It has no stopping rule, so it plays a fixed number of rounds and an outside witness says when it was right.
`two_scalar_study` compares it with hushgrid, and `two_scalar_leak` reads homes from its messages.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import draw_edges
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.bids import Bids
from hushgrid.market.units import Floats, Index
from hushgrid.protocol.messages import FIRST_OPEN_ROUND, Message, Ping, Shares, pack, view
from hushgrid.protocol.world import World
from hushgrid_testbed.faults.injection import Faults, _Dice, _LossyWire
from hushgrid_testbed.simulator.machines import Network, Process

_PRICE_MASK = 10.0
_CRASHES_WITHIN = 0.5  # of the rounds, which leaves the rest to recover in


@dataclass(frozen=True)
class Method:
    step: float
    """Price for each kW of mismatch."""
    first_price: float
    rounds: int
    mask_kw: float = 0.0
    decay: float = 0.8
    repaired: bool = False
    """Not in the published method: messages carry running totals, and neighbours know of a crash at once."""


class Devices:
    """One host's agents. Each is a row, and knows only its own edges."""

    def __init__(self, fleet: Fleet, wiring: Wiring, bids: Bids, method: Method, crash_round: Floats) -> None:
        self.wiring, self._fleet, self._method, self._crash_round = wiring, fleet, method, crash_round
        self._bids = bids.select(np.isin(bids.agent, wiring.agents))
        self._row_local_index = np.searchsorted(wiring.agents, self._bids.agent)
        self._device = np.unique(
            self._row_local_index * len(bids.names) + self._bids.device, return_inverse=True
        )[1]
        self.rounds, self.price = 0, np.full(len(wiring.agents), method.first_price)
        self.power_kw, self.demand_kw = self.respond(self.price)
        self._mismatch_kw, self._owed = self.power_kw.copy(), np.zeros((2, len(self.price)))
        self._sent_kw, self._heard_kw = np.zeros(len(wiring.out)), np.zeros(len(wiring.into))

    @property
    def alive(self) -> np.ndarray:
        return self._crash_round[self.wiring.agents] > self.rounds

    def respond(self, price: Floats) -> tuple[Floats, Floats]:
        """Each agent's net power at its own price, and the sum of its devices that consume."""
        bids, local_index = self._bids, self._row_local_index
        span = np.maximum(bids.price_hi - bids.price_lo, 1e-12)
        share = np.clip((price[local_index] - bids.price_lo) / span, 0, 1)
        rows_kw = bids.p_max_kw - share * (bids.p_max_kw - bids.p_min_kw)
        consuming = (np.bincount(self._device, rows_kw) > 0)[self._device]
        return np.bincount(local_index, rows_kw, len(price)), np.bincount(
            local_index, rows_kw * consuming, len(price)
        )

    def speak(self, draw: np.random.Generator) -> tuple[np.ndarray, Floats]:
        """The out-edges in use, and every out-edge's price and share of mismatch."""
        method, out = self._method, self.wiring.out
        size = np.array([[_PRICE_MASK * bool(method.mask_kw)], [method.mask_kw]]) * method.decay**self.rounds
        noise = size * draw.uniform(-1, 1, self._owed.shape)
        mask, self._owed = noise - self._owed, noise
        used = self.alive[out.local_index]
        if method.repaired:
            used &= self._crash_round[out.neighbour] > self.rounds
        self._said_price = self.price + mask[0]
        self._kept_kw = (self._mismatch_kw + mask[1]) / (
            1 + np.bincount(out.local_index, used, len(self.price))
        )
        shares_kw = self._kept_kw[out.local_index] * used
        self._sent_kw += shares_kw
        return used, np.column_stack(
            [self._said_price[out.local_index], self._sent_kw if method.repaired else shares_kw]
        )

    def update(self, edges: Index, rows: Floats) -> None:
        """End the round, having heard `rows` on the in-edges `edges`, oldest first."""
        local_index, agents, (prices, shares_kw) = (
            self.wiring.into.local_index[edges],
            len(self.price),
            rows.T,
        )
        arrived_kw = np.bincount(local_index, shares_kw, agents)
        if self._method.repaired:
            before_kw, self._heard_kw = self._heard_kw, self._heard_kw.copy()
            self._heard_kw[edges] = shares_kw
            arrived_kw = np.bincount(self.wiring.into.local_index, self._heard_kw - before_kw, agents)
        mean = (self._said_price + np.bincount(local_index, prices, agents)) / (
            1 + np.bincount(local_index, None, agents)
        )
        moved = mean + self._method.step * self._mismatch_kw
        self.price = np.clip(moved, self._fleet.price_floor, self._fleet.price_cap)
        before_kw, (self.power_kw, self.demand_kw) = self.power_kw, self.respond(self.price)
        self._mismatch_kw = self._kept_kw + arrived_kw + self.power_kw - before_kw
        self.rounds += 1


class TwoScalarHost:
    """A `Node`. A `Ping` that is never lost ends each round on each link, so loss costs it no time."""

    def __init__(self, world: World, devices: Devices, faults: Faults, number: int, rounds: int) -> None:
        self.devices, self._world = devices, world
        self.history: list[tuple[float, float, float, float]] = []
        """After each round, of the live agents: the lowest and highest price, net power and demand."""
        self.first_said_kw = self.all_said_kw = self.last_said_kw = np.zeros(len(devices.wiring.out))
        """What the listener on each out-edge was told of the mismatch."""
        self._lossy = _LossyWire(world, _Dice(faults, faults.generator(5, number), Counter()))
        self._draw = np.random.default_rng(int.from_bytes(world.entropy(16)))
        self._rounds_heard = dict.fromkeys(devices.wiring.into.links, 0)
        self._inbox: list[tuple[int, Index, Floats]] = []
        self._newest = np.full(len(devices.wiring.into), -1)
        self._steps = self._play(rounds)

    def receive(self, peer: Peer, message: Message) -> None:
        if isinstance(message, Ping):
            self._rounds_heard[peer.number] += 1
        elif isinstance(message, Shares):
            edges = view(message.edges, np.int32) + self.devices.wiring.into.links[peer.number].start
            rows = view(message.totals, np.float64, len(edges), 2)
            self._inbox.append((message.round - FIRST_OPEN_ROUND, edges, rows))

    def connected(self, peer: Peer) -> None:
        """There is no coordinator."""

    disconnected = connected

    def poll(self) -> float:
        next(self._steps, None)
        return self._lossy.flush()

    def _play(self, rounds: int) -> Iterator[None]:
        devices = self.devices
        for round_number in range(rounds):
            self._send(round_number, *devices.speak(self._draw))
            while min(self._rounds_heard.values()) <= round_number:
                yield
            devices.update(*self._heard(round_number))
            alive = devices.alive
            spread = devices.price[alive].min(initial=np.inf), devices.price[alive].max(initial=-np.inf)
            self.history.append((*spread, devices.power_kw[alive].sum(), devices.demand_kw[alive].sum()))

    def _send(self, round_number: int, used: np.ndarray, rows: Floats) -> None:
        self.last_said_kw, self.all_said_kw = rows[:, 1], self.all_said_kw + rows[:, 1]
        if not round_number:
            self.first_said_kw = rows[:, 1]
        for host, link in self.devices.wiring.out.links.items():
            peer, edges = [Peer("host", host)], np.flatnonzero(used[link]).astype(np.int32)
            if len(edges):
                shares = Shares(0, FIRST_OPEN_ROUND + round_number, pack(edges), pack(rows[link][edges]))
                self._lossy.send(peer, shares)
            self._world.send(peer, Ping())

    def _heard(self, round_number: int) -> tuple[Index, Floats]:
        """Everything that is due, once. A message that was overtaken still counts, a round late."""
        due = sorted((entry for entry in self._inbox if entry[0] <= round_number), key=lambda entry: entry[0])
        self._inbox = [entry for entry in self._inbox if entry[0] > round_number]
        edges, rows = [np.empty(0, np.int32)], [np.empty((0, 2))]
        for sent_in, some_edges, some_rows in due:
            new = self._newest[some_edges] < sent_in
            self._newest[some_edges[new]] = sent_in
            edges.append(some_edges[new])
            rows.append(some_rows[new])
        return np.concatenate(edges), np.concatenate(rows)


def play(
    fleet: Fleet, bids: Bids, method: Method, faults: Faults, one_host: bool = False
) -> list[TwoScalarHost]:
    """Clear one interval under `faults`' crashes of homes, loss, duplication and reordering.

    `one_host` keeps the graph and local indices everyone together, which is the same arithmetic for less
    work.
    """
    edges, network = draw_edges(fleet), Network(faults.seed)
    victims, moments = faults.victims(1, 0, np.flatnonzero(fleet.homes).astype(np.int32), faults.agent_churn)
    crash_round = np.full(fleet.agents, np.inf)
    crash_round[victims] = moments * method.rounds * _CRASHES_WITHIN
    if one_host:
        fleet = replace(fleet, hosts=1, host=0 * fleet.host)
    hosts = []
    for number in np.flatnonzero(fleet.host_sizes).tolist():
        devices = Devices(fleet, Wiring(fleet, edges, number), bids, method, crash_round)
        process = Process(network, Peer("host", number), lambda: 0.0)
        process.start(
            partial(TwoScalarHost, devices=devices, faults=faults, number=number, rounds=method.rounds)
        )
        hosts.append(process.node)
    network.run_until(lambda: False, np.inf)
    return hosts
