"""Strikes a simulated cluster, excuses what each blow may cost, and sees whether it really struck.

Drawn blows land at the nodes' own steps (a message sent, an entry saved, a record appended), since those are
the moments that matter. Each kind of step is about as likely as any other, however many nodes take it.
"""

import math
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from hushgrid.fleet.names import Peer
from hushgrid.protocol.cell.doubt import waits_for
from hushgrid.protocol.route import DIRECT
from hushgrid_testbed.faults.damage import damaged
from hushgrid_testbed.simulator.cluster import LEDGER, Cluster
from hushgrid_testbed.simulator.machines import EPOCH

Evidence = Callable[[], object]
"""Whether a fault has struck by now: whether anything has met it."""
Strike = Callable[[Peer, float], Evidence | None]
"""It is given a node and how long it is to last. It returns None, and does nothing, if it does not apply."""

STORMY_INTERVALS = 4
AFTERMATH_S = 10.0  # for dead links to be noticed

_SECONDS = (0.3, 1.5, 4.0, 14.0)
_OUTAGE_S = 70.0  # several periods, and deadlines
_CHANCE_A_KIND = 0.02  # at the first such step of an interval, half of that at the second, and so on
_CHANCE_AT_AN_APPEND = 0.12
_STEPS_OF_A_CELL = ("sending Prepare", "sending Begin", "sending Commit")
_CHANCE_AT_A_BROKER = 0.15  # for each of those, among all the hosts that it is sent to
_BROKER_SHARES = (0.1, 0.4, 0.9, 1.5)  # of the deadline
_SLOW_SHARES = (0.0, 0.1, 0.3, 1.0)  # of the hosts. There is always one
_STEPS_OF_A_PASS = ("sending Prepare", "sending Begin", "sending HandIn", "sending Branch")
_HELD_UP_S = (1.0, 10.0)
_SHARE_CUT_OFF = 0.3
_STOP_A_HOST = ("killed", "power_loss", "disk_wipe", "disk_rollback", "disk_damage")


def at_once() -> bool:
    """The evidence of a fault that strikes by being dealt."""
    return True


def _between(peer: Peer, others: list[Peer]) -> list[tuple[Peer, Peer]]:
    return [path for other in others if other != peer for path in ((peer, other), (other, peer))]


@dataclass(frozen=True, eq=False)
class Blow:
    kind: str
    told: str
    has_struck: Evidence
    excuses: tuple[dict[str, Any], ...] = ()
    """Its own among the cluster's notes."""


