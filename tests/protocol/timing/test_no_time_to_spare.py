"""Faults that meet a clearing which has already used up most of its deadline, or a record's time."""

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids, Row
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.directories import Authority
from hushgrid_testbed.simulator.nemesis import Nemesis
from tests.protocol.street import A_HOME, ALL_IN, AUDITOR, GENERATORS, LEADER, Street, usual_rows
from tests.protocol.support import once_at, play_until

HOMES = 12


def still_open(symptom: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=symptom)


def require(has_struck: object) -> None:
    """An expected failure must not pass for want of its fault."""
    if not has_struck:
        raise RuntimeError("the fault did not strike")


def test_a_record_that_came_too_late_takes_no_effect_after_a_power_cut_as_it_is_saved():
    bids = Bids.from_rows([*usual_rows(HOMES), Row(A_HOME, "battery", 1.0, 0.0, 70.0, 80.0)])
    street = Street("cells", HOMES, intervals=5, deadline_s=25.0, bids=bids)
    cluster, nemesis = street.cluster, Nemesis(street.cluster)
    watch = cluster.on_moment

    def strike(peer, name):
        watch(peer, name)
        if name == "after appending" and not nemesis.blows:
            nemesis.deal(nemesis.pause, peer, 70.0)
        elif (peer, name) == (Peer("host", A_HOME), "before saving record") and len(nemesis.blows) == 1:
            nemesis.deal(nemesis.black_out, peer, 1.5)

    cluster.on_moment = strike
    assert street.outcomes[0] == street.outcomes[-1] == ALL_IN
    assert [blow.kind for blow in nemesis.blows] == ["pause", "black_out"]
    assert audit(cluster) == []


@still_open("every interval waits 21 s for it")
def test_a_host_of_generators_that_answers_and_never_bids_adds_under_20_s():
    host = np.maximum(np.arange(GENERATORS + HOMES), GENERATORS - 1) - (GENERATORS - 1)
    street = Street("cells", HOMES, host, intervals=3, deadline_s=25.0)
    street.alter(0, m.Branch, lambda _: None)
    street.alter(0, m.HandIn, lambda said: m.HandIn(said.plan, said.number))
    require(street.play().struck)
    assert street.clearing_s[-1] < 20


@still_open("it leaves no time for the second pass")
def test_a_directory_in_mid_clearing_costs_no_interval_that_one_pass_would_clear():
    def played(changes_the_directory: bool) -> Street:
        authority = Authority(Street(homes=HOMES).fleet)
        street = Street(homes=HOMES, deadline_s=15.0, membership=authority.membership)
        street.delay("host", 2.0)
        if changes_the_directory:
            once_at(street.cluster, "sending HandIn", 0, lambda: publish(authority))
        return street.play()

    def publish(authority: Authority) -> None:
        authority.publish()
        authority.copy_to([AUDITOR, LEADER])

    require(played(False).outcomes == [ALL_IN])
    assert played(True).outcomes == [ALL_IN]


def test_a_home_that_loses_messages_is_in_any_fresh_record_of_a_leader_that_comes_late():
    def played(away_s: float) -> Street:
        street, lost_until = Street(homes=HOMES, deadline_s=15.0, first_gate_s=20.0), []

        def lose_for_a_while(said):
            now = street.cluster.network.now
            if A_HOME in street.begun and not lost_until:
                lost_until.append(now + 1.2)
            return None if lost_until and now < lost_until[0] else said

        street.alter(A_HOME, object, lose_for_a_while)
        play_until(street.cluster, 19.0)
        street.cluster.kill(LEADER, 1.0 + away_s)
        require(street.play().struck)
        return street

    require(played(0.0).outcomes == [ALL_IN])
    assert played(12.0).outcomes[0] != ("fresh", {A_HOME})
