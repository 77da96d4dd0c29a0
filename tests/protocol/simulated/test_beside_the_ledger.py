"""What a leader does while it waits for the ledger: it sums with controls read ahead, and opens blurred."""

import numpy as np
import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Unavailable
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import VirtualLedger
from tests.protocol.simulated.grid import connected, order, town
from tests.protocol.support import LEADER, play_until

GATE_S, PERIOD_S = 15.0, 10.0
"""Of the second interval."""


def a_town(homes=20, **setup):
    timetable = Timetable(PERIOD_S, EPOCH + GATE_S - PERIOD_S, 8.0, 2)
    return connected(town(8.0, 8.0, homes=homes), [60] * 2, [0] * 2, timetable=timetable, **setup)


def second_record(cluster):
    cluster.run()
    assert audit(cluster) == [] and cluster.ledger.records[1].status == "fresh"
    return cluster.ledger.records[1]


def test_terms_that_come_just_before_the_gate_count_and_cost_no_pass():
    cluster = a_town()
    play_until(cluster, GATE_S - 0.01)
    order(cluster, terms={"target_kw": 10.0, "limit_kw": 20.0})
    record = second_record(cluster)
    assert (record.grid_terms.limit_kw, record.passes) == (20.0, 1)


def test_a_generator_that_is_taken_out_just_before_the_gate_is_in_no_total():
    cluster = a_town()
    play_until(cluster, GATE_S - 0.01)
    order(cluster, generators={0: True})
    record = second_record(cluster)
    assert (record.generators, record.left_out.tolist()) == ({}, [0])


@pytest.mark.parametrize("is_out", [False, True])
def test_a_new_leader_takes_over_no_pass_that_began_without_the_last_order(is_out, monkeypatch):
    fleet = {"host_cell": np.array([1, 2, 1, 2], np.int32), "cell_versions": (1, 1, 1)}
    cluster, notice = a_town(fleet=fleet, concentrators=2), VirtualLedger.notice

    def lacking_the_controls(ledger, topic="notice"):
        if topic == "grid" and GATE_S <= ledger.now() < GATE_S + 1:
            raise Unavailable("no quorum")
        return notice(ledger, topic)

    monkeypatch.setattr(VirtualLedger, "notice", lacking_the_controls)
    play_until(cluster, GATE_S - PERIOD_S - 3)
    order(cluster, generators={0: not is_out})
    play_until(cluster, GATE_S - 0.01)
    order(cluster, generators={0: is_out}, at=2.0)
    play_until(cluster, GATE_S + 0.9)
    cluster.kill(LEADER, down_s=0.2)
    assert (0 not in second_record(cluster).generators) == is_out


@pytest.mark.parametrize("is_out", [False, True])
def test_the_fleet_is_summed_but_not_opened_while_the_controls_cannot_be_read(is_out, monkeypatch):
    cluster, sent_at, notice = a_town(), {}, VirtualLedger.notice

    def lacking_the_controls(ledger, topic="notice"):
        if topic == "grid" and GATE_S <= ledger.now() < GATE_S + 2:
            raise Unavailable("no quorum")
        return notice(ledger, topic)

    monkeypatch.setattr(VirtualLedger, "notice", lacking_the_controls)
    play_until(cluster, GATE_S - 0.01)
    order(cluster, generators={0: is_out})
    cluster.on_moment = lambda _, name: sent_at.setdefault(name, cluster.network.now - GATE_S)
    assert (0 not in second_record(cluster).generators) == is_out
    assert sent_at["sending HandIn"] < 0.1 and sent_at["sending AskOpening"] >= 2


def test_only_a_blurred_opening_comes_before_the_totals_are_saved(monkeypatch):
    cluster, post, opened = a_town(homes=3000), VirtualLedger.post, []

    def failing_twice(ledger, notice, topic="notice"):
        if topic == "sealed_totals" and cluster.interval == 1:
            opened.append(
                {
                    each.exact
                    for each in cluster.audit_log.confirmed
                    if hasattr(each, "exact") and each.interval == 1
                }
            )
            return len(opened) > 2 and post(ledger, notice, topic)
        return post(ledger, notice, topic)

    monkeypatch.setattr(VirtualLedger, "post", failing_twice)
    assert second_record(cluster).passes == 1 and opened[-1] == {False}
