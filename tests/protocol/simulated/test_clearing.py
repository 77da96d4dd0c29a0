"""The real host and coordinator logic on virtual machines, judged by the independent checker."""

import itertools
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest

from hushgrid.consensus.tally import Tally
from hushgrid.fleet.names import Peer
from hushgrid.market.crossing import Crossing
from hushgrid.market.dispatch import row_setpoints_kw
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.markets import HARD_MARKETS, Market, one_after_another
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.transcripts.recorder import Recorder
from tests.protocol.simulated.support import STANDARD, TUNINGS, cluster_for
from tests.protocol.support import once_at, steady

STALLED_HOST_S = 2.2
"""Virtual seconds, if it is ready by the gate and then stalls for two."""

known_stall = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stall passes for a slow line")


def ordinary(homes: int, intervals: int) -> Market:
    return one_after_another([HARD_MARKETS["negative_price"](homes)] * intervals)


def reasons(cluster) -> list[str | None]:
    return [record.reason for record in cluster.ledger.records]


def times_s(cluster) -> list[float]:
    return [record.committed_at - record.gate_closed_at for record in cluster.ledger.records]


@pytest.mark.parametrize("name", HARD_MARKETS)
@pytest.mark.parametrize(
    ("homes", "consensus"), [(20, "tree"), (20, "gossip"), (20, "wide gossip"), (2000, "tree")]
)
def test_a_hard_market_gets_its_right_answer(name, homes, consensus):
    cluster = cluster_for(HARD_MARKETS[name](homes), faults=STANDARD, tuning=TUNINGS[consensus])
    cluster.run()
    assert audit(cluster) == []
    assert set(reasons(cluster)) <= {None, "shortage", "surplus"}


def test_the_published_optimum():
    cluster = cluster_for(HARD_MARKETS["published_optimum"](10))
    cluster.run()
    record = cluster.ledger.records[0]
    assert record.price == pytest.approx(9.148, rel=0.005)
    assert [-kw / 1000 for kw in record.generators.values()] == pytest.approx([393.2, 334.6, 122.2], abs=0.1)


def test_a_seed_replays_exactly():
    def hashes(seed):
        cluster = cluster_for(ordinary(40, 2), seed=seed, faults=STANDARD)
        cluster.run()
        return [record.hash for record in cluster.ledger.records]

    assert hashes(1) == hashes(1) != hashes(2)


@pytest.mark.slow
def test_if_the_masks_of_an_absent_home_are_left_on_the_equation_catches_it(caplog):
    def played():
        cluster = cluster_for(ordinary(12, 1), hosts=15, deadline_s=8.0)
        cluster.notes.append({"interval": 0, "kind": "sabotage"})  # so that the interval may be stale
        cluster.notes.append({"interval": 0, "kind": "host_kill", "agents": [9]})
        once_at(cluster, "sending Begin", 0, lambda: cluster.kill(Peer("host", 9), down_s=10))
        cluster.run()
        return cluster

    def without_the_keys(tally, total=Tally.total):
        with patch.object(tally, "masks", {}):
            return total(tally)

    settled = played()
    with patch.object(Tally, "total", without_the_keys):
        unsettled = played()
    assert (reasons(settled), audit(settled)) == ([None], [])
    assert "a total is false, and no host is at fault" in caplog.text
    assert (reasons(unsettled), audit(unsettled)) == ([None], [])  # a new plan has no edge to that home
    assert unsettled.ledger.records[0].price == settled.ledger.records[0].price


def hosts_of_agents(homes: int, hosts: int, faults: Faults, has_a_generator: bool):
    """Places the agents so that the host that stalls has a generator, or none."""
    fleet = cluster_for(ordinary(homes, 1), hosts).setup.fleet
    (slow,) = faults.slow(fleet)
    assert fleet.generator[fleet.host == slow].any()
    return np.where(fleet.generator & (not has_a_generator), (slow + 1) % hosts, fleet.host)


def with_a_host_that_stalls_for_three_intervals(delay_ms, has_a_generator=False):
    """A preparation begins 2 s before its gate."""
    faults = Faults(slow_hosts=1, slow_delay_ms=delay_ms)
    cluster = cluster_for(
        ordinary(200, 4),
        host=hosts_of_agents(200, 8, faults, has_a_generator),
        faults=faults,
        timetable=Timetable(4.0, EPOCH + 1, 4.0, 4),
    )
    (slow,) = faults.slow(cluster.setup.fleet).tolist()
    cluster.network.run_until(lambda: cluster.interval == 3, 100)
    cluster.network.processes[Peer("host", slow)].node._slow = False
    cluster.run()
    return cluster


