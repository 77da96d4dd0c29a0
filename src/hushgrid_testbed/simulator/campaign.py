"""Plays one story, and judges it.

The nemesis strikes in the first few intervals. The story goes on until an interval has been left in peace,
which must get a real answer in good time. In a full story a group of hosts is then slow, and then a broker
fails. Last the operator cheats, and only the rules of safety still hold.
"""

import dataclasses
import logging
import random
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from msgspec.structs import asdict

from hushgrid.fleet.names import Peer
from hushgrid.market.units import Flags
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.messages import PROVEN, CellTotal, Complaint, Message, decode, encode
from hushgrid.protocol.world import Node, World
from hushgrid_testbed.check.cover import lacks_cover
from hushgrid_testbed.check.evidence import Lies
from hushgrid_testbed.cluster.named import named_host
from hushgrid_testbed.faults.injection import FaultyCoordinator, FaultyHost, Relay
from hushgrid_testbed.faults.liars import lying
from hushgrid_testbed.faults.misdeeds import SPOILERS, Misbehaving
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cheats import Cheater
from hushgrid_testbed.simulator.cluster import Build, Cluster
from hushgrid_testbed.simulator.directories import Authority
from hushgrid_testbed.simulator.grid import Operator
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.nemesis import AFTERMATH_S, STORMY_INTERVALS, Blow, Evidence, Nemesis, at_once
from hushgrid_testbed.simulator.peace import amiss_in_peace, outside_the_trees, without_their_own_price
from hushgrid_testbed.simulator.secrecy import Eavesdropper
from hushgrid_testbed.simulator.stories import Story

_CHEATED_INTERVALS = 3  # at most: a cheat may need one that is fresh
_FOR_SINGLE_FAULTS = 4  # intervals at most
_CALM_START = 2
_FEWEST_HOMES_LEFT = 5
_NOTED_AS = {"agent_churn": "agent_crash", "host_churn": "host_kill", "slow_hosts": "slow_host"}
_ON_THE_WIRE = ("loss", "duplicate", "reorder", "control_loss", "control_duplicate", "late")


class Played(NamedTuple):
    cluster: Cluster
    faults: list[Blow]
    """All that the story dealt, whether or not it struck."""
    findings: list[str]
    """Every promise that was broken."""

    @property
    def struck(self) -> list[str]:
        return [fault.kind for fault in self.faults if fault.has_struck()]


def play(story: Story, most_blows: int | None = None) -> Played:
    """Unless it is told how many, the nemesis draws two to eight blows."""
    return Telling(story, most_blows).play()


