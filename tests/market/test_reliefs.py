"""Which reliefs may be called, the loop's steps, and what a home makes of a step."""

import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.market import reliefs
from hushgrid.market.bids import Bids, Row
from hushgrid.market.connection import Terms
from hushgrid.market.controls import REFUSED, AtGate, Order, Posted
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.event_rules import EventRules
from hushgrid.market.events import Call, Programme
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.reliefs import Relief, ReliefCall
from hushgrid.market.relieving import GIVES_WAY_FOR, relieved
from hushgrid.market.rewriting import ON_OR_OFF
from hushgrid.market.setpoints import Setpoints

RULES = EventRules(Programme(400.0, events_a_month=3, most_hours=2))
CALL = ReliefCall(substation=1, homes=1000, first=10, end=20, limit_kw=900.0)
RELIEF = Relief(*CALL, premium=400.0)
LIMITS = -1000.0, 3000.0


@pytest.mark.parametrize(
    ("change", "said"),
    [
        ({"first": 5}, "after the next gate"),
        ({"first": 29 * DAY, "end": 29 * DAY + 1}, "within 28 days"),
        ({"first": 30, "end": 30}, "end after it starts"),
        ({"first": 30, "end": 31 + 2 * HOUR}, "within 2 hours"),
        ({"first": 19, "end": 25}, "another relief then"),
        ({"substation": 2, "first": 19 + DAY, "end": 20 + DAY}, "a day between"),
        ({"limit_kw": float("nan")}, "the limit must be above 0"),
    ],
)
def test_a_call_outside_the_rules_is_refused_with_the_cause(change, said):
    with pytest.raises(ValueError, match=said):
        reliefs.called((RELIEF,), CALL._replace(**change), 5, RULES, ())


@pytest.mark.parametrize(
    ("after", "interval", "is_allowed"),
    [
        ((), 9, True),
        ((), 10, False),
        ((), 31 * DAY, False),
        ((), 33 * DAY, True),
        ((replace(RELIEF, end=13),), 12, True),
        ((replace(RELIEF, end=12),), 12, False),
        ((replace(RELIEF, end=21),), 12, False),
        ((replace(RELIEF, substation=2),), 12, False),
        ((replace(RELIEF, premium=401.0),), 5, False),
        ((replace(RELIEF, limit_kw=5.0, step_kw=1.0),), 12, True),
        ((RELIEF, RELIEF), 5, False),
        ((RELIEF, replace(RELIEF, substation=2)), 5, False),
    ],
)
def test_the_auditor_lets_no_relief_that_has_begun_be_forgotten_or_altered(after, interval, is_allowed):
    assert reliefs.allows((RELIEF,), after, interval, RULES, ()) == is_allowed


@pytest.mark.parametrize("seed", range(20))
def test_the_auditor_allows_whatever_orders_come_to_and_they_share_one_count_with_events(seed):
    draw, posted, last, made = random.Random(seed), Posted(), AtGate(), 0
    for interval in range(40):
        for _ in range(draw.randrange(5)):
            first = interval + draw.choice([0, 1, 2, 30, 200])
            listed = (
                [each.first for each in last.controls.reliefs + last.controls.events] if last.controls else []
            )
            choices = {
                "call": Call(first, first + HOUR, 1.0, 2.0),
                "cancel": draw.choice([first, *listed]),
                "relief": ReliefCall(draw.randint(1, 2), 10, first, first + draw.randint(1, 9), 5.0),
                "end_relief": draw.choice([first, *listed]),
            }
            order = Order("ana", 1.0, **dict([draw.choice([*choices.items()])]))
            posted = posted.with_order(order, last.controls, interval)
        gate = posted.at_gate(interval, Terms(9.0, 9.0), 0.0, last, None, RULES)
        (events, listed), (new_events, new_listed) = (
            (each.events, each.reliefs) if each else ((), ()) for each in (last.controls, gate.controls)
        )
        assert reliefs.allows(listed, new_listed, interval, RULES, events)
        assert reliefs.counting(RULES, new_listed).allows(events, new_events, interval)
        assert len(new_events) + len(new_listed) <= 3
        made += (
            sum(not each.what.startswith(REFUSED) for each in gate.controls.changes) if gate.controls else 0
        )
        last = gate
    assert made


def loads_kw(share_that_moves: float, errors_kw: dict[int, float] | None = None) -> list[float]:
    """The substation starts at 1,200 kW, and its meter errs by so much in those intervals."""
    relief, loads = replace(RELIEF, end=40), [1200.0] * 10
    for at in range(9, 39):
        relief = relief.steered(at, loads[at - 1] + (errors_kw or {}).get(at - 1, 0))
        loads.append(float(np.clip(loads[at] + share_that_moves * relief.homes * relief.step_kw, 500, 1200)))
    return loads[10:]


@pytest.mark.parametrize("share", [0.3, 0.6, 1.0])
def test_the_loop_settles_whatever_share_of_the_homes_can_move(share):
    assert loads_kw(share)[-12:] == pytest.approx([900] * 12, rel=0.02)


def test_one_reading_in_the_wrong_unit_is_not_paid_back_as_a_surge():
    assert max(loads_kw(0.6, {20: 9e5})) <= 1.02 * 900