@pytest.mark.parametrize("has_a_generator", [False, pytest.param(True, marks=known_stall)])
@pytest.mark.parametrize("delay_ms", [2000, 2500])
def test_a_host_that_stalls_through_the_preparation_is_not_waited_for_and_is_back_when_it_recovers(
    delay_ms, has_a_generator
):
    cluster = with_a_host_that_stalls_for_three_intervals(delay_ms, has_a_generator)
    assert audit(cluster) == []
    assert [len(record.left_out) > 0 for record in cluster.ledger.records] == [True, True, True, False]
    assert max(times_s(cluster)) < 0.5


@pytest.mark.parametrize("delay_ms", [pytest.param(2000, marks=known_stall), 2500])
def test_a_stalled_host_with_a_generator_is_waited_for_only_once(delay_ms):
    cluster = with_a_host_that_stalls_for_three_intervals(delay_ms, has_a_generator=True)
    first_s, *later_s = times_s(cluster)
    assert audit(cluster) == []
    assert first_s > 1.0 > 2 * max(later_s)


def test_when_every_host_is_slow_nobody_is_left_out():
    cluster = cluster_for(ordinary(30, 1), faults=Faults(slow_hosts=4, slow_delay_ms=1500))
    cluster.run()
    assert reasons(cluster) == [None]
    assert not len(cluster.ledger.records[0].left_out)


@pytest.mark.parametrize("hosts", [2, 3, 9])
def test_a_one_way_cut_between_live_hosts_leaves_nobody_out(hosts):
    cluster = cluster_for(ordinary(90, 2), hosts=hosts)
    cluster.network.cut([(Peer("host", 0), Peer("host", 1))], 1000)
    cluster.run()
    assert audit(cluster) == []
    assert reasons(cluster) == [None, None]
    assert times_s(cluster)[1] < 1.0  # virtual seconds: the dead link is not waited for again


def test_when_all_other_hosts_are_cut_off_the_last_clears_alone():
    market = HARD_MARKETS["zero_price"](90)
    cluster = cluster_for(replace(market, rows=market.rows[:1]), hosts=3)
    away = cluster.hosts[1:]

    def cut(peer, name):
        if name == "sending Seed" and not cluster.network.is_cut(away[0], cluster.hosts[0]):
            paths = [(near, far) for near in away for far in [cluster.hosts[0], *cluster.coordinators]]
            cluster.network.cut(paths + [path[::-1] for path in paths], 30)

    cluster.on_moment = cut
    cluster.run()
    record = cluster.ledger.records[0]
    assert record.status == "fresh"
    assert np.array_equal(record.left_out, np.flatnonzero(cluster.setup.fleet.host > 0))


@pytest.mark.parametrize(("delay_ms", "reason"), [(2000, None), (8000, None), (30_000, "too_few_homes")])
def test_too_few_homes_are_refused(delay_ms, reason):
    """A host that the cell can't do without is waited for."""
    cluster = cluster_for(
        ordinary(20, 2), faults=Faults(slow_hosts=1, slow_delay_ms=delay_ms), fleet={"min_homes": 19}
    )
    cluster.run()
    assert reasons(cluster) == [reason] * 2
    assert not any(len(record.left_out) for record in cluster.ledger.records)


def test_with_no_quorum_devices_mark_themselves_stale_then_expire_and_the_records_follow():
    cluster = cluster_for(ordinary(10, 17), hosts=2, timetable=Timetable(10.0, EPOCH + 1, 5.0, 17))
    cluster.network.run_until(lambda: False, 5)
    cluster.ledger.down_until = 159
    cluster.notes.append({"interval": 1, "until": 15, "kind": "no_quorum"})
    cluster.run()
    assert audit(cluster) == []
    assert reasons(cluster) == [None, *["deadline"] * 15, None]
    held = [act.setpoints for act in cluster.acts if act.host == 0 and act.setpoints.hash is None]
    assert [int(setpoints.stale_for.max()) for setpoints in held] == list(range(1, 16))
    assert [bool(setpoints.expired.all()) for setpoints in held] == [False] * 12 + [True] * 3


@pytest.mark.slow
@pytest.mark.parametrize(
    ("period_s", "limit_s", "has_a_generator"),
    [
        (4.0, STALLED_HOST_S + 10.0 / 4, False),
        pytest.param(2.5, 0.5, False, marks=known_stall),
        pytest.param(2.5, 0.5, True, marks=known_stall),
        pytest.param(4.0, 3.2, True, marks=known_stall),
    ],
)
def test_a_host_that_keeps_stalling_costs_no_more_as_time_goes_on(period_s, limit_s, has_a_generator):
    assert slowest_with_a_stalling_host_s(period_s, has_a_generator) < limit_s


@known_stall
def test_a_host_that_keeps_stalling_never_costs_its_whole_stall():
    assert all(slowest_with_a_stalling_host_s(4.0, False, seed) < 2.0 for seed in range(5))