class Telling:
    """A story that is ready to `play`. A test may first schedule blows of its own."""

    def __init__(self, story: Story, most_blows: int | None = None) -> None:
        self._story = story
        self._draw = random.Random(f"telling {story.seed}")
        fleet = story.setup.fleet
        founding = ~np.isin(fleet.agent_numbers, story.newcomers)
        self.authority = Authority(dataclasses.replace(fleet, active=founding))
        self._eavesdropper = Eavesdropper()
        self._cheater = Cheater(story.cheat) if story.cheat else None
        self._hits: list[Counter[str]] = []
        """Of each node that has run: how often each fault met a message of its own."""
        self._named: defaultdict[int, list[int]] = defaultdict(list)
        self._accused: dict[int, tuple[int, Complaint]] = {}
        """By host, the first lie that a cell held against it, and in which interval."""
        self._totals: defaultdict[int, list[CellTotal]] = defaultdict(list)
        """By interval, all that were added up."""
        setup = dataclasses.replace(story.setup, wrap=self._wrap, membership=self.authority.membership)
        self.cluster = Cluster(setup, story.seed)
        most = self._draw.randint(2, 8) if most_blows is None else most_blows
        self.nemesis = Nemesis(self.cluster, story.seed, most, (self.change_directory,))
        self.nemesis.calm_for = _CALM_START * (story.severity == "mild")
        if story.fails_brokers:
            self.nemesis.fail_a_broker(f"in the storm of {story.seed}")
        self._orders = Operator(story.seed, self.cluster).given if setup.grid else []
        whole_run = {"interval": 0, "until": setup.timetable.intervals}
        for host in story.misbehaving:
            agents = fleet.agents_of(host).tolist()
            self.cluster.notes.append(whole_run | {"kind": "misbehaving", "agents": agents})
        if story.liars:
            self.cluster.notes.append(whole_run | {"kind": "liar", "agents": [*story.liars]})

    def play(self) -> Played:
        story = self._story
        with ExitStack() as stack:
            lies = stack.enter_context(lying(story.liars, story.lie_kw))
            stack.enter_context(self._eavesdropper.knowing_the_seals())
            stack.enter_context(self._reading_the_logs())
            stack.enter_context(self._watching_the_cells())
            self._play_until_peace()
            self.nemesis.withdraw_idle_excuses()
            findings = [*self._judged(), *self._beyond_the_judge()]
            if story.fails_brokers:
                findings += self._with_a_slow_group() + self._with_a_broker_failing()
            faults = [*self._standing_faults(lies), *self.nemesis.blows]
            if self._cheater:
                findings += self._cheated(self._cheater)
                faults.append(Blow(self._cheater.cheat, f"then a server {story.cheat}", self._has_cheated))
        return Played(self.cluster, faults, [*dict.fromkeys(findings + self._eavesdropper.findings())])

    def change_directory(self, _: Peer, seconds: float) -> Evidence:
        """Homes join or leave, and honest hosts' ratings double.

        It is copied to one server at once, and to every coordinator after so long.
        """
        cluster, authority, last = self.cluster, self.authority, self.authority.published[-1]
        is_with_a_liar = np.isin(last.host, last.host[[*self._story.liars]])
        rating_kw = last.rating_of(last.agent_numbers) * (2 - is_with_a_liar)
        authority.publish(active=self._enrolled_next(), rating_kw=rating_kw)
        authority.copy_to([self._draw.choice(cluster.coordinators + cluster.auditors)])
        cluster.network.after(seconds, partial(authority.copy_to, cluster.coordinators))
        return at_once

    def _enrolled_next(self) -> Flags:
        """The newcomers join first. After that homes leave, until there are fewer than ever."""
        first, last = self.authority.published[0], self.authority.published[-1]
        active = last.active.copy()
        if last is first and self._story.newcomers:
            return np.ones_like(active)
        leaving = last.home_count - min(first.home_count, last.home_count) + 1
        if last.home_count - leaving >= _FEWEST_HOMES_LEFT and last.links is None:
            active[self._draw.sample(np.flatnonzero(last.homes).tolist(), leaving)] = False
        return active

    # Playing.

    def _wrap(self, peer: Peer, world: World, build: Build) -> Node:
        hits = Counter[str]()
        if peer.role == "host" and self._story.echoes:
            world = _Echoing(world, self, self._story.echoes, hits)
        if peer.role == "host" and peer.number in self._story.misbehaving:
            world = Misbehaving(world, self._story.misbehaving[peer.number], hits)
        elif peer.role == "host":
            world = self._eavesdropper.tapped(peer, world)

        def counted(world: World) -> Node:
            node = self._story.setup.wrap(peer, world, build)
            self._hits += [hits, node.hits] if isinstance(node, FaultyHost | FaultyCoordinator) else []
            return node

        return (
            self._cheater.altered(world, counted) if self._cheater and peer.role != "host" else counted(world)
        )

    def _play_until_peace(self) -> None:
        timetable = self.cluster.setup.timetable
        last = (
            (timetable.intervals or 0)
            - _CHEATED_INTERVALS
            - _FOR_SINGLE_FAULTS * self._story.fails_brokers
            - 1
        )
        for interval in range(last + 1):
            self._play_through(interval)
            if interval >= STORMY_INTERVALS and self._is_in_peace(timetable.gate_at(interval) or 0.0):
                return

    def _play_through(self, interval: int) -> None:
        """Until just before the next gate."""
        network, next_gate_at = self.cluster.network, self.cluster.setup.timetable.gate_at(interval + 1)
        assert next_gate_at is not None
        network.run_until(lambda: False, next_gate_at - EPOCH - 1)

    def _is_in_peace(self, gate_at: float) -> bool:
        return gate_at - EPOCH > self.nemesis.quiet_from

    def _with_a_slow_group(self) -> list[str]:
        self.nemesis.slow_a_group(f"in {self._story.seed}")
        self._play_through(self._gates_closed)
        return self._judged()

    def _with_a_broker_failing(self) -> list[str]:
        """In a storm, other faults would excuse most of what this one can cost."""
        self.nemesis.fail_a_broker(f"alone in {self._story.seed}", is_alone=True)
        self._play_through(self._gates_closed)
        while self.cluster.network.now < self.nemesis.quiet_from - AFTERMATH_S:
            self._play_through(self._gates_closed)
        return self._judged()

    def _cheated(self, cheater: Cheater) -> list[str]:
        first = self._gates_closed
        cheater.begin(self.cluster)
        for interval in range(first, first + _CHEATED_INTERVALS):
            self._play_through(interval)
            if cheater.has_struck:
                break
        cheated = {"interval": first, "until": self._gates_closed, "kind": "cheat"}
        self.cluster.notes += [
            cheated | {"agents": agents} for agents in ([], [*range(self.cluster.setup.fleet.agents)])
        ]
        return [*cheater.findings(), *self._judged()]

    def _has_cheated(self) -> bool:
        return bool(self._cheater and self._cheater.has_struck)

    @property
    def _gates_closed(self) -> int:
        return (self.cluster.setup.timetable.interval_at(EPOCH + self.cluster.network.now) or 0) + 1

    # Watching.

    @contextmanager
    def _reading_the_logs(self) -> Iterator[None]:
        handler, logger = logging.Handler(logging.ERROR), logging.getLogger("hushgrid")
        handler.emit = self._read  # type: ignore[method-assign]
        logger.addHandler(handler)
        try:
            yield
        finally:
            logger.removeHandler(handler)

    def _read(self, record: logging.LogRecord) -> None:
        if (host := named_host(record.getMessage())) is not None:
            fleet = self._story.setup.fleet
            self._named[self.cluster.interval - 1] += np.flatnonzero(
                fleet.homes & (fleet.host == host)
            ).tolist()

    @contextmanager
    def _watching_the_cells(self) -> Iterator[None]:
        add_up, note = CellPass._total, Roster.note

        def noted(roster: Roster, host: int, complaint: Complaint) -> None:
            if complaint in (*PROVEN, "nonsense"):
                self._accused.setdefault(roster.fleet.host_numbers[host], (self.cluster.interval, complaint))
            note(roster, host, complaint)

        def watched(played: CellPass) -> CellTotal:
            announce, total = played.setting.announce, add_up(played)
            self._totals[announce.interval].append(total)
            return total

        with patch.object(CellPass, "_total", watched), patch.object(Roster, "note", noted):
            yield

    def _standing_faults(self, lies: Counter[int]) -> Iterator[Blow]:
        """Those that last the whole story."""
        story, hits = self._story, sum(self._hits, Counter[str]())
        noted = {note["kind"] for note in self.cluster.notes}
        for kind, value in asdict(story.setup.faults).items():
            if value and (kind in _NOTED_AS or kind in _ON_THE_WIRE):
                has_struck = hits[kind] or _NOTED_AS.get(kind) in noted
                yield Blow(kind, f"{kind} is {value}", partial(bool, has_struck))
        if story.echoes:
            yield Blow("echoes", f"echoes is {story.echoes}", partial(bool, hits["echoes"]))
        for host, misdeed in story.misbehaving.items():
            yield Blow(misdeed, f"host {host} {misdeed}", partial(bool, hits[misdeed]))
        for liar in story.liars:
            yield Blow("lie", f"home {liar} lies by {story.lie_kw:g} kW", partial(bool, lies[liar]))

    # Judging.

    def _judged(self) -> list[str]:
        story, fleets = self._story, self.authority.published
        first = fleets[0]
        member = np.where(first.generator, first.hosts + first.agent_numbers, first.host)
        return audit(
            self.cluster,
            intervals=self._gates_closed,
            lies=Lies(story.lie_kw, lambda: first.rating_of(first.agent_numbers), self._named, member),
            enrolled=self._enrolled,
            orders=self._orders,
            lacks_cover=lambda up: any(lacks_cover(fleet, up & fleet.active) for fleet in fleets),
        )

    def _enrolled(self, interval: int) -> Flags:
        """By the directory that has as many homes as the record says."""
        records, fleets = self.cluster.ledger.records[: interval + 1], self.authority.published
        counted = next((each.homes_enrolled for each in reversed(records) if each.homes_enrolled), None)
        return next((fleet for fleet in fleets if fleet.home_count == counted), fleets[0]).active

    def _beyond_the_judge(self) -> Iterator[str]:
        story = self._story
        dishonest = {*story.misbehaving, *story.setup.fleet.host[[*story.liars]].tolist()}
        for host, (interval, complaint) in self._accused.items():
            if host not in dishonest:
                yield f"interval {interval}: host {host} is honest, and was named: {complaint}"
        for interval, totals in self._totals.items():  # an examination would hide a wrong sum
            is_honest = SPOILERS.isdisjoint(self._story.misbehaving.values())
            if is_honest and any(total.was_examined for total in totals):
                yield f"interval {interval}: a total was false, though no host had spoiled it"
        period_s = self.cluster.setup.timetable.period_s or 0.0
        for record in self.cluster.ledger.records:
            if record.reason == "no_certificate":
                yield f"interval {record.interval}: it used up its passes without a certificate"
            amiss = [*without_their_own_price(story, self.cluster, record)]
            is_before = record.gate_closed_at - EPOCH + period_s <= self.nemesis.first_at
            if is_before or self._is_in_peace(record.gate_closed_at):
                in_force = self.authority.published[0 if is_before else -1]
                amiss += amiss_in_peace(story, self.cluster, in_force, record, is_before)
                amiss += outside_the_trees(story, self._totals[record.interval])
            yield from (f"interval {record.interval}: {what}" for what in amiss)


class _Echoing(Relay):
    def __init__(self, world: World, telling: Telling, share: float, hits: Counter[str]) -> None:
        super().__init__(world)
        self._telling = telling
        self._share = share
        self._hits = hits

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        network = self._telling.cluster.network
        for peer in peers:
            self.world.send([peer], message)
            if peer.role == "host" and network.draw.random() < self._share:
                self._hits["echoes"] += 1
                again = partial(self.world.send, [peer], decode(encode(message)))  # its arrays may be reused
                network.after(10 ** network.draw.uniform(-3, 0), again)
