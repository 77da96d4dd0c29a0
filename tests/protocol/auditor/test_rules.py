"""The five rules, each tried as a cheating operator would try it."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.graph import to_bitmap
from hushgrid.market.outlook import HOUR, outlook_from
from hushgrid.proof import UNITS_PER_KW, commit
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.proofs import CellProofs
from hushgrid.protocol.opened import shown
from hushgrid.protocol.record import parse_record
from hushgrid_testbed.simulator.stores import FixedAuditorKeys
from tests.protocol.auditor.support import (
    GRID,
    LADDER,
    Replica,
    fleet_of,
    opening,
    record_of,
    refused,
    seals_of,
    without,
)
from tests.records import with_lists

FLEET = fleet_of(200)
EVERYONE = FLEET.active
LESS_VICTIM = without(EVERYONE, 7)

either_way = pytest.mark.parametrize("exact", [True, False], ids=["exact", "blurred"])


def opened_once(participants=EVERYONE, exact=True):
    auditor = Replica(FLEET)
    announce = auditor.announce()
    assert not refused(auditor.open(announce, participants, 0, exact))
    return auditor, announce


def total_in(reply):
    return int.from_bytes(reply.total, "little", signed=True)


def seals_in(reply, announce, participants, columns):
    """Checks the reply's proof against the true seals, and returns what it shows."""
    rows = CellProofs(announce, FLEET, FixedAuditorKeys().secrets()).seals_of(to_bitmap(participants))
    return shown(announce, [*map(commit, rows)], columns, reply.opening)


# Rule 1.


@either_way
@pytest.mark.parametrize("first_exact", [True, False])
@pytest.mark.parametrize("column", [0, 1])
@pytest.mark.parametrize("agent", [0, 7], ids=["generator", "home"])
def test_a_pass_has_one_set(agent, column, first_exact, exact):
    auditor, announce = opened_once(exact=first_exact)
    assert refused(auditor.open(announce, without(EVERYONE, agent), column, exact)) == "second_set"


@either_way
@pytest.mark.parametrize("change", [{"probes": LADDER[:5]}, {"pass_id": 5}, {"consensus": "gossip"}])
def test_a_pass_has_one_announcement(change, exact):
    auditor, announce = opened_once(exact=exact)
    assert refused(auditor.open(replace(announce, **change), EVERYONE, 0, exact)) == "second_ladder"


@either_way
@pytest.mark.parametrize(("min_share", "fewest"), [(0.75, 150), (0.5, 100), (0.0, 10)])
def test_a_set_needs_enough_homes_and_generators_do_not_count(min_share, fewest, exact):
    fleet = fleet_of(200, min_share=min_share)
    auditor, homes_so_far = Replica(fleet), np.cumsum(fleet.homes)
    assert refused(auditor.open(auditor.announce(), homes_so_far < fewest, 0, exact)) == "too_few_homes"
    assert not refused(auditor.open(auditor.announce(), homes_so_far <= fewest, 0, exact))
    assert refused(auditor.open(auditor.announce(2), homes_so_far < fewest, 0, False)) == "too_few_homes"


@either_way
def test_a_set_can_not_be_padded_with_agents_that_have_left(exact):
    auditor = Replica(fleet_of(200, gone=[9]))
    assert refused(auditor.open(auditor.announce(), EVERYONE, 0, exact)) == "not_enrolled"


@either_way
@pytest.mark.parametrize("price", [np.nextafter(LADDER[0], 0).item(), 0.0, 2999.999999, GRID[-1] * 2])
def test_a_price_off_the_grid_is_not_opened_and_fixes_no_set(price, exact):
    auditor = Replica(FLEET)
    assert refused(auditor.open(auditor.announce(probes=[price]), EVERYONE, 0, exact)) == "off_the_grid"
    assert not auditor.log.newest().log.sets


@either_way
def test_a_ladder_that_repeats_a_price_gets_no_opening_for_free(exact):
    auditor = Replica(FLEET)
    assert (
        refused(auditor.ask(opening(auditor.announce(probes=[LADDER[0]] * 2), EVERYONE, 0, exact)))
        == "malformed"
    )


