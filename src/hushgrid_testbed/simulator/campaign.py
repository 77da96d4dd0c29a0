"""One seed, one whole story: a nasty market, an odd fleet, and every kind of fault at once.

Faults strike at the nodes' own steps (a message sent, an entry saved, a record appended), since those are the
moments that matter. The last interval is left in peace, and must then get a real answer.
"""

import dataclasses
import math
import random
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.certificate import is_exact
from hushgrid.consensus.open_rounds import USUAL_FANOUT
from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.damage import damaged
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.faults.misdeeds import MISDEEDS, SPOILERS, Misdeed, misbehaving
from hushgrid_testbed.scenario.markets import nasty_market
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import LEDGER, Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.grid import use_controls, with_grid
from hushgrid_testbed.simulator.machines import EPOCH

_INTERVALS = 5
_FANOUTS = (0, 0, USUAL_FANOUT)  # 0 is the tree
_LONGEST_S = 14.0
_OUTAGE_S = 70.0  # several periods, and deadlines
_HOSTS_TO_OUTVOTE_ONE = 4
_FEWEST_HOSTS_A_CELL = 5
_AFTERMATH_S = 10.0  # for dead links to be noticed
_STOP_A_HOST = ("killed", "power_loss", "disk_wipe", "disk_rollback", "disk_damage")
_FOR_WANT_OF_A_NODE = ("deadline", "no_auditor", "auditor_refused")
_RARE_MOMENTS = (
    "appending",
    "acting",
    "saving",
    "Commit",
    "GeneratorSeals",
    "RecoveryRequest",
    "RecoveryReply",
    "RollCall",
    "logging",
    "Opening",
    "Countersignature",
)


def draw_setup(
    seed: int, plain: bool = False, fanouts: Sequence[int] = _FANOUTS, homes: int | None = None
) -> Setup:
    draw = random.Random(seed)
    market = nasty_market(seed, draw.choice([homes] if homes else [2, 5, 12, 30, 60]), _INTERVALS)
    agents = len(market.roles)
    hosts = draw.randint(1, min(agents, 7))
    weights = [draw.choice([1, 1, 1, 30]) for _ in range(hosts)]
    host = np.array([*range(hosts), *draw.choices(range(hosts), weights, k=agents - hosts)], np.int32)
    draw.shuffle(host)  # type: ignore[arg-type]
    cohort = np.cumsum([draw.random() < 0.05 for _ in range(agents)]).astype(np.int32)
    ring = np.array([(h, (h + step) % hosts) for h in range(hosts) for step in (1, 2)], np.int32)
    generator, links = np.array(market.roles) == "generator", ring if draw.random() < 0.15 else None
    faults = Faults(
        seed=seed,
        agent_churn=draw.choice([0, 0.02, 0.1, 0.3]),
        host_churn=draw.choice([0, 0, 0.15]),
        loss=draw.choice([0, 0.01, 0.2]),
        duplicate=draw.choice([0, 0.1]),
        reorder=draw.choice([0, 0.1]),
        delay_ms=draw.choice([0, 0, 30]),
        jitter_ms=draw.choice([0, 10]),
        slow_hosts=int(hosts > 3 and draw.random() < 0.3),
        slow_delay_ms=draw.choice([400, 2000]),
    )
    if not plain:
        more = random.Random(f"control faults {seed}")
        faults = replace(
            faults,
            control_loss=more.choice([0, 0.01, 0.05, 0.1]),
            control_duplicate=more.choice([0, 0.1]),
            late=more.choice([0, 0.001, 0.02]),
            late_ms=more.choice([300, 3000, 30_000]),
        )
    paced = Timetable(20.0, EPOCH + 3, 15.0, _INTERVALS)
    return Setup(
        make_fleet(generator, host, market.price_floor, market.price_cap, seed, cohort=cohort, links=links),
        market.bids,
        paced if draw.random() < 0.3 else Timetable(None, 0.0, 25.0, _INTERVALS),
        faults,
        _tuning(draw.choice(fanouts)),
        coordinators=draw.choice([1, 3]),
        auditors=draw.choice([1, 3]),
    )


