"""The four rules, each tried as a cheating operator would try it."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.seals import FleetSeals
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.record import pack_agents, pack_flags, parse_record
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
from tests.protocol.auditor.support import GRID, LADDER, Replica, fleet_of, record_of, refused, without

SMALL = fleet_of(200)
LARGE = fleet_of(10_000)
"""It may spend two benches of twenty."""


def opened_once(fleet, participants=None):
    auditor = Replica(fleet)
    announce = auditor.announce()
    assert not refused(auditor.open(announce, fleet.active if participants is None else participants))
    return auditor, announce


def off_the_bench(auditor, participants) -> int:
    return int(np.flatnonzero(participants & auditor.fleet.homes & ~auditor.bench())[0])


# Rule 1.


def test_an_opening_is_the_sum_of_the_participants_seals():
    auditor, participants = Replica(SMALL), without(SMALL.active, 7, 8)
    announce = auditor.announce()
    seals = FleetSeals(SMALL, FixedAuditorKeys().seal_key, announce.digest, participants)
    assert auditor.open(announce, participants, 3) == m.Opening(1, seals.total(3), seals.total(len(LADDER)))


@pytest.mark.parametrize("column", [0, 1])
@pytest.mark.parametrize("agent", [0, 7], ids=["generator", "home"])
def test_a_pass_has_one_set(column, agent):
    auditor, announce = opened_once(SMALL)
    assert refused(auditor.open(announce, without(SMALL.active, agent), column)) == "second_set"


@pytest.mark.parametrize("change", [{"probes": LADDER[:5]}, {"pass_id": 5}, {"fanout": 3}])
def test_a_pass_has_one_announcement(change):
    auditor, announce = opened_once(SMALL)
    assert refused(auditor.open(replace(announce, **change), SMALL.active)) == "second_ladder"


@pytest.mark.parametrize(("min_share", "fewest"), [(0.5, 100), (0.0, 10)])
def test_a_set_needs_enough_homes_and_generators_do_not_count(min_share, fewest):
    fleet = fleet_of(200, min_share=min_share)
    auditor, homes_so_far = Replica(fleet), np.cumsum(fleet.homes)
    assert refused(auditor.open(auditor.announce(), homes_so_far < fewest)) == "too_few_homes"
    assert not refused(auditor.open(auditor.announce(), homes_so_far <= fewest))


def test_a_set_can_not_be_padded_with_agents_that_have_left():
    auditor = Replica(fleet_of(200, gone=[9]))
    assert refused(auditor.open(auditor.announce(), SMALL.active)) == "not_enrolled"


# Rule 2.


@pytest.mark.parametrize("a_pass", [24, 5, 1])
def test_an_interval_has_24_openings_however_many_passes_share_them(a_pass):
    auditor = Replica(SMALL)
    replies = [auditor.open(auditor.announce(1 + n // a_pass), SMALL.active, n) for n in range(25)]
    assert list(map(refused, replies)) == [None] * 24 + ["too_many_openings"]
    assert auditor.open(auditor.announce(1), SMALL.active, 0) == replies[0]
    auditor.clock.time += 300
    assert not refused(auditor.open(auditor.announce(interval=1), SMALL.active))


@pytest.mark.parametrize("price", [np.nextafter(LADDER[0], 0).item(), 0.0, 3000.0, GRID[-1] * 2])
def test_a_price_off_the_grid_is_not_opened_and_fixes_no_set(price):
    auditor = Replica(SMALL)
    assert refused(auditor.open(auditor.announce(probes=[price]), SMALL.active)) == "off_the_grid"
    assert auditor.standing().pass_number == 0


def test_the_canary_is_not_counted_fixes_no_set_and_is_no_probes_column():
    auditor = Replica(SMALL)
    announce = auditor.announce()
    alone = pack_agents(np.array([7], np.int32))
    reply = auditor.ask(m.AskCanarySeals(1, 0, announce, alone, one_by_one=True))
    seals = FleetSeals(SMALL, FixedAuditorKeys().seal_key, announce.digest, SMALL.active)
    hiding = {seals.one_by_one(column)[7] for column in range(len(LADDER))}
    assert m.view(reply.each, np.int64)[7] == reply.total == seals.one_by_one(len(LADDER))[7]
    assert (auditor.standing().openings, auditor.standing().pass_number) == (0, 0)
    for length in range(1, len(LADDER) + 1):  # a shorter ladder has its canary where this has a probe
        shorter = replace(announce, probes=LADDER[:length])
        assert auditor.ask(m.AskCanarySeals(1, 0, shorter, alone)).total not in hiding


# Rule 3.


@pytest.mark.parametrize(
    ("homes", "size", "benches"),
    [(200, 20, 0), (4_999, 20, 0), (5_000, 20, 1), (10_000, 20, 2), (50_000, 100, 2), (400_000, 200, 8)],
)
def test_benches_are_a_fifth_of_a_percent_and_total_at_most_twice_that(homes, size, benches):
    assert (rules.bench_size(homes), rules.benches_allowed(homes, size)) == (size, benches)


def test_a_small_fleet_gets_one_set_of_homes():
    auditor, _ = opened_once(SMALL)
    assert not auditor.bench().any()
    smaller = without(SMALL.active, *range(10, 60))
    assert refused(auditor.open(auditor.announce(2), smaller)) == "bench_not_left_out"
    assert not refused(auditor.open(auditor.announce(2), SMALL.active))


def test_generators_may_come_and_go():
    auditor, _ = opened_once(SMALL, without(SMALL.active, 0))
    assert not refused(auditor.open(auditor.announce(2), without(SMALL.active, 1)))
    assert auditor.standing().benches_used == 0


def test_a_smaller_set_lacks_the_whole_bench():
    auditor, _ = opened_once(LARGE)
    bench, victim = auditor.bench(), off_the_bench(auditor, LARGE.active)
    assert bench.sum() == (bench & LARGE.homes).sum() == 20
    all_but_one = without(bench, np.flatnonzero(bench)[0])
    for participants in (LARGE.active, ~all_but_one):
        assert (
            refused(auditor.open(auditor.announce(2), without(participants, victim))) == "bench_not_left_out"
        )
    assert not refused(auditor.open(auditor.announce(2), without(~bench, victim)))


def test_a_later_set_gains_no_home_even_if_it_lacks_the_bench():
    """The second draft lost to this: the victim is out of the first set, and in the second."""
    auditor, _ = opened_once(LARGE, without(LARGE.active, 7))
    assert refused(auditor.open(auditor.announce(2), ~auditor.bench())) == "set_grew"


def test_a_bench_never_comes_back():
    """The first draft lost to three totals, since it forgot the last bench."""
    auditor, _ = opened_once(LARGE)
    first = auditor.bench()
    auditor.open(auditor.announce(2), ~first)
    assert not (auditor.bench() & first).any()
    assert refused(auditor.open(auditor.announce(3), ~auditor.bench())) == "set_grew"


def test_the_bench_can_not_be_drawn_again():
    auditor, _ = opened_once(LARGE)
    bench = auditor.bench()
    auditor.open(auditor.announce(2), without(LARGE.active, 0))
    restarted = Replica(LARGE, twin=auditor)
    restarted.open(restarted.announce(3), LARGE.active)
    assert (restarted.bench() == bench).all()
    assert restarted.standing().benches_used == 0


def test_each_interval_draws_its_own_bench():
    auditor, _ = opened_once(LARGE)
    bench = auditor.bench()
    auditor.clock.time += 300
    auditor.open(auditor.announce(interval=1), LARGE.active)
    assert (auditor.bench(1) != bench).any()


def test_benches_run_out():
    auditor, _ = opened_once(LARGE)
    participants = LARGE.active
    for number in (2, 3):
        participants = participants & ~auditor.bench()
        assert not refused(auditor.open(auditor.announce(number), participants))
    assert auditor.standing().benches_used == 2
    smaller = without(participants, *range(100))
    assert refused(auditor.open(auditor.announce(4), smaller)) == "bench_not_left_out"


def test_there_is_no_bench_if_too_few_homes_would_remain():
    auditor, _ = opened_once(LARGE, np.cumsum(LARGE.homes) <= 5_019)
    assert not auditor.bench().any()


def test_an_earlier_pass_gets_nothing_new():
    auditor, first = opened_once(LARGE)
    auditor.open(auditor.announce(3), ~auditor.bench())
    assert refused(auditor.open(first, LARGE.active, 1)) == "earlier_pass"
    assert refused(auditor.open(auditor.announce(2), LARGE.active)) == "earlier_pass"
    assert not refused(auditor.open(first, LARGE.active, 0))


# Rule 4.


def ready_to_countersign():
    """After two passes, of which the second has a smaller set."""
    auditor, first = opened_once(LARGE)
    auditor.open(first, LARGE.active, 1)
    participants = without(~auditor.bench(), off_the_bench(auditor, LARGE.active))
    second = auditor.announce(2)
    auditor.open(second, participants, 1)
    auditor.open(second, participants, 2)
    return auditor, second, participants, record_of(LARGE, second, participants, (1, 2))


def test_one_record_is_countersigned_and_whoever_asks_later_gets_that_one():
    auditor, _, _, record = ready_to_countersign()
    body = auditor.countersign(record).record
    signature = FixedAuditorKeys().countersign(record.countersigned_part).hex()
    assert parse_record(body) == replace(record, countersignature=signature)
    assert auditor.countersign(replace(record, homes_kw=5.0)).record == body
    assert Replica(LARGE, twin=auditor).standing().record == body


def test_nothing_new_is_opened_after_the_record():
    auditor, announce, participants, record = ready_to_countersign()
    auditor.countersign(record)
    assert refused(auditor.open(announce, participants, 3)) == "countersigned"
    assert refused(auditor.open(auditor.announce(3), participants)) == "countersigned"
    assert not refused(auditor.open(announce, participants, 2))


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"status": "stale"}, "not_the_last_pass"),
        ({"pass_id": 101}, "not_the_last_pass"),
        ({"packed_left_out": b""}, "not_the_last_set"),
        ({"homes": 10_000}, "not_the_last_set"),
        ({"price_lo": LADDER[0]}, "prices_not_opened"),
        ({"price_hi": None}, "prices_not_opened"),
        ({"price_hi": float("nan")}, "prices_not_opened"),
        ({"version": 2}, "malformed"),
    ],
)
def test_the_record_names_the_last_set_and_prices_opened_on_it(change, reason):
    auditor, _, _, record = ready_to_countersign()
    assert refused(auditor.countersign(replace(record, **change))) == reason
    assert not refused(auditor.countersign(record))


def test_the_record_can_not_blame_another_home_for_the_one_left_out():
    auditor, _ = opened_once(SMALL, without(SMALL.active, 7))
    record = record_of(SMALL, auditor.announce(), without(SMALL.active, 7), (0, 0))
    swapped = replace(record, packed_left_out=pack_flags(~without(SMALL.active, 8)))
    assert refused(auditor.countersign(swapped)) == "not_the_last_set"
    assert not refused(auditor.countersign(record))


def test_no_record_is_countersigned_before_an_opening():
    auditor = Replica(SMALL)
    assert (
        refused(auditor.countersign(record_of(SMALL, auditor.announce(), SMALL.active)))
        == "not_the_last_pass"
    )


# Found from outside.


def test_a_ladder_that_repeats_a_price_gets_no_opening_for_free():
    auditor = Replica(SMALL)
    assert refused(auditor.open(auditor.announce(probes=[LADDER[0]] * 2), SMALL.active)) == "malformed"


def test_no_home_is_benched_again_until_a_tenth_of_the_homes_have_been():
    auditor, times_benched = Replica(LARGE, Timetable(None)), np.zeros(LARGE.agents, np.int64)
    for interval in range(50):
        auditor.open(auditor.announce(1, interval=interval), LARGE.active)
        bench = auditor.bench(interval)
        assert not refused(auditor.open(auditor.announce(2, interval=interval), LARGE.active & ~bench))
        times_benched += bench
    assert (times_benched.sum(), times_benched.max()) == (1000, 1)


@pytest.mark.parametrize("price", [float("nan"), None, 5000.0])
def test_a_record_whose_price_is_not_between_its_two_is_not_countersigned(price):
    auditor, announce = opened_once(SMALL)
    auditor.open(announce, SMALL.active, 1)
    record = record_of(SMALL, announce, SMALL.active)
    assert refused(auditor.countersign(replace(record, price=price))) == "prices_not_opened"
    assert not refused(auditor.countersign(record))