def test_sets_of_homes_only_shrink_but_generators_may_come_and_go():
    auditor, _ = opened_once(LESS_VICTIM, exact=False)
    assert not refused(auditor.open(auditor.announce(2), without(EVERYONE, 0, 7, 8), exact=False))
    assert refused(auditor.open(auditor.announce(3), LESS_VICTIM)) == "set_grew"
    assert not refused(auditor.open(auditor.announce(3), without(EVERYONE, 7, 8)))


# Rule 2.


def test_an_exact_opening_is_the_sum_of_the_participants_seals():
    auditor, announce = opened_once(LESS_VICTIM)
    seals = seals_of(FLEET, announce, LESS_VICTIM)
    assert total_in(auditor.open(announce, LESS_VICTIM, 3)) == seals.cell(3)


@pytest.mark.parametrize("blurred_first", [False, True])
@pytest.mark.parametrize("number", [1, 3], ids=["earlier", "later"])
@pytest.mark.parametrize("participants", [EVERYONE, LESS_VICTIM], ids=["same set", "another"])
def test_one_pass_is_opened_exactly(participants, number, blurred_first):
    auditor = Replica(FLEET)
    exact, other = auditor.announce(2), auditor.announce(number)
    exact_set = participants if blurred_first else EVERYONE
    if blurred_first:
        assert not refused(auditor.open(other, participants, exact=False))
    assert not refused(auditor.open(exact, exact_set))
    assert refused(auditor.open(other, participants)) == "second_exact_pass"
    assert refused(auditor.open(other, participants, 1, exact=False)) == "second_exact_pass"
    assert not refused(auditor.open(exact, exact_set, 1))


def test_it_is_opened_at_16_prices_and_a_repeat_is_free():
    auditor = Replica(FLEET)
    announce = auditor.announce()
    replies = [auditor.open(announce, EVERYONE, column) for column in range(17)]
    assert list(map(refused, replies)) == [None] * 16 + ["too_many_openings"]
    assert auditor.open(announce, EVERYONE, 0) == replies[0]
    assert not refused(auditor.open(announce, EVERYONE, 16, exact=False))
    assert refused(auditor.open(announce, EVERYONE, 16)) == "too_many_openings"
    auditor.clock.time += 300
    assert not refused(auditor.open(auditor.announce(interval=1), LESS_VICTIM))


def opened_at_three_prices(participants=EVERYONE):
    auditor, announce = opened_once(participants)
    auditor.open(announce, participants, 1)
    auditor.open(announce, participants, 2)
    return auditor, announce


@pytest.mark.parametrize(("absent", "generators"), [(7, [0, 1]), (0, [1])])
def test_the_generators_of_the_exact_set_are_opened_one_by_one_and_no_home_is(absent, generators):
    participants = without(EVERYONE, absent)
    auditor, announce = opened_at_three_prices(participants)
    seals = seals_of(FLEET, announce, participants & FLEET.homes)
    each = seals_in(auditor.open_generators(announce, participants, (1, 2)), announce, participants, (1, 2))
    alone = [seals_of(FLEET, announce, np.arange(FLEET.agents) == agent) for agent in generators]
    assert [mass[:2] for mass in each] == [(row.cell(1), row.cell(2)) for row in (seals, *alone)]


def test_generators_are_opened_at_one_pair_of_prices_which_may_be_repeated():
    auditor, announce = opened_at_three_prices()
    first = auditor.open_generators(announce, EVERYONE, (0, 1))
    assert refused(auditor.open_generators(announce, EVERYONE, (1, 2))) == "too_many_openings"
    again = Replica(FLEET, twin=auditor).open_generators(announce, EVERYONE, (0, 1))
    assert seals_in(again, announce, EVERYONE, (0, 1)) == seals_in(first, announce, EVERYONE, (0, 1))


@pytest.mark.parametrize("columns", [(0, 3), (3, 0), (0, 4)])
def test_generators_are_opened_only_at_prices_that_were_opened_exactly(columns):
    auditor, announce = opened_at_three_prices()
    auditor.open(announce, EVERYONE, 3, exact=False)
    assert refused(auditor.open_generators(announce, EVERYONE, columns)) == "prices_not_opened"


