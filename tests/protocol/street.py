"""A simulated fleet with a host for each agent, in which a test can change or delay what any node sends.

Each home draws 1 kW, and the price is 65 if all take part. The price limits are narrow, which keeps it cheap.
"""

from collections import defaultdict
from functools import cache, partial
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.support import clearing_s, health, named, outcomes, play_until

GENERATORS, HOMES, PRICE = 2, 30, 65.0
RATING_KW = 10.0
"""Of each home."""
NARROW_LIMITS, USUAL_LIMITS = (50.0, 80.0), (-1000.0, 17_500.0)
LEADER, AUDITOR = Peer("coordinator", 0), Peer("auditor", 0)
A_HOME = 7
ALL_IN = ("fresh", set())

in_every_form = pytest.mark.parametrize("form", ["tree", "gossip", "cells"])
at_every_place = pytest.mark.parametrize("place", ["root", "leaf"])


class Outcome(NamedTuple):
    left_out: set[int]
    named: dict[int, str]
    """Both are by host."""


class Street:
    def __init__(
        self,
        form="tree",
        homes=HOMES,
        host=None,
        intervals=1,
        deadline_s=59.0,
        first_gate_s=3.0,
        limits=NARROW_LIMITS,
        bids=None,
        fleet=None,
        **setup,
    ):
        """With the form "cells", two concentrators each run half of the homes' hosts."""
        agents = np.arange(GENERATORS + homes)
        host, is_generator = agents if host is None else np.asarray(host), agents < GENERATORS
        terms = {"min_share": 0.4, "rating_kw": np.where(is_generator, homes, RATING_KW)}
        if form == "cells":
            hosts = np.arange(host.max() + 1, dtype=np.int32)
            terms |= {"host_cell": np.where(hosts < GENERATORS, 0, 1 + hosts % 2), "cell_versions": (1, 1, 1)}
            setup.setdefault("concentrators", 2)
        bids = bids or Bids.from_rows(usual_rows(homes))
        self.fleet = make_fleet(is_generator, host, *limits, **terms | (fleet or {}))
        self.begun: dict[int, m.Begin] = {}
        """By host: the newest that it was sent."""
        self.struck = 0
        """How many messages have been changed, dropped or delayed."""
        self._changes, self._delays, self._free_at = [], [], defaultdict(float)
        self._job_s, self._passes = {}, set()
        self.spare_passes = 0
        self._inner = setup.pop("wrap", lambda _, world, build: build(world))
        timetable = Timetable(deadline_s + 1, EPOCH + first_gate_s, deadline_s, intervals)
        tuning = Tuning("gossip" if form == "gossip" else "tree")
        self.cluster = Cluster(
            Setup(self.fleet, lambda _: bids, timetable, tuning=tuning, wrap=self._wrap, **setup), 0
        )

    # The faults. `senders` is a node, a role, a host's number or a set of such numbers.

    def alter(self, senders, kind, change) -> None:
        """`change` gives what is sent in place of a message of that kind: another, a list, or None."""
        self.alter_by_receiver(senders, kind, lambda _, message: change(message))

    def alter_by_receiver(self, senders, kind, change) -> None:
        self._changes.append((senders, kind, change))

    def delay(self, senders, seconds, kind=object, queued=False) -> None:
        """`seconds` is a number, or a function of the message. If `queued`, each waits for the one before."""
        self._delays.append((senders, kind, seconds if callable(seconds) else lambda _: seconds, queued))

    def silence(self, host: int, is_the_moment) -> None:
        """The host sends nothing more, from the first message for which `is_the_moment` is true."""
        is_silent = False

        def change(message):
            nonlocal is_silent
            is_silent = is_silent or is_the_moment(message)
            return None if is_silent else message

        self.alter(host, object, change)

    def silence_at_the_gate(self, host: int) -> None:
        self.silence(host, lambda _: host in self.begun)

    def slow_job(self, host: int, kind, seconds: float) -> None:
        self._job_s[Peer("host", host)] = kind, seconds

    # What came of them.

    def play(self) -> "Street":
        """It goes on after the last record, until devices have had time to work out the price."""
        cluster, timetable = self.cluster, self.cluster.setup.timetable
        if cluster.interval < timetable.intervals:
            limit_s = (timetable.intervals + 1) * timetable.period_s
            cluster.network.run_until(lambda: cluster.interval == timetable.intervals, limit_s)
            play_until(cluster, cluster.network.now + 3.5)
        return self

    def outcome(self, *at_fault: int) -> Outcome:
        """Returns that of the last interval. Each must be fresh and right, after one pass."""
        assert not (findings := self.findings(*at_fault)), findings
        return Outcome(self.outcomes[-1][1], self.named)

    def findings(self, *at_fault: int) -> list[str]:
        cluster = self.play().cluster
        agents = np.flatnonzero(np.isin(self.fleet.host, at_fault)).tolist()
        cluster.notes.append(
            {"interval": 0, "until": cluster.interval, "kind": "misbehaving", "agents": agents}
        )
        stale = [f"it is stale: {each.reason}" for each in cluster.ledger.records if each.status != "fresh"]
        is_repeated = len(self._passes) > cluster.interval + self.spare_passes
        return stale + [f"{len(self._passes)} passes were run"] * is_repeated + audit(cluster)

    @property
    def outcomes(self):
        return outcomes(self.play().cluster)

    @property
    def clearing_s(self) -> list[float]:
        return clearing_s(self.play().cluster)

    @property
    def record(self):
        return self.play().cluster.ledger.records[-1]

    @property
    def named(self) -> dict[int, str]:
        return named(self.play().cluster)

    @property
    def problem(self) -> str | None:
        said = health(self.play().cluster)
        return said.problem or said.false_total

    def that_tell_the_price(self, interval: int = 0) -> set[int]:
        """Returns the agents that have worked it out for themselves."""
        prices = self.play().cluster.own_prices(interval)
        return {agent for each in prices for agent in each.agent[np.isfinite(each.price)].tolist()}

    def device(self, host: int):
        return self.cluster.network.processes[Peer("host", host)].node.device

    def in_the_fleet(self, host: int, others) -> list[int]:
        """Returns the fleet's numbers for hosts that this one knows by their numbers in its cell."""
        return [self.fleet.cell(self.fleet.cell_of(host)).host_numbers[other] for other in others]

    def _wrap(self, peer, world, build):
        relay = Relay(world)
        relay.send, relay.submit = partial(self._send, world), partial(self._submit, world)
        return self._inner(peer, relay, build)

    def _submit(self, process, work):
        kind, seconds = self._job_s.get(process.peer, ((), 0.0))
        if seconds and isinstance(work.args[0], kind):
            process._worker_free_at = max(process._worker_free_at, process.true_now()) + seconds
            self.struck += 1
        return process.submit(work)

    def _send(self, process, receivers, message) -> None:
        if isinstance(message, m.Ready) and process.peer.number < GENERATORS:
            message = replace(message, saving_s=9.0)  # so that trees are of homes alone
        for receiver in receivers:
            if isinstance(message, m.Begin):
                self.begun[receiver.number] = message
                self._passes.add(message.announce.pass_id)
            sent = [message]
            for senders, kind, change in self._changes:
                if len(sent) == 1 and isinstance(sent[0], kind) and _is_among(process.peer, senders):
                    changed = change(receiver, sent[0]) or []
                    sent = changed if isinstance(changed, list) else [changed]
                    self.struck += sent != [message]
            for each in sent:
                self._send_when_due(process, receiver, each)

    def _send_when_due(self, process, receiver, message) -> None:
        network = self.cluster.network
        due_at = network.now
        for at, (senders, kind, seconds, queued) in enumerate(self._delays):
            if isinstance(message, kind) and _is_among(process.peer, senders):
                due_at = max(due_at, queued * self._free_at[process.peer, at]) + seconds(message)
                self._free_at[process.peer, at] = due_at
        if due_at == network.now:
            return process.send([receiver], message)
        self.struck += 1
        network.after(due_at - network.now, partial(process.send, [receiver], message))


