from dataclasses import replace

import pytest

from hushgrid_testbed.scenario.markets import HARD_MARKETS
from hushgrid_testbed.simulator.audit import audit
from tests.protocol.simulated.support import cluster_for

# Homes with their own solar, twice over: it clears without any one host.
MARKET = replace(HARD_MARKETS["zero_price"](9), rows=HARD_MARKETS["zero_price"](9).rows[:1] * 2)
ONE_GENERATOR = replace(MARKET, rows=HARD_MARKETS["zero_price"](9).rows[1:] * 2)


Step = tuple[int, str]


def steps_from_equation_to_acting(market, coordinators: int, role: str | None = None) -> list[Step]:
    """Every step that any node takes from the first equation to the next gate, by its place in the run."""
    cluster, taken = cluster_for(market, hosts=3, coordinators=coordinators), []
    cluster.on_moment = lambda peer, name: taken.append((peer.role, name))
    cluster.run()
    roles, names = zip(*taken, strict=True)
    first = names.index("sending Seals")
    steps = list(enumerate(names))[first : names.index("sending AskStanding", first)]
    return [step for step in steps if role in (None, roles[step[0]])]


def steps_before_the_auditor_logs_the_record(market, coordinators: int) -> list[Step]:
    steps = steps_from_equation_to_acting(market, coordinators, "auditor")
    return steps[: [name for _, name in steps].index("sending Countersignature") - 1]


@pytest.mark.slow
@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("blow", ["kill", "power_loss", "blackout", "pause"])
@pytest.mark.parametrize("market", [MARKET, ONE_GENERATOR], ids=["solar", "one generator"])
def test_a_crash_at_every_step_between_the_equation_and_the_devices_acting(market, blow, coordinators):
    steps = steps_from_equation_to_acting(market, coordinators)
    assert {"before appending", "after appending", "sending Commit", "after acting"} <= {n for _, n in steps}
    in_the_next_two = steps_before_the_auditor_logs_the_record(market, coordinators) * (blow == "power_loss")
    check_a_crash_at([step for step in steps if step not in in_the_next_two], market, blow, coordinators)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its disk may as well have been put back")
@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("market", [MARKET, ONE_GENERATOR], ids=["solar", "one generator"])
def test_a_lone_auditors_power_loss_before_it_has_logged_the_record(market, coordinators):
    steps = steps_before_the_auditor_logs_the_record(market, coordinators)
    check_a_crash_at(steps, market, "power_loss", coordinators)


@pytest.mark.slow
@pytest.mark.parametrize("coordinators", [1, 3])
@pytest.mark.parametrize("market", [MARKET, ONE_GENERATOR], ids=["solar", "one generator"])
def test_such_a_power_loss_costs_nothing_but_that_interval(market, coordinators):
    for place, name in steps_before_the_auditor_logs_the_record(market, coordinators):
        cluster = cluster_for(market, hosts=3, coordinators=coordinators)
        cluster.on_moment = strike_at(place, "power_loss", cluster)
        cluster.run()
        cluster.notes.append({"interval": 0, "kind": "log_lost"})
        assert audit(cluster) == [], name
        assert [record.reason for record in cluster.ledger.records] == ["auditor_refused", None], name


def check_a_crash_at(steps: list[Step], market, blow: str, coordinators: int) -> None:
    for place, name in steps:
        cluster = cluster_for(market, hosts=3, coordinators=coordinators)
        cluster.on_moment = strike_at(place, blow, cluster)
        cluster.run()
        assert audit(cluster) == [], name
        assert [record.interval for record in cluster.ledger.records] == [0, 1]
        after = cluster.ledger.records[1]
        still_paused = blow == "pause" and market is ONE_GENERATOR and 0 in after.left_out
        assert after.reason == ("shortage" if still_paused else None), name


def strike_at(place, blow, cluster):
    steps = iter(range(10**9))

    def moment(peer, _name):
        if next(steps) != place:
            return
        victims = cluster.nodes if blow == "blackout" else [peer]
        for victim in victims:
            if blow == "pause":
                cluster.network.processes[victim].pause(5.0)
            else:
                cluster.kill(victim, down_s=1.0, power_loss=blow != "kill")
            if victim.role == "host":
                agents = cluster.setup.fleet.agents_of(victim.number).tolist()
                cluster.notes.append(
                    {"interval": 0, "until": int(blow == "pause"), "kind": blow, "agents": agents}
                )

    return moment


@pytest.mark.parametrize(
    ("asking", "tries"), [("AskSealsShown", []), ("AskCountersignature", ["before appending"])]
)
def test_a_leader_that_wakes_up_deposed_appends_nothing(asking, tries):
    cluster, paused, appended_at = cluster_for(MARKET, hosts=3, coordinators=3), [], []

    def pause_once(peer, name):
        if name == f"sending {asking}" and not paused:
            paused.append(peer)
            cluster.network.processes[peer].pause(8.0)
        if name.endswith("appending") and peer in paused:
            appended_at.append(name)

    cluster.on_moment = pause_once
    cluster.run()
    cluster.network.run_until(lambda: False, 20.0)
    assert appended_at == tries
    assert audit(cluster) == []


def test_a_leader_that_is_deposed_as_it_appends_sends_nothing_and_its_record_stands():
    cluster, rival, acts_meanwhile = cluster_for(MARKET, hosts=3, coordinators=3), object(), []

    def depose_once(_peer, name):
        if name == "before appending":
            cluster.ledger.lease = rival, cluster.network.now + 1.0
            cluster.network.after(0.9, lambda: acts_meanwhile.append(list(cluster.acts)))
            cluster.on_moment = lambda *_: None

    cluster.on_moment = depose_once
    cluster.run(limit_s=60.0)
    assert len(acts_meanwhile) == 1 and not any(act.setpoints.hash for act in acts_meanwhile[0])
    assert cluster.ledger.records[0].status == "fresh"
    assert audit(cluster) == []
