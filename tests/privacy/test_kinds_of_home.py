"""Only homes of a kind hide each other, so the real auditor opens no set that lacks too many of one kind."""

import dataclasses

import numpy as np
import pytest

from hushgrid.fleet.fleet import LoweredShare
from hushgrid.market.terms import HomeTerms
from hushgrid.market.traits import Traits
from hushgrid.protocol.auditor import census
from hushgrid.protocol.auditor.warnings import Lookout
from hushgrid_testbed.faults import injection
from hushgrid_testbed.scenario.plain_sums import plain_fleet
from tests.privacy.census_support import (
    A_FIFTH,
    AGENT,
    CHARGER,
    EVERYONE,
    FLEET,
    HOUSE,
    MIN_HOMES,
    REFUSED,
    RULES,
    THE_VICTIM_ALONE,
    VICTIM,
    WITH_A_BATTERY,
    Market,
    after_a_full_set,
)
from tests.privacy.support import HomeRead, still_open
from tests.protocol.auditor.support import fleet_of
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady


@pytest.fixture(autouse=True)
def a_small_fleet_is_promised_privacy(monkeypatch):
    monkeypatch.setattr(census, "PRIVATE_HOMES", MIN_HOMES)


def test_homes_whose_only_device_is_a_charger_take_part_but_do_not_count_towards_min_homes():
    assert Market(np.where(A_FIFTH, CHARGER, HOUSE)).refusal(EVERYONE) is None
    assert Market(np.where(AGENT % 2, CHARGER, HOUSE)).refusal(EVERYONE) == REFUSED


@pytest.mark.parametrize(("traits", "reason"), [(HOUSE, None), (CHARGER, "auditor_refused")])
def test_a_homes_kind_reaches_the_auditor_from_its_host(monkeypatch, traits, reason):
    monkeypatch.setattr(census, "PRIVATE_HOMES", 16)
    monkeypatch.setattr(injection, "traits_of_host", lambda _: traits)
    market = steady(20, 2)
    cluster = cluster_for(market, host=np.arange(len(market.roles)), fleet={"min_homes": 16})
    cluster.run()
    assert [record.reason for record in cluster.ledger.records] == [reason] * 2


def test_nor_do_they_stand_in_for_the_share_of_the_homes_with_a_meter(monkeypatch):
    monkeypatch.setattr(census, "PRIVATE_HOMES", 10)
    market = after_a_full_set(np.where(A_FIFTH, HOUSE, CHARGER), dataclasses.replace(FLEET, min_homes=10))
    assert market.refusal(THE_VICTIM_ALONE) == REFUSED


@pytest.mark.parametrize(
    ("few", "crowd"), [(WITH_A_BATTERY, HOUSE), (Traits.FOLLOWS_THE_OUTLOOK, Traits.NONE)]
)
def test_no_set_is_opened_without_the_other_homes_of_the_victims_kind(few, crowd):
    market = after_a_full_set(np.where(A_FIFTH, few, crowd))
    assert market.refusal(THE_VICTIM_ALONE) == REFUSED
    assert [each.code for each in Lookout().see(market.auditor.log.newest().log)] == ["small_set"]


def test_nor_without_the_others_whose_envelopes_leave_them_room():
    limits_kw = np.where(A_FIFTH, 11.0, 2.0)
    fleet = dataclasses.replace(FLEET, terms=(HomeTerms(1).with_envelopes(limits_kw, limits_kw),))
    assert Market(np.full(len(AGENT), HOUSE), fleet).refusal(THE_VICTIM_ALONE) == REFUSED


def test_the_operators_own_homes_cannot_take_their_place_by_claiming_that_kind():
    market = after_a_full_set(np.where(A_FIFTH, WITH_A_BATTERY, HOUSE))
    market.traits[np.flatnonzero(~A_FIFTH)[:180]] = WITH_A_BATTERY
    assert market.refusal(THE_VICTIM_ALONE) == REFUSED


LIARS = (AGENT >= 2) & (AGENT < 202)
COUNTED = dataclasses.replace(FLEET, homes_with=(("battery", 120),))


@pytest.mark.parametrize(("fleet", "reason"), [(FLEET, None), (COUNTED, REFUSED)], ids=["unsigned", "signed"])
def test_nor_can_enough_of_them_to_outnumber_its_owners_once_the_board_has_counted_those(fleet, reason):
    market = after_a_full_set(np.where(A_FIFTH | LIARS, WITH_A_BATTERY, HOUSE), fleet)
    assert market.refusal(~A_FIFTH | LIARS | (AGENT == 600)) == reason


def test_the_boards_count_turns_the_census_on_in_a_smaller_fleet():
    market = after_a_full_set(
        np.where(A_FIFTH, WITH_A_BATTERY, HOUSE), dataclasses.replace(COUNTED, min_homes=1)
    )
    assert market.refusal(THE_VICTIM_ALONE) == REFUSED


def accepted(present, says_battery, signed, share):
    """Returns under how many of 40 secrets the census of a large fleet accepts that set."""
    homes = len(present)
    fleet = dataclasses.replace(
        plain_fleet(homes, 0, homes), homes_with=(("battery", signed),) if signed else ()
    )
    said = np.where(says_battery, WITH_A_BATTERY, HOUSE).astype(np.int16)
    taken = (census.Census.after(b"", said, fleet, bytes([secret])) for secret in range(40))
    return sum(each.is_covered_by(present, ~fleet.active, 1, share) for each in taken)