class Nemesis:
    """It deals only the blows that it is told to, unless it is given `most` to draw."""

    def __init__(self, cluster: Cluster, seed: int = 0, most: int = 0, more: tuple[Strike, ...] = ()) -> None:
        """`more` are further strikes to draw from, at any node."""
        self.blows: list[Blow] = []
        self.calm_for = 0
        """It draws none in so many intervals at the start."""
        self.first_at = math.inf
        self.quiet_from = 0.0
        self._cluster = cluster
        self._draw = random.Random(f"nemesis {seed}")
        self._left = most
        self._more = more
        self._open: list[tuple[dict[str, Any], float]] = []
        self._snapshots = {peer: dict(disk.entries) for peer, disk in cluster.disks.items()}
        self._steps: Counter[tuple[int, str, str]] = Counter()
        self._step: tuple[Peer, str] | None = None
        """The one at which a blow is being drawn."""
        self._watches: list[tuple[Callable[[Peer, str], bool], float, list[bool]]] = []
        self._at_a_broker: tuple[random.Random, bool] | None = None
        self._at_a_group: tuple[random.Random, str] | None = None
        cluster.on_moment = self._moment

    def slow_a_group(self, purpose: str) -> None:
        """Draws one more blow, which holds up some hosts at a step of the next pass. They have no excuse."""
        draw = random.Random(f"group {purpose}")
        self._at_a_group = draw, draw.choice(_STEPS_OF_A_PASS)

    def fail_a_broker(self, purpose: str, is_alone: bool = False) -> None:
        """Draws one more blow, at a broker, and leaves the draw of the others as it was.

        It falls at some step of the stormy intervals. One that `is_alone` falls as the next pass begins.
        """
        self._at_a_broker = random.Random(f"broker {purpose}"), is_alone

    def deal(self, strike: Strike, peer: Peer, seconds: float, moment: str = "as scripted") -> None:
        cluster, now = self._cluster, self._cluster.network.now
        notes_before = len(cluster.notes)
        if has_struck := strike(peer, seconds):
            kind = strike.__name__
            told = f"{now:.3f} s: {kind} {peer.role} {peer.number} for {seconds} s, {moment}"
            self.blows.append(Blow(kind, told, has_struck, tuple(cluster.notes[notes_before:])))
            self.first_at = min(self.first_at, now)
            self.quiet_from = max(self.quiet_from, now + seconds + AFTERMATH_S)
            self._left = max(0, self._left - 1)

    def withdraw_idle_excuses(self) -> None:
        """A blow that nothing met excuses nothing."""
        idle = {id(note) for blow in self.blows if not blow.has_struck() for note in blow.excuses}
        self._cluster.notes[:] = [note for note in self._cluster.notes if id(note) not in idle]

    def _moment(self, peer: Peer, name: str) -> None:
        cluster, now = self._cluster, self._cluster.network.now
        self._open = [(note, ends_at) for note, ends_at in self._open if now < ends_at]
        newest_gate = cluster.setup.timetable.interval_at(EPOCH + now) or 0
        for note, _ in self._open:  # while the market is down, gates close that have no record yet
            note["until"] = max(note["until"], cluster.interval, 0 if note["agents"] else newest_gate)
        for is_it, until, seen in self._watches:
            if now < until and is_it(peer, name):
                seen.append(True)
        is_stormy = self.calm_for <= newest_gate and max(cluster.interval, newest_gate - 1) < STORMY_INTERVALS
        if self._at_a_broker and name in _STEPS_OF_A_CELL and peer.role != "host":
            draw, is_alone = self._at_a_broker
            chance = _CHANCE_AT_A_BROKER / len(cluster.hosts)
            if name == "sending Begin" if is_alone else is_stormy and draw.random() < chance:
                self._strike_a_broker(draw, peer, name)
        if self._at_a_group and name == self._at_a_group[1]:
            draw, self._at_a_group = self._at_a_group[0], None
            self._strike_a_group(draw, name)
        if not (self._left and is_stormy):
            return
        if peer.role == "host" and self._draw.random() < 0.01:
            self._snapshots[peer] = dict(cluster.disks[peer].entries)
        self._steps[step := (newest_gate, peer.role, name)] += 1
        chance = _CHANCE_AT_AN_APPEND if "appending" in name else _CHANCE_A_KIND / self._steps[step]
        if self._draw.random() < chance:
            self._step = peer, name
            self.deal(*self._drawn(peer, name), name)
            self._step = None

    def _strike_a_broker(self, draw: random.Random, runner: Peer, name: str) -> None:
        """Half of the frozen brokers are a generator's, since that is what moves the price most."""
        fleet, left = self._cluster.setup.fleet, self._left
        self._at_a_broker = None
        seconds = draw.choice(_BROKER_SHARES) * self._cluster.setup.timetable.deadline_s
        if draw.random() < _SHARE_CUT_OFF:
            self.deal(self.cut_from_brokers, runner, seconds, name)
        else:
            among = fleet.generator if fleet.generator.any() and draw.random() < 0.5 else fleet.active
            host = Peer("host", draw.choice(fleet.host[among].tolist()))
            self.deal(self.freeze_broker, host, seconds, name)
        self._left = left

    def _strike_a_group(self, draw: random.Random, name: str) -> None:
        """No host is held up for longer than a small cell promises to wait."""
        setup, hosts = self._cluster.setup, self._cluster.hosts
        waits = waits_for(setup.tuning.silence_s, setup.timetable.deadline_s, DIRECT.way_back_s)
        share = draw.choice(_SLOW_SHARES)
        longest_s = min(_HELD_UP_S[1], 0.9 * waits.long_s)
        seconds = draw.uniform(_HELD_UP_S[0], longest_s)
        for host in draw.sample(hosts, max(1, round(share * len(hosts)))):
            self.deal(self.hold_up, host, seconds, name)

    def _drawn(self, peer: Peer, name: str) -> tuple[Strike, Peer, float]:
        draw = self._draw
        if "appending" in name and draw.random() < 0.2:
            return draw.choice([self.lose_quorum, self.pause, self.partition]), peer, _OUTAGE_S
        if name == "before appending" and draw.random() < 0.2:
            return self.expire_lease, peer, draw.choice(_SECONDS)
        strikes: list[Strike] = [self.kill, self.pause, self.cut_power, self.black_out, self.partition]
        strikes += [self.jump_clock, *self._more]
        if peer.role == "host":
            strikes += [self.wipe, self.roll_back, self.damage_disk, self.fill_disk, self.cut_one_way]
        elif peer.role == "auditor":
            strikes += [self.wipe_log, self.roll_back_log, self.lose_log_quorum]
        elif peer.role == "coordinator":
            strikes += [self.lose_quorum, self.lose_answers, self.isolate, self.roll_back_ledger]
        return draw.choice(strikes), peer, draw.choice(_SECONDS)

    # Any node.

    def kill(self, peer: Peer, seconds: float) -> Evidence | None:
        return self._stop(peer, "killed", seconds)

    def cut_power(self, peer: Peer, seconds: float) -> Evidence | None:
        return self._stop(peer, "power_loss", seconds)

    def black_out(self, _: Peer, seconds: float) -> Evidence:
        for peer in self._cluster.nodes:
            self.cut_power(peer, seconds * self._draw.uniform(0.8, 1))
        return at_once

    def pause(self, peer: Peer, seconds: float) -> Evidence:
        self._excuse([peer], "paused", seconds)
        self._cluster.network.processes[peer].pause(seconds)
        return at_once

    def partition(self, peer: Peer, seconds: float) -> Evidence:
        everyone = self._cluster.nodes
        side = [other for other in everyone if other == peer or self._draw.random() < 0.25]
        paths = [(near, far) for near in side for far in [*everyone, LEDGER] if far not in side]
        self._excuse(self._cluster.hosts, "partitioned", seconds)
        return self._cut(paths + [path[::-1] for path in paths] * self._draw.randint(0, 1), seconds)

    def jump_clock(self, peer: Peer, seconds: float, by_s: float | None = None) -> Evidence | None:
        """Only one clock at a time is wrong, and only among enough hosts for a majority to know the time."""
        offsets = self._cluster.clock_offsets_s
        if len(self._cluster.hosts) < 3 or any(offsets.values()):
            return None
        self._excuse([], "clock_jump", seconds)
        offsets[peer] = by_s or self._draw.choice([-3600, -30, 30, 3600])  # type: ignore[assignment]
        self._cluster.network.after(seconds, offsets.clear)
        return at_once

    # A host.

    def cut_one_way(self, peer: Peer, seconds: float) -> Evidence | None:
        other = self._draw.choice(self._cluster.hosts)
        if other == peer:
            return None
        self._excuse([peer, other], "cut", seconds)
        return self._cut([(peer, other)], seconds)

    def hold_up(self, host: Peer, seconds: float) -> Evidence:
        """Its packets come late, as on a busy machine or a lossy line. That may cost an interval its time."""
        self._excuse([], "held_up", seconds)
        others = [each for each in self._cluster.nodes if each != host]
        return self._cut(_between(host, others), seconds)

    def wipe(self, peer: Peer, seconds: float) -> Evidence | None:
        return self._swap_disk(peer, "disk_wipe", seconds, {})

    def roll_back(self, peer: Peer, seconds: float) -> Evidence | None:
        return self._swap_disk(peer, "disk_rollback", seconds, self._snapshots[peer])

    def damage_disk(self, peer: Peer, seconds: float) -> Evidence | None:
        """Flips a bit in a few of the newest entries, or cuts them short."""
        entries = dict(self._cluster.disks[peer].entries)
        newest = sorted(entries, key=lambda key: key[1])[-6:]
        for key in self._draw.sample(newest, min(len(newest), self._draw.randint(1, 3))):
            entries[key] = damaged(entries[key], self._draw)
        return self._swap_disk(peer, "disk_damage", seconds, entries)

    def fill_disk(self, peer: Peer, seconds: float) -> Evidence:
        self._excuse([peer], "disk_full", seconds)
        self._cluster.disks[peer].full_until = self._cluster.network.now + seconds
        return self._watch(lambda at, name: at == peer and name.startswith("before saving"), seconds)

    # The brokers.

    def freeze_broker(self, host: Peer, seconds: float) -> Evidence:
        """The host is alone on a broker that freezes. It is cut off until it has moved, and has no excuse."""
        cluster = self._cluster
        self._excuse([], "broker_frozen", seconds)
        for runner in cluster.coordinators + cluster.concentrators:
            cluster.network.rerouted_at[runner] = cluster.network.now + DIRECT.way_back_s
        return self._cut(_between(host, cluster.nodes), min(seconds, DIRECT.way_back_s - 1))

    def cut_from_brokers(self, runner: Peer, seconds: float) -> Evidence:
        network = self._cluster.network
        self._excuse([], "cut_from_brokers", seconds)
        network.rerouted_at[runner] = network.now + seconds + DIRECT.way_back_s
        network.cut_off_during[runner] = network.now + DIRECT.way_back_s, network.now + seconds
        return self._cut(_between(runner, self._cluster.hosts), seconds)

    # The auditor's log.

    def lose_log_quorum(self, _: Peer, seconds: float) -> Evidence:
        log = self._cluster.audit_log
        self._excuse([], "no_quorum", seconds)
        log.down_until = until = EPOCH + self._cluster.network.now + seconds
        clock, asked_at = log.now, list[float]()

        def now() -> float:  # the log reads its clock whenever it is asked anything
            asked_at.append(clock())
            return asked_at[-1]

        log.now = now
        return lambda: asked_at and asked_at[0] < until

    def wipe_log(self, _: Peer, seconds: float) -> Evidence:
        self._put_log_back(0, seconds)
        self._cluster.audit_log.created_at = EPOCH + self._cluster.network.now + seconds
        return at_once

    def roll_back_log(self, _: Peer, seconds: float) -> Evidence | None:
        """To a backup from before its newest interval."""
        if not (entries := self._cluster.audit_log.entries):
            return None
        self._put_log_back(self._draw.randint(0, entries[-1].interval), seconds)
        return at_once

    # The ledger.

    def lose_quorum(self, _: Peer, seconds: float) -> Evidence:
        ledger = self._cluster.ledger
        self._excuse([], "no_quorum", seconds)
        ledger.down_until = self._cluster.network.now + seconds
        return self._rises(lambda: ledger.refusals, seconds)

    def expire_lease(self, _: Peer, seconds: float) -> Evidence:
        self._excuse([], "lease_expired", seconds)
        self._cluster.ledger.lease = None, self._cluster.network.now + seconds
        return at_once

    def lose_answers(self, _: Peer, seconds: float) -> Evidence:
        self._excuse([], "answers_lost", seconds)
        self._cluster.ledger.unsure_until = self._cluster.network.now + seconds
        return self._watch(lambda _, name: name == "after appending", seconds)

    def isolate(self, peer: Peer, seconds: float) -> Evidence:
        self._excuse([], "cut", seconds)
        return self._cut([(peer, LEDGER)], seconds)

    def roll_back_ledger(self, _: Peer, seconds: float) -> Evidence | None:
        """As when a lone coordinator's disk is put back. It comes alone, and only if the hosts are whole."""
        cluster = self._cluster
        held = all(("record", cluster.interval - 1) in disk.synced for disk in cluster.disks.values())
        if self.blows or not held:
            return None
        self._left, self._at_a_broker = 0, None
        self._excuse([], "ledger_rollback", seconds)
        for coordinator in cluster.coordinators:
            cluster.kill(coordinator, seconds)
        del cluster.ledger.records[self._draw.randrange(cluster.interval) :]
        return at_once

    # What strikes are made of.

    def _stop(self, peer: Peer, kind: str, seconds: float) -> Evidence | None:
        if peer not in self._cluster.network.processes:
            return None
        self._excuse([peer], kind, seconds)
        self._cluster.kill(peer, seconds, power_loss=kind == "power_loss")
        return at_once

    def _swap_disk(self, peer: Peer, kind: str, seconds: float, entries: dict[Any, bytes]) -> Evidence | None:
        disk = self._cluster.disks[peer]
        if entries == disk.entries or not self._stop(peer, kind, seconds):
            return None
        disk.become(entries)
        return at_once

    def _put_log_back(self, intervals: int, seconds: float) -> None:
        self._excuse([], "log_lost", seconds)
        self._cluster.audit_log.put_back(intervals)
        for auditor in self._cluster.auditors:
            self._cluster.kill(auditor, seconds)

    def _cut(self, paths: list[tuple[Peer, Peer]], seconds: float) -> Evidence:
        network = self._cluster.network
        network.cut(paths, seconds)
        return self._rises(lambda: sum(network.blocked[path] for path in paths), seconds)

    def _rises(self, count: Callable[[], int], seconds: float) -> Evidence:
        counts = [count()]
        self._cluster.network.after(seconds, lambda: counts.append(count()))
        return lambda: (counts[1] if len(counts) > 1 else count()) > counts[0]

    def _watch(self, is_it: Callable[[Peer, str], bool], seconds: float) -> Evidence:
        """Whether such a step is taken within so long. The one that is being taken counts."""
        seen = [True] if self._step and is_it(*self._step) else []
        self._watches.append((is_it, self._cluster.network.now + seconds, seen))
        return lambda: seen

    # Excuses.

    def _excuse(self, peers: list[Peer], kind: str, seconds: float) -> None:
        cluster, until = self._cluster, self._cluster.interval
        over_at = EPOCH + cluster.network.now + seconds
        if kind in _STOP_A_HOST and any(peer.role == "host" for peer in peers):
            # One that is down at a gate has no bid for it, even if the ledger is still at an earlier one.
            until = max(until, cluster.setup.timetable.interval_at(over_at) or 0)
        if is_of_a_server := any(peer.role == "concentrator" for peer in peers):
            self._excuse([], kind, seconds)
            peers = [host for host in cluster.hosts if cluster.setup.fleet.cell_of(host.number)]
        agents = [
            a for p in peers if p.role == "host" for a in cluster.setup.fleet.agents_of(p.number).tolist()
        ]
        note: dict[str, Any] = {"interval": cluster.interval, "until": until, "kind": kind, "agents": agents}
        note |= {"over_at": over_at, "out_of_reach_s": 0.0 if is_of_a_server else None}
        cluster.notes.append(note)
        self._open.append((note, cluster.network.now + seconds + AFTERMATH_S))
