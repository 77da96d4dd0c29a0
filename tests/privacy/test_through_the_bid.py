"""An operator read a home that it had taught other prices, or whose host it timed.

It still can read one that it keeps from its setpoints. The full attacks are in benchmarks/chosen_home.
"""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.chosen_home import drift, other_prices, other_terms, timing
from benchmarks.chosen_home.town import LIMITS
from benchmarks.closed_loop.day import Day
from hushgrid.devices.models.battery import Battery
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.heat_pump import HeatPump
from hushgrid.devices.models.model import Outlook, to_bids
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import FIRST_OUTLOOK, HOUR
from hushgrid.market.price_grid import price_grid
from hushgrid.protocol.messages import MAX_PASSES_JOINED
from hushgrid.protocol.record import parse_record
from tests.privacy.support import (
    EVERYONE,
    FLEET,
    VICTIM,
    check_not_read,
    still_open,
    total_kw,
)
from tests.protocol.auditor.support import GRID, TIMETABLE, Replica, record_of

_UNTIL_THE_OUTLOOK_HAS_MOVED = 2 * HOUR


@pytest.mark.processes(minutes=2)
@pytest.mark.parametrize("trick", other_prices.TRICKS)
def test_a_home_bids_from_the_crowds_outlook_or_is_not_counted(tmp_path, trick):
    found = other_prices.play(trick, _UNTIL_THE_OUTLOOK_HAS_MOVED, tmp_path)
    assert found["counted"] == found["same_outlook"] == (trick in ("late", "newcomer"))
    assert trick != "own_chain" or "No record has come" in found["it_says"]
    assert trick != "late" or found["missed_records"] == HOUR


@still_open("false prices move a home's outlook, and a crowd on file gateways does not move with it")
def test_a_home_among_file_gateways_is_not_read_after_four_hours_of_false_prices():
    auditor, outlook, signed = Replica(FLEET), FIRST_OUTLOOK, {}
    false_price = GRID[np.searchsorted(GRID, 350)]  # a far higher one would be left out of the outlook
    for interval in range(4 * HOUR):
        announce = replace(auditor.announce(1, [false_price], interval), outlook=outlook.digest)
        auditor.open(announce, EVERYONE)
        reply = auditor.countersign(record_of(FLEET, announce, EVERYONE, (0, 0)))
        signed |= {each.first_interval: each for each in parse_record(reply.record).outlooks}
        outlook = signed.get(interval + 1, outlook)
        auditor.clock.time += TIMETABLE.period_s

    def power(outlook, price):
        bid = HeatPump(3).bid({"indoor_c": 19.6, "outdoor_c": 4}, Outlook.of(outlook, 4 * HOUR, 1 / HOUR))
        return to_bids([("heat_pump", np.zeros(1, np.int32), bid)]).power_kw(price).sum()

    prices = [GRID[np.searchsorted(GRID, 250)], GRID[-2]]
    announce = replace(auditor.announce(1, prices, 4 * HOUR), outlook=outlook.digest)
    is_victim = np.arange(FLEET.agents) == VICTIM
    low, high = (np.where(is_victim, power(outlook, at), power(FIRST_OUTLOOK, at)) for at in prices)
    low_kw, high_kw = (total_kw(auditor, announce, EVERYONE, n, power=at) for n, at in enumerate((low, high)))
    if (low - high)[VICTIM]:
        check_not_read(low_kw - high_kw, low - high)


@pytest.mark.processes(minutes=2)
def test_a_home_can_be_timed_only_on_the_grid_and_twenty_times_an_interval(tmp_path):
    found = timing.play("car", 2, 1, MAX_PASSES_JOINED + 4, tmp_path)
    assert found["most_passes_joined"] <= MAX_PASSES_JOINED
    assert found["prices"] < len(price_grid(LIMITS))
    assert {"impossible_announcement", "too_many_passes"} <= set(found["refusals"])


def test_a_home_does_the_same_work_however_its_bid_meets_the_ladder():
    agent, outlook, grid = np.zeros(1, np.int32), Outlook(1 / 12, 100, 112), price_grid(LIMITS)
    work = set()
    for soc_percent, needed_kwh in (20, 0), (30, 20), (100, 5):
        battery = Battery(13.5, 5).bid({"soc_percent": soc_percent}, outlook)
        car = Car().bid({"needed_kwh": needed_kwh, "leaves_in_h": 4}, outlook)
        bids = to_bids([("battery", agent, battery), ("car", agent, car)])
        for first in range(0, len(grid) - 100, 100):
            with mock.patch.object(Bids, "_drop_kw", autospec=True, side_effect=Bids._drop_kw) as drop_kw:
                bids.net_kw(grid[first : first + 100], LIMITS)
            work.add(tuple((len(call.args[0].agent), len(call.args[1])) for call in drop_kw.call_args_list))
    assert work == {((4, 100),)}


@pytest.fixture(scope="module")
def shares_alone():
    """Over time, of homes that are left alone and of homes that have missed three hours of setpoints."""
    market = drift.Market(Day(homes=2000))
    market.play(12 * HOUR)
    victims, tricks = drift.draw_victims(market), {trick.name: trick for trick in drift.TRICKS}
    return [drift.shares_alone(market, tricks[name], victims) for name in ("none", "misses three hours")]


@pytest.mark.slow
def test_a_home_that_was_kept_from_its_setpoints_merges_with_the_crowd_again(shares_alone):
    untouched, kept = shares_alone
    assert max(untouched) < 0.02 and kept[-1] < 0.02


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its room and battery drift from the rest")
def test_a_home_that_is_kept_from_its_setpoints_never_stands_out(shares_alone):
    assert max(shares_alone[1]) < 0.02


@pytest.mark.slow
def test_no_home_from_which_an_event_is_withheld_is_read_but_some_would_be():
    """A premium moves a bid less than the other tricks do, so most victims keep some cover anyway."""
    assert {other_terms.play("event withheld", seed) for seed in range(10)} == {(False, False)}
    assert (True, True) in (other_terms.play("event withheld", seed, control=True) for seed in range(10))


@pytest.mark.parametrize("trick", [each for each in other_terms.CONTROLS if each != "event withheld"])
def test_a_home_that_is_shown_another_forecast_fee_or_envelope_is_not_read_but_would_be(trick):
    assert other_terms.play(trick, seed=0) == (False, False)
    assert other_terms.play(trick, seed=0, control=True) == (True, True)