def _is_among(peer: Peer, senders) -> bool:
    if isinstance(senders, Peer | str):
        return senders in (peer, peer.role)
    return peer.role == "host" and peer.number in ({senders} if isinstance(senders, int) else senders)


def usual_rows(homes: int = HOMES) -> list[Row]:
    units = [Row(agent, "unit", 0.0, -1.6 * homes / GENERATORS, 40.0, 80.0) for agent in range(GENERATORS)]
    return units + [Row(GENERATORS + home, "base", 1.0, 1.0, 0.0, 0.0) for home in range(homes)]


def sharing_a_host(homes: int) -> np.ndarray:
    """Returns a `host` by which `A_HOME` is the number of a host that has so many homes."""
    agents = np.arange(GENERATORS + HOMES)
    return np.where(agents < A_HOME, agents, np.maximum(A_HOME, agents - homes + 1))


class Place(NamedTuple):
    """A home in a tree. All have their numbers in the fleet."""

    host: int
    parent: int | None
    children: list[int]
    out: list[int]
    into: list[int]


@cache
def home_at(place: str, form: str = "tree") -> Place:
    """Returns a home that is a root or a leaf when all are prompt. It lists only homes."""
    street, found = Street("cells" if form == "cells" else "tree").play(), []
    for host, begin in street.begun.items():
        role = begin.role
        lists = [] if role.parent is None else [role.parent], role.children, role.out, role.into
        parent, *others = (
            [each for each in street.in_the_fleet(host, own) if each >= GENERATORS] for own in lists
        )
        is_there = {
            "root": role.parent is None and others[0],
            "leaf": parent and not role.children,
        }
        if is_there[place] and host >= GENERATORS:
            found.append(Place(host, next(iter(parent), None), *others))
    return found[0]