LOT, OTHER_LOT, THIRD_LOT = np.random.default_rng(0).random((3, 50_000))


@pytest.mark.parametrize(("share", "at_most"), [(0.75, 0), (0.45, 4)])
@pytest.mark.parametrize("lying", [0.12, 0.3])
def test_members_who_claim_a_kind_do_not_stand_in_for_its_owners_in_a_large_fleet(share, at_most, lying):
    owns, lies = LOT < 0.2, lying > OTHER_LOT
    assert accepted(~owns | lies, owns | lies, 10_000, share) <= at_most
    assert lying < 0.3 or accepted(~owns | lies, owns | lies, None, share) > at_most


def test_members_who_deny_their_kind_do_not_make_it_too_rare_to_count():
    says = (LOT < 0.11) & (OTHER_LOT > 0.3)
    assert accepted(~says | (THIRD_LOT < 0.1), says, 5500, 0.75) == 0


@pytest.mark.parametrize(("share", "lost"), [(0.75, 0.24), (0.45, 0.5)])
@pytest.mark.parametrize("signed", [9500, 10_000, 20_000])
def test_an_outage_that_strikes_by_chance_is_accepted_beside_the_boards_count(share, lost, signed):
    assert accepted(lost < THIRD_LOT, LOT < 0.2, signed, share) == 40


def test_a_count_that_is_far_too_low_does_not_stop_a_market_with_its_usual_absences():
    assert accepted(THIRD_LOT > 0.02, LOT < 0.45, 1, 0.75) == 40


@pytest.mark.parametrize("relayed", [lambda salt: b"", lambda salt: salt[:16] + bytes(16)])
def test_nor_can_it_make_the_auditor_forget_them_by_altering_their_salts(relayed):
    market = after_a_full_set(np.where(A_FIFTH, WITH_A_BATTERY, HOUSE))
    assert market.refusal(EVERYONE, relayed) is None
    assert market.refusal(THE_VICTIM_ALONE) == REFUSED


def test_a_refusal_ends_the_interval_so_trying_sets_shows_nobodys_kind():
    market = after_a_full_set(np.where(A_FIFTH, WITH_A_BATTERY, HOUSE))
    assert [market.refusal(each) for each in (THE_VICTIM_ALONE, EVERYONE)] == [REFUSED] * 2
    assert market.next_interval().refusal(EVERYONE) is None


@pytest.mark.parametrize("homes", [600, 4000, 50_000])
def test_the_largest_outage_that_min_share_allows_is_never_refused_if_it_strikes_by_chance(homes):
    draw, agents = np.random.default_rng(0), np.arange(homes + 2, dtype=np.int32)
    fleet = dataclasses.replace(fleet_of(homes, min_share=0.75), hosts=len(agents), host=agents)
    owns = draw.random((len(agents), 8)) < [0.02, 0.05, 0.1, 0.2, 0.5, 0.9, 1, 0]
    taken = census.Census.after(b"", np.packbits(owns).astype(np.int16), fleet, b"secret")
    for interval in range(100):
        assert taken.is_covered_by(draw.permutation(agents) >= homes // 4, ~fleet.active, interval, 0.75)


@pytest.mark.parametrize("left", [1, 60])
def test_nor_is_an_outage_of_the_homes_with_hosts_of_their_own_beside_a_large_gateway(left):
    agents = np.arange(1002, dtype=np.int32)
    fleet = dataclasses.replace(
        fleet_of(1000, min_share=0.75), hosts=203, host=np.minimum(agents, 202), **RULES
    )
    market = Market(np.full(203, HOUSE), fleet)
    assert market.refusal(fleet.active) is None
    assert market.next_interval().refusal((agents < 2 + left) | (agents >= 202)) is None


@pytest.mark.parametrize("remedy", ["outage", "retire"])
def test_the_board_can_let_the_market_go_on_without_half_of_a_kind(remedy):
    market, left = after_a_full_set(np.where(A_FIFTH, WITH_A_BATTERY, HOUSE)), ~A_FIFTH | (AGENT < 250)
    assert market.refusal(left) == REFUSED
    change = {"lowered_share": LoweredShare(0.6, 0, 9)} if remedy == "outage" else {"active": left}
    market.fleet = dataclasses.replace(FLEET, version=2, **change)
    assert market.next_interval().refusal(left) is None


@still_open("a rare kind of home must not be able to stop the market")
def test_no_set_is_opened_without_the_other_owners_of_a_rare_device():
    owners = AGENT % 10 == 0
    market = after_a_full_set(np.where(owners, WITH_A_BATTERY, HOUSE))
    if market.refusal(~owners | (AGENT == VICTIM)) is None:
        raise HomeRead("only the victim's battery responds in that set")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such an outage looks like a chosen set")
def test_an_outage_of_half_the_homes_of_one_kind_costs_no_interval():
    market = after_a_full_set(np.where(A_FIFTH, WITH_A_BATTERY, HOUSE))
    assert market.refusal((AGENT % 10 > 0) | (AGENT >= 600)) is None