def test_generators_are_opened_only_in_the_exact_pass():
    auditor, blurred = opened_once(exact=False)
    assert refused(auditor.open_generators(blurred, EVERYONE, (0, 0))) == "not_the_exact_pass"
    exact = auditor.announce(2)
    auditor.open(exact, LESS_VICTIM)
    assert not refused(auditor.open_generators(exact, LESS_VICTIM, (0, 0)))
    assert refused(auditor.open_generators(blurred, LESS_VICTIM, (0, 0))) == "second_ladder"
    assert refused(auditor.open_generators(exact, EVERYONE, (0, 0))) == "second_set"


# Rule 3.


@pytest.mark.parametrize("a_pass", [16, 5, 1])
def test_an_interval_has_13_blurred_openings_however_many_passes_share_them(a_pass):
    auditor = Replica(FLEET)
    replies = [auditor.open(auditor.announce(1 + n // a_pass), EVERYONE, n, exact=False) for n in range(17)]
    assert list(map(refused, replies)) == [None] * 13 + ["too_many_openings"] * 4
    assert auditor.open(auditor.announce(1), EVERYONE, 0, exact=False) == replies[0]
    assert not refused(auditor.open(auditor.announce(20), LESS_VICTIM))
    auditor.clock.time += 300
    assert not refused(auditor.open(auditor.announce(interval=1), EVERYONE, exact=False))


# Rule 4.

SECRET = FixedAuditorKeys().secrets().blur_key
ANNOUNCE = Replica(FLEET).announce()


def test_a_blurred_opening_carries_the_blur_and_every_replica_gives_the_same():
    auditor, announce = opened_once(exact=False)
    reply, seals = auditor.open(announce, EVERYONE, 3, exact=False), seals_of(FLEET, announce, EVERYONE)
    assert total_in(reply) - seals.cell(3) == rules.blur(SECRET, FLEET, announce, EVERYONE, 3) != 0
    assert Replica(FLEET, twin=auditor).open(announce, EVERYONE, 3, exact=False) == reply


def test_a_blur_follows_from_the_secret_the_pass_the_set_and_the_column():
    """If two totals shared one, their difference would be exact."""
    blurs = [
        rules.blur(SECRET, FLEET, ANNOUNCE, EVERYONE, 0),
        rules.blur(b"another secret", FLEET, ANNOUNCE, EVERYONE, 0),
        rules.blur(SECRET, FLEET, replace(ANNOUNCE, pass_id=1), EVERYONE, 0),
        rules.blur(SECRET, FLEET, ANNOUNCE, LESS_VICTIM, 0),
        rules.blur(SECRET, FLEET, ANNOUNCE, without(EVERYONE, 8), 0),
        rules.blur(SECRET, FLEET, ANNOUNCE, EVERYONE, 1),
    ]
    assert len(set(blurs)) == len(blurs)


@pytest.mark.parametrize(("homes", "most_kw"), [(200, 400), (10_000, 1200)])
def test_a_blur_is_the_mean_of_three_draws_to_the_last_unit_whoever_is_absent(homes, most_kw):
    fleet = fleet_of(homes)
    half = np.arange(fleet.agents) <= homes // 2
    blurs = np.array([rules.blur(SECRET, fleet, ANNOUNCE, half, column) for column in range(4000)])
    shares = blurs / (most_kw * UNITS_PER_KW)
    assert np.abs(shares).max() <= 1
    assert shares.mean() == pytest.approx(0, abs=0.03)
    assert shares.std() == pytest.approx(1 / 3, rel=0.05)
    assert len(set((blurs % 16).tolist())) == 16


# Rule 5.


def ready_to_countersign():
    """After two passes, of which the second has a smaller set and is the exact one."""
    auditor, _ = opened_once(exact=False)
    second = auditor.announce(2)
    auditor.open(second, LESS_VICTIM, 0, exact=False)
    auditor.open(second, LESS_VICTIM, 1)
    auditor.open(second, LESS_VICTIM, 2)
    return auditor, second, record_of(FLEET, second, LESS_VICTIM, (1, 2))


def test_one_record_is_countersigned_and_whoever_asks_later_gets_that_one():
    auditor, _, record = ready_to_countersign()
    request = auditor.request_for(record)
    body, record = auditor.ask(request).record, parse_record(request.record)
    sign, outlook = FixedAuditorKeys().countersign, outlook_from([], HOUR)
    record = replace(record, ratio_terms=parse_record(body).ratio_terms)
    record = replace(record, outlooks=[outlook._replace(signature=sign(outlook.signed_part).hex())])
    assert parse_record(body) == replace(record, countersignature=sign(record.countersigned_part).hex())
    assert auditor.countersign(replace(record, homes_kw=5.0)).record == body
    assert Replica(FLEET, twin=auditor).countersign(record).record == body


def test_nothing_new_is_opened_after_the_record():
    auditor, announce, record = ready_to_countersign()
    later = auditor.announce(3)
    auditor.countersign(record)
    assert refused(auditor.open(announce, LESS_VICTIM, 3)) == "countersigned"
    assert refused(auditor.open(later, EVERYONE, exact=False)) == "countersigned"
    assert refused(auditor.open_generators(announce, LESS_VICTIM, (1, 2))) == "countersigned"
    assert not refused(auditor.open(announce, LESS_VICTIM, 2))


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"status": "stale"}, "new_schedule"),
        ({"pass_id": 101}, "not_the_exact_pass"),
        ({"homes_enrolled": 201}, "not_the_exact_set"),
        ({"homes": 200}, "not_the_exact_set"),
        ({"price_lo": LADDER[0]}, "prices_not_opened"),
        ({"price_hi": LADDER[3]}, "prices_not_opened"),
        ({"price_hi": None}, "prices_not_opened"),
        ({"price_hi": float("nan")}, "prices_not_opened"),
        ({"price": None}, "prices_not_opened"),
        ({"price": float("nan")}, "prices_not_opened"),
        ({"price": LADDER[0]}, "prices_not_opened"),
        ({"price": LADDER[3]}, "prices_not_opened"),
        ({"version": 2, "lists_root": None, "packed_leaves": b""}, "malformed"),
        ({"lists_root": None, "packed_leaves": b""}, "malformed"),
    ],
)
def test_the_record_names_the_exact_set_and_lies_between_prices_opened_exactly(change, reason):
    auditor, _, record = ready_to_countersign()
    assert refused(auditor.countersign(replace(record, **change))) == reason
    assert not refused(auditor.countersign(record))