def fixed_kw(
    rows: list[tuple], step_kw: float | None, last_kw: float | None, price: float = 60.0
) -> list[float]:
    """Home 0 has those rows and a base load. Home 1 is behind another substation."""
    bids = Bids.from_rows(
        [*(Row(0, *row) for row in rows), Row(0, "base", 9, 9, 0, 0), Row(1, "car", 4, 0, 0, 9)]
    )
    zeros = np.zeros(2, np.int32)
    told = (zeros, np.arange(2), np.array([7.0, last_kw or 0.0]), zeros, zeros > 0, np.zeros(2))
    last = None if last_kw is None else Setpoints(11, "", price, ("base", "car"), *told)
    fixed = relieved(bids, bids.agent == 0, replace(RELIEF, step_kw=step_kw), price, last, LIMITS)
    most_kw, least_kw = (by_device(fixed, fixed.power_kw(at, LIMITS)) for at in (-np.inf, np.inf))
    assert most_kw == least_kw | {(1, "car"): 4} and least_kw[1, "car"] == 0 and most_kw[0, "base"] == 9
    assert by_device(fixed, fixed.physical_kw[:, 0]) == by_device(bids, bids.p_min_kw)
    assert by_device(fixed, fixed.physical_kw[:, 1]) == by_device(bids, bids.p_max_kw)
    return pytest.approx([most_kw[0, row[0]] for row in rows])


def by_device(bids: Bids, row_kw: np.ndarray) -> dict[tuple[int, str], float]:
    powers_kw = Counter()
    for agent, device, power_kw in zip(bids.agent.tolist(), bids.device, row_kw, strict=True):
        powers_kw[agent, bids.names[device]] += power_kw
    return dict(powers_kw)


@pytest.mark.parametrize(
    ("rows", "step_kw", "last_kw", "due_kw"),
    [
        ([("car", 4, 0, 100, 300)], -0.5, 3.0, [2.5]),
        ([("car", 4, 0, 100, 300)], 9.0, 3.0, [4]),
        ([("car", 4, 0, 20, 100)], 9.0, 3.0, [2]),
        ([("car", 4, 0, 20, 100)], None, 0.0, [2]),
        ([("car", 4, 1, 100, 300)], -9.0, 3.0, [1]),
        ([("car", 4, 0, 360, 560)], -9.0, 3.0, [2]),
        ([("car", 4, 0, 100, 300)], 0.5, None, [0]),
        ([("car", 4, 0, 300, 400), ("battery", 0, -5, 100, 200)], -1.0, 0.0, [4, -5]),
        ([(f"pump{ON_OR_OFF}", 3, 0, 200, 200)], -0.1, 3.0, [0]),
    ],
)
def test_a_home_takes_the_step_but_keeps_its_duties_and_what_is_worth_the_premium(
    rows, step_kw, last_kw, due_kw
):
    assert fixed_kw(rows, step_kw, last_kw) == due_kw


BATTERIES = Bids.from_rows(
    [Row(home, "battery", *row) for home in range(10) for row in ((5, 0, 20, 40), (0, -5, 120, 200))]
)


def played(homes: int, least_kw: float, most_kw: float, price: float) -> list[float]:
    """Returns the imbalance of each interval, on an island that can balance only so much of the batteries."""
    relief, last, imbalances_kw = replace(RELIEF, homes=homes), None, []
    for interval in range(48):
        lately_kw = imbalances_kw[-GIVES_WAY_FOR:]
        bids = relieved(BATTERIES, BATTERIES.agent >= 0, relief, price, last, LIMITS, lately_kw)
        load_kw = bids.power_kw(price, LIMITS).sum()
        imbalances_kw.append(0.0 if interval < 2 else load_kw - np.clip(load_kw, least_kw, most_kw))
        schedule = Schedule(interval, "", price, None if imbalances_kw[-1] else (price, price))
        last = dispatch(bids, schedule, bids.agent[:0], last, LIMITS, 12)
    return imbalances_kw


@pytest.mark.parametrize(
    ("homes", "least_kw", "most_kw", "price", "most_stale"),
    [(10, -99, 30, 10, 2), (10, -20, 99, 300, 2), (100, -99, 30, 10, 8), (10, 20, 30, 10, 8)],
    ids=["a shortage", "a surplus", "few homes can give way", "a narrow range"],
)
def test_fixed_loads_give_way_to_an_imbalance_and_do_not_soon_bring_it_back(
    homes, least_kw, most_kw, price, most_stale
):
    assert 0 < np.count_nonzero(played(homes, least_kw, most_kw, price)) <= most_stale


def test_a_relieved_home_holds_its_setpoint_and_not_its_new_bid():
    def bids_at(price):
        return relieved(BATTERIES, BATTERIES.agent >= 0, RELIEF, price, None, LIMITS)

    nobody = BATTERIES.agent[:0]
    last = dispatch(bids_at(100.0), Schedule(30, "", 10.0, (10.0, 10.0)), nobody, None, LIMITS, 12)
    held = dispatch(bids_at(10.0), Schedule(31, None, 10.0), nobody, last, LIMITS, 12)
    assert bids_at(10.0).power_kw(10.0, LIMITS).sum() == 50 and not held.setpoint_kw.any()


def test_a_bid_that_makes_no_sense_stays_refused():
    bids = Bids.from_rows([Row(0, "car", 0, 4, 100, 300)])
    assert relieved(bids, bids.agent == 0, RELIEF, 60.0, None, LIMITS).unsound_agents().tolist() == [0]