def slowest_with_a_stalling_host_s(period_s, has_a_generator, seed=0):
    faults = Faults(slow_hosts=1, slow_delay_ms=2000)
    timetable = Timetable(period_s, EPOCH + 1, 10.0, 16)
    host = hosts_of_agents(60, 8, faults, has_a_generator)
    cluster = cluster_for(ordinary(60, 16), 8, host=host, faults=faults, timetable=timetable, seed=seed)
    slow = Peer("host", int(cluster.setup.faults.slow(cluster.setup.fleet)[0]))
    cluster.network.after(
        1.5, lambda: cluster.network.processes[slow].pause(1.503)
    )  # the first stall is the longest
    cluster.run()
    return max(times_s(cluster)[1:])


@pytest.mark.parametrize(
    ("name", "most_probes"),
    [
        ("range_of_prices", 700),
        ("inelastic_on_steep_supply", 900),
        pytest.param(
            "inelastic_on_steep_supply",
            700,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a price jump takes 808 probes"
            ),
        ),
    ],
)
def test_a_large_fleet_with_a_flat_curve_needs_few_passes_and_no_huge_ladder(name, most_probes):
    market, widths = HARD_MARKETS[name](12_000), []

    def wrap(peer, world, build):
        return Recorder(peer, lambda entry: widths.extend(probes(entry)), world, build)

    def probes(entry):
        return [len(entry.message.announce.probes)] if isinstance(entry.message, m.Begin) else []

    cluster = cluster_for(replace(market, rows=market.rows[:1]), faults=STANDARD, wrap=wrap)
    cluster.run()
    assert audit(cluster) == []
    assert reasons(cluster) == [None]
    assert cluster.ledger.records[0].passes <= 2 and max(widths) <= most_probes


def test_the_rest_clear_without_an_island_of_homes():
    cluster = cluster_for(ordinary(30, 1), hosts=33)
    away = cluster.hosts[22:]
    paths = [(near, far) for near in away for far in cluster.hosts[:22]]
    cluster.network.cut(paths + [path[::-1] for path in paths], 1000)
    cluster.run()
    assert reasons(cluster) == [None]
    assert np.array_equal(cluster.ledger.records[0].left_out, np.flatnonzero(cluster.setup.fleet.host >= 22))


def test_gossip_that_would_miss_the_deadline_gives_way_to_the_sum():
    far_apart = Faults(delay_ms=300)
    cluster = cluster_for(ordinary(40, 1), deadline_s=20.0, faults=far_apart, tuning=TUNINGS["gossip"])
    cluster.run()
    assert [(record.status, record.consensus) for record in cluster.ledger.records] == [("fresh", "sum")]
    assert cluster.ledger.records[0].passes == 1
    assert audit(cluster) == []


@pytest.mark.slow
def test_after_an_outage_passes_that_take_a_whole_period_still_catch_up():
    timetable = Timetable(0.6, EPOCH + 1, 5.0, 40)
    cluster = cluster_for(ordinary(10, 40), hosts=2, faults=Faults(delay_ms=30), timetable=timetable)
    cluster.kill(cluster.coordinators[0], down_s=12)
    cluster.notes.append({"interval": 0, "until": 24, "kind": "coordinator_kill"})
    cluster.run()
    assert audit(cluster) == []
    assert reasons(cluster)[-15:] == [None] * 15


def test_gossip_is_spent_only_once_the_price_is_known():
    cluster, moments = cluster_for(ordinary(2000, 2), hosts=4, tuning=TUNINGS["gossip"]), []
    cluster.on_moment = lambda _, name: moments.append(name)
    cluster.run()
    steps = [name for name in moments if name in ("sending AskOpening", "sending Share")]
    assert [name for name, _ in itertools.groupby(steps)] == ["sending AskOpening", "sending Share"] * 2
    assert [record.consensus for record in cluster.ledger.records] == ["gossip"] * 2
    assert audit(cluster) == []


def test_a_dispatch_that_is_out_of_balance_shows_in_the_ledger(monkeypatch):
    finding = Crossing.finding

    def with_a_wrong_fill(*arguments):
        found = finding(*arguments)
        return found and replace(found, fill=float(found.fill < 0.5))

    monkeypatch.setattr(Crossing, "finding", with_a_wrong_fill)
    for checker in ("coordinator.clearing", "auditor.auditor"):
        monkeypatch.setattr(f"hushgrid.protocol.{checker}.contradiction", lambda *_: None)
    cluster = cluster_for(steady(40, 1))
    cluster.run()
    (record,) = cluster.ledger.records
    limits = cluster.setup.fleet.limits
    scheduled_kw = row_setpoints_kw(cluster.bids_of(0), record.price_lo, record.price_hi, record.fill, limits)
    true_net_kw = float(scheduled_kw.sum())
    assert all(setpoints.stale_for.all() for setpoints in cluster.setpoints(0)), "devices must refuse it"
    assert abs(true_net_kw) > 0.01
    assert record.homes_kw + sum(record.generators.values()) == pytest.approx(true_net_kw, abs=1e-4)