@pytest.mark.parametrize(
    "lists",
    [
        pytest.param(lambda out, enrolled: ([], enrolled), id="nobody left out"),
        pytest.param(lambda out, enrolled: ([8], enrolled), id="another left out"),
        pytest.param(lambda out, enrolled: ([], enrolled - out), id="the absent not enrolled"),
        pytest.param(lambda out, enrolled: (out, enrolled - {8}), id="a participant not enrolled"),
        pytest.param(lambda out, enrolled: (out, enrolled | {5000}), id="a stranger enrolled"),
    ],
)
def test_the_records_lists_are_those_of_the_exact_set_and_its_directory(lists):
    auditor, _, record = ready_to_countersign()
    left_out, enrolled = lists({*record.left_out}, {*record.left_out, *record.scheduled})
    other = with_lists(record, [*left_out], enrolled=[*enrolled])
    assert refused(auditor.countersign(other)) == "not_the_exact_set"
    assert not refused(auditor.countersign(with_lists(record, record.left_out, not_acted=None)))


def test_no_record_is_countersigned_before_an_exact_opening():
    auditor, announce = opened_once(exact=False)
    assert refused(auditor.countersign(record_of(FLEET, announce, EVERYONE, (0, 0)))) == "not_the_exact_pass"


# What docs/promise-list.md promises.


def test_an_interval_is_opened_at_24_prices_at_most():
    auditor = Replica(FLEET)
    announce = auditor.announce()
    replies = [auditor.open(announce, EVERYONE, column, exact=column >= 16) for column in range(25)]
    assert "too_many_openings" in map(refused, replies)


def test_no_home_joins_the_sets_of_an_interval_once_one_is_opened():
    auditor, _ = opened_once(LESS_VICTIM, exact=False)
    assert refused(auditor.open(auditor.announce(2), EVERYONE))