def in_cells(seed: int, setup: Setup) -> Setup:
    """The same story with its generators in cell 0, and its homes on a few hosts in each of 1 to 3 others."""
    draw, fleet = random.Random(f"cells {seed}"), setup.fleet
    homes, generators = np.flatnonzero(fleet.homes).tolist(), np.flatnonzero(fleet.generator)
    cells = draw.randint(1, min(3, len(homes) // _FEWEST_HOSTS_A_CELL))
    hosts = draw.randint(cells * _FEWEST_HOSTS_A_CELL, min(len(homes), 2 * cells * _FEWEST_HOSTS_A_CELL))
    draw.shuffle(homes)
    host = np.empty(fleet.agents, np.int32)
    host[homes] = np.arange(len(homes)) % hosts
    host[generators] = hosts + np.arange(len(generators)) % draw.randint(1, 3)
    host_cell = np.zeros(host.max() + 1, np.int32)
    host_cell[:hosts] = 1 + np.arange(hosts) % cells
    divided = {"host_cell": host_cell, "cell_versions": (1,) * (cells + 1), "links": None}
    return dataclasses.replace(
        setup,
        fleet=dataclasses.replace(fleet, hosts=len(host_cell), host=host, **divided),  # type: ignore[arg-type]
        tuning=replace(_tuning(0), spread_s=seed % 3),
        concentrators=draw.choice([0, 1, 2, 2]),
    )


def with_ratings(seed: int, setup: Setup) -> Setup:
    """The same story, inspected: agents are rated at their largest bids, and some get their own hosts."""
    draw, fleet = random.Random(f"ratings {seed}"), setup.fleet
    rating_kw = np.zeros(fleet.agents)
    for bids in map(setup.bids_of, range(_INTERVALS)):
        sound = bids.select(~np.isin(bids.agent, bids.unsound_agents()))
        for side_kw in (sound.p_max_kw, -sound.p_min_kw):
            rating_kw = np.maximum(rating_kw, np.bincount(sound.agent, side_kw, fleet.agents))
    rating_kw[[draw.random() < 0.1 for _ in rating_kw]] = np.inf
    share = draw.choice([0.1, 0.5, 1.0])
    leaves = np.array([draw.random() < share for _ in rating_kw])
    _, first, host = np.unique(
        np.where(leaves, fleet.hosts + np.arange(fleet.agents), fleet.host),
        return_index=True,
        return_inverse=True,
    )
    host_cell = None if fleet.host_cell is None else fleet.host_cell[fleet.host[first]]
    placed = {"hosts": len(first), "host": host.astype(np.int32), "host_cell": host_cell, "links": None}
    return dataclasses.replace(setup, fleet=dataclasses.replace(fleet, rating_kw=rating_kw, **placed))  # type: ignore[arg-type]


def _tuning(fanout: int) -> Tuning:
    return Tuning("gossip" if fanout else "tree", fanout or None, rejoin_s=5.0)


def draw_liar(seed: int, setup: Setup) -> tuple[Peer, Misdeed] | None:
    """One time in four, a host with no generator misbehaves all through the run."""
    draw, fleet = random.Random(f"liar {seed}"), setup.fleet
    hosts = np.flatnonzero(fleet.host_sizes == fleet.host_homes).tolist()
    if fleet.hosts < _HOSTS_TO_OUTVOTE_ONE or fleet.links is not None or not hosts or draw.random() > 0.25:
        return None
    return Peer("host", draw.choice(hosts)), draw.choice(MISDEEDS)


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int, plain: bool) -> None:
        self._cluster, self._draw = cluster, random.Random(f"nemesis {seed}")
        self._left = self._draw.randint(2, 8)
        self._open: list[tuple[dict[str, Any], float]] = []
        self._snapshots = {peer: dict(disk.entries) for peer, disk in cluster.disks.items()}
        self._clock_set_at = 0.0
        self.quiet_from = 0.0
        self.struck: list[str] = []
        self._more = random.Random(f"more strikes {seed}")
        self._more_often = 0.0 if plain else 0.2
        cluster.on_moment = self._moment

    def _moment(self, peer: Peer, name: str) -> None:
        cluster, now = self._cluster, self._cluster.network.now
        kind = name.replace("Commitment", "")  # an inspection's messages are no `Commit`
        self._open = [(note, ends_at) for note, ends_at in self._open if now < ends_at]
        newest_gate = cluster.setup.timetable.interval_at(EPOCH + now) or 0
        for note, _ in self._open:  # while the market is down, gates close that have no record yet
            note["until"] = max(note["until"], cluster.interval, 0 if note["agents"] else newest_gate)
        if peer.role == "host" and self._draw.random() < 0.01:
            self._snapshots[peer] = dict(cluster.disks[peer].entries)
        chance = (
            0.12 if "appending" in name else 0.02 if any(rare in kind for rare in _RARE_MOMENTS) else 0.001
        )
        if self._left and cluster.interval < _INTERVALS - 1 and self._draw.random() < chance:
            self._left -= 1
            seconds = self._draw.choice([0.3, 1.5, 4.0, _LONGEST_S])
            strike = self._draw.choice(self._strikes(peer))
            if peer.role != "auditor" and self._more.random() < self._more_often:
                strike = self._damage_disk if peer.role == "host" else self._lose_quorum
                if "appending" in name or "Commit" in kind:
                    strike, seconds = (
                        self._more.choice([self._lose_quorum, self._pause, self._partition]),
                        _OUTAGE_S,
                    )
            elif name == "before appending" and self._more.random() < self._more_often:
                strike = self._expire_lease
            self.struck.append(
                f"{now:.3f} s: {strike.__name__[1:]} {peer.role} {peer.number} for {seconds} s, {name}"
            )
            self.quiet_from = max(self.quiet_from, now + seconds + _AFTERMATH_S)
            strike(peer, seconds)

    def _strikes(self, peer: Peer) -> list[Callable[[Peer, float], None]]:
        either: list[Callable[[Peer, float], None]] = [
            self._kill,
            self._pause,
            self._power_loss,
            self._blackout,
            self._partition,
            self._jump_clock,
        ]
        if peer.role == "host":
            return [*either, self._wipe, self._roll_back, self._fill_disk, self._cut_one_way]
        if peer.role == "concentrator":
            return either
        if peer.role == "auditor":
            return [*either, self._wipe_log, self._roll_back_log, self._lose_log_quorum]
        return [
            *either,
            self._pause,
            self._lose_quorum,
            self._lose_answers,
            self._isolate,
            self._roll_back_ledger,
        ]

    def _excuse(self, peers: list[Peer], kind: str, seconds: float) -> None:
        cluster, until = self._cluster, self._cluster.interval
        over_at = EPOCH + cluster.network.now + seconds
        if kind in _STOP_A_HOST and any(peer.role == "host" for peer in peers):
            # One that is down at a gate has no bid for it, even if the ledger is still at an earlier one.
            until = max(until, cluster.setup.timetable.interval_at(over_at) or 0)
            if over_at < EPOCH + self._clock_set_at:
                for peer in peers:
                    if peer.role == "host" and cluster.clock_offsets_s[peer]:
                        self._excuse_a_start_by_a_wrong_clock(peer)
        if any(peer.role == "concentrator" for peer in peers):
            self._excuse([], kind, seconds)
            peers = [host for host in cluster.hosts if cluster.setup.fleet.cell_of(host.number)]
        agents = [
            a for p in peers if p.role == "host" for a in cluster.setup.fleet.agents_of(p.number).tolist()
        ]
        note: dict[str, Any] = {"interval": cluster.interval, "until": until, "kind": kind, "agents": agents}
        note["over_at"] = over_at
        cluster.notes.append(note)
        self._open.append((note, cluster.network.now + seconds + _AFTERMATH_S))

    def _excuse_a_start_by_a_wrong_clock(self, host: Peer) -> None:
        """It goes by that clock until a leader confirms the new one, and misses a gate before that."""
        cluster, timetable = self._cluster, self._cluster.setup.timetable
        interval = (timetable.interval_at(EPOCH + self._clock_set_at) or 0) + 1
        gate_s = (timetable.gate_at(interval) or math.inf) - EPOCH

        def watch_from(moment_s: float) -> None:
            def look() -> None:
                if not cluster.network.processes.keys().isdisjoint(cluster.coordinators):
                    return
                if moment_s < gate_s:
                    watch_from(min(moment_s + 1, gate_s))
                else:
                    agents = cluster.setup.fleet.agents_of(host.number).tolist()
                    cluster.notes.append({"interval": interval, "kind": "wrong_clock", "agents": agents})

            cluster.network.after(moment_s - cluster.network.now, look)

        if gate_s < self._clock_set_at + _AFTERMATH_S:
            watch_from(min(self._clock_set_at + 1, gate_s))

    def _kill(self, peer: Peer, seconds: float) -> None:
        self._excuse([peer], "killed", seconds)
        self._cluster.kill(peer, seconds)

    def _pause(self, peer: Peer, seconds: float) -> None:
        self._excuse([peer], "paused", seconds)
        self._cluster.network.processes[peer].pause(seconds)

    def _power_loss(self, peer: Peer, seconds: float) -> None:
        self._excuse([peer], "power_loss", seconds)
        self._cluster.kill(peer, seconds, power_loss=True)

    def _blackout(self, _: Peer, seconds: float) -> None:
        for peer in self._cluster.nodes:
            self._power_loss(peer, seconds * self._draw.uniform(0.8, 1))

    def _partition(self, peer: Peer, seconds: float) -> None:
        everyone = self._cluster.nodes
        side = [other for other in everyone if other == peer or self._draw.random() < 0.25]
        paths = [(near, far) for near in side for far in [*everyone, LEDGER] if far not in side]
        self._excuse(self._cluster.hosts, "partitioned", seconds)
        self._cluster.network.cut(paths + [path[::-1] for path in paths] * self._draw.randint(0, 1), seconds)

    def _cut_one_way(self, peer: Peer, seconds: float) -> None:
        other = self._draw.choice(self._cluster.hosts)
        if other != peer:
            self._excuse([peer, other], "cut", seconds)
            self._cluster.network.cut([(peer, other)], seconds)

    def _jump_clock(self, peer: Peer, seconds: float) -> None:
        offsets, jump_s = self._cluster.clock_offsets_s, self._draw.choice([-3600, -30, 30, 3600])
        if len(self._cluster.hosts) >= 3 and not any(offsets.values()):  # or no majority knows the time
            self._excuse([], "clock_jump", seconds)
            offsets[peer], self._clock_set_at = jump_s, self._cluster.network.now + seconds
            self._cluster.network.after(seconds, offsets.clear)
            if peer.role == "host":
                self._excuse_a_jump(peer)
                self._cluster.network.after(seconds, partial(self._excuse_a_jump, peer))

    def _excuse_a_jump(self, host: Peer) -> None:
        """A jump of its clock costs a host the interval in which it comes, and no other."""
        cluster = self._cluster
        by_the_clock = cluster.setup.timetable.interval_at(EPOCH + cluster.network.now)
        interval = cluster.interval if by_the_clock is None else max(0, by_the_clock)
        agents = cluster.setup.fleet.agents_of(host.number).tolist()
        cluster.notes.append({"interval": interval, "kind": "clock_jump", "agents": agents})

    def _wipe(self, peer: Peer, seconds: float) -> None:
        self._excuse([peer], "disk_wipe", seconds)
        self._cluster.kill(peer, seconds)
        self._cluster.disks[peer].become({})

    def _roll_back(self, peer: Peer, seconds: float) -> None:
        self._excuse([peer], "disk_rollback", seconds)
        self._cluster.kill(peer, seconds)
        self._cluster.disks[peer].become(self._snapshots[peer])

    def _damage_disk(self, peer: Peer, seconds: float) -> None:
        """Flip a bit in a few of the newest entries, or cut them short."""
        self._excuse([peer], "disk_damage", seconds)
        self._cluster.kill(peer, seconds)
        entries = dict(self._cluster.disks[peer].entries)
        newest = sorted(entries, key=lambda key: key[1])[-6:]
        for key in self._more.sample(newest, min(len(newest), self._more.randint(1, 3))):
            entries[key] = damaged(entries[key], self._more)
        self._cluster.disks[peer].become(entries)

    def _fill_disk(self, peer: Peer, seconds: float) -> None:
        self._excuse([peer], "disk_full", seconds)
        self._cluster.disks[peer].full_until = self._cluster.network.now + seconds

    def _lose_quorum(self, _: Peer, seconds: float) -> None:
        self._excuse([], "no_quorum", seconds)
        self._cluster.ledger.down_until = self._cluster.network.now + seconds

    def _lose_log_quorum(self, _: Peer, seconds: float) -> None:
        self._excuse([], "no_quorum", seconds)
        self._cluster.audit_log.down_until = EPOCH + self._cluster.network.now + seconds

    def _wipe_log(self, peer: Peer, seconds: float) -> None:
        self._put_log_back(0, seconds)
        self._cluster.audit_log.created_at = EPOCH + self._cluster.network.now + seconds

    def _roll_back_log(self, peer: Peer, seconds: float) -> None:
        """To a backup from before this interval."""
        kept = self._draw.randint(0, self._cluster.interval)
        self._put_log_back(kept, seconds)

    def _put_log_back(self, intervals: int, seconds: float) -> None:
        self._excuse([], "log_lost", seconds)
        self._cluster.audit_log.put_back(intervals)
        for auditor in self._cluster.auditors:
            self._cluster.kill(auditor, seconds)

    def _expire_lease(self, _: Peer, seconds: float) -> None:
        self._excuse([], "lease_expired", seconds)
        self._cluster.ledger.lease = None, self._cluster.network.now + seconds

    def _lose_answers(self, _: Peer, seconds: float) -> None:
        self._excuse([], "answers_lost", seconds)
        self._cluster.ledger.unsure_until = self._cluster.network.now + seconds

    def _isolate(self, peer: Peer, seconds: float) -> None:
        self._excuse([], "cut", seconds)
        self._cluster.network.cut([(peer, LEDGER)], seconds)

    def _roll_back_ledger(self, _: Peer, seconds: float) -> None:
        """As when a lone coordinator's disk is put back. It can be healed only if the hosts are whole."""
        cluster = self._cluster
        held = all(("record", cluster.interval - 1) in disk.synced for disk in cluster.disks.values())
        if held and len(self.struck) == 1:
            self._left = 0
            self._excuse([], "ledger_rollback", seconds)
            for coordinator in cluster.coordinators:
                cluster.kill(coordinator, seconds)
            del cluster.ledger.records[self._draw.randint(0, cluster.interval) :]


def _watched_certificate(inexact: list[str], *arguments: Any) -> bool:
    """The sum is exact whatever fails, so an error is a bug, even though a repair would hide it."""
    exact = is_exact(*arguments)
    if not exact:
        inexact.append("a pass failed its certificate")
    return exact


def play(
    seed: int,
    plain: bool = False,
    fanouts: Sequence[int] = _FANOUTS,
    homes: int | None = None,
    cells: bool = False,
    grid: bool = False,
    ratings: bool = False,
) -> tuple[Cluster, list[str], list[str]]:
    """The finished cluster, the faults that struck it, and every promise that it broke.

    A `plain` story has no lost or late control messages, liar, damaged disk or long outage.
    """
    if cells:
        setup = in_cells(seed, draw_setup(seed, plain, fanouts, homes or (15, 30, 60)[seed % 3]))
    else:
        setup = draw_setup(seed, plain, fanouts, homes)
    setup = with_grid(seed, setup) if grid else setup
    setup = with_ratings(seed, setup) if ratings else setup
    liar = None if plain else draw_liar(seed, setup)
    cluster = Cluster(dataclasses.replace(setup, wrap=misbehaving(*liar)) if liar else setup, seed)
    nemesis = Nemesis(cluster, seed, plain)
    if grid:
        use_controls(seed, cluster)
    if liar:
        agents = setup.fleet.agents_of(liar[0].number).tolist()
        cluster.notes.append({"interval": 0, "until": _INTERVALS, "kind": "misbehaving", "agents": agents})
    inexact: list[str] = []
    with patch("hushgrid.protocol.cell.cell_pass.is_exact", partial(_watched_certificate, inexact)):
        cluster.run(limit_s=600.0)
    findings = audit(cluster) + ([] if liar and liar[1] in SPOILERS else inexact)
    if any(record.reason == "no_certificate" for record in cluster.ledger.records):
        findings.append("an interval used up its passes without a certificate")
    for record in cluster.ledger.records:
        in_peace = not nemesis.struck or record.gate_closed_at - EPOCH > nemesis.quiet_from
        if in_peace and record.reason in _FOR_WANT_OF_A_NODE and not cluster.setup.faults.slow_hosts:
            findings.append(f"interval {record.interval}: {record.reason} after the faults had stopped")
    told = [f"0.000 s: {liar[1]} host {liar[0].number} all through the run"] if liar else []
    return cluster, told + nemesis.struck, findings
