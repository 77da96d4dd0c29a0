"""Where the system breaks, in virtual time. See journal/design/limits-of-the-system.md."""

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from tests.protocol.street import ALL_IN, GENERATORS, LEADER, Street
from tests.protocol.support import play_until

pytestmark = pytest.mark.slow

LIKE_THE_DEAD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="TCP's seventh retry comes after the longest wait"
)
ONE_AT_A_TIME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each missed record is broadcast by itself"
)


@pytest.mark.parametrize("losses", [6, pytest.param(7, marks=LIKE_THE_DEAD)])
def test_homes_take_part_though_a_packet_of_each_is_lost_many_times_running(losses):
    street, first_retry_s = Street(), 0.2
    through_at_s = 3.0 + first_retry_s * (2**losses - 1)
    street.delay(
        {GENERATORS + 5, GENERATORS + 20},
        lambda _: max(0.0, through_at_s - street.cluster.network.now) * bool(street.begun),
    )
    assert street.outcomes == [ALL_IN] and street.struck


@ONE_AT_A_TIME
def test_a_home_gets_the_records_of_a_long_outage_in_batches():
    missed, sent = 20, []
    street = Street(homes=4, intervals=missed + 2)
    street.alter_by_receiver(LEADER, m.Commit, lambda to, commit: sent.append((to.number, commit)) or commit)
    play_until(street.cluster, 30.0)
    sent.clear()
    street.cluster.kill(LEADER, down_s=60.0 * missed + 35)
    assert [status for status, _ in street.outcomes] == ["fresh", *["deadline"] * missed, "fresh"]
    assert sum(to == GENERATORS and bool(commit.records) for to, commit in sent) <= 5


TOO_LATE_TO_READ = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a home that is too late to read its bids refuses"
)


@pytest.mark.parametrize("starved_s", [8.0, pytest.param(12.0, marks=TOO_LATE_TO_READ)])
def test_homes_that_are_starved_across_the_gate_take_part(starved_s):
    """The period is 40 s, so a home has 10 s to read its bids. The fleet is still answering then."""
    street = Street(deadline_s=39.0)
    play_until(street.cluster, 2.9)
    for host, seconds in (10, starved_s - 3), (11, starved_s), (12, starved_s):
        street.cluster.network.processes[Peer("host", host)].pause(seconds)
    assert street.outcomes == [ALL_IN]
