"""Markets that are hard to clear, as data, for the simulator and for real runs.

Agents 0 to 2 are generators and the rest are homes (`one_agent` has just the home). An agent may have no
rows, so markets of different sizes can be played one after another on the largest of their fleets. Supply
is sized to the homes' demand, so a market's prices don't depend on how many homes it has.
"""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from hushgrid.market.bids import Bids, Row

FLOOR, CAP = -1000.0, 17500.0
GENERATORS = 3


@dataclass(frozen=True)
class Market:
    roles: tuple[str, ...]
    """By agent: `home` or `generator`."""
    rows: list[list[Row]]
    """By interval."""
    price_floor: float = FLOOR
    price_cap: float = CAP

    def bids(self, interval: int) -> Bids:
        return Bids.from_rows(self.rows[interval])


def one_after_another(markets: Sequence[Market]) -> Market:
    roles = max((market.roles for market in markets), key=len)
    if any(m.roles != roles[: len(m.roles)] or (m.price_floor, m.price_cap) != (FLOOR, CAP) for m in markets):
        raise ValueError("these markets differ in their roles, floor or cap")
    return Market(roles, [rows for market in markets for rows in market.rows])


def _market(homes: int, *intervals: list[Row]) -> Market:
    return Market(("generator",) * GENERATORS + ("home",) * homes, list(intervals))


def _loads(homes: int, mean_kw: float = 1.0) -> list[Row]:
    """Fixed loads, unequal but of exactly this mean."""
    sizes = [0.5, 1.5] * (homes // 2) + [1.0] * (homes % 2)
    return [Row(GENERATORS + i, "base", s * mean_kw, s * mean_kw, 0.0, 0.0) for i, s in enumerate(sizes)]


def _each_home(homes: int, device: str, p_max_kw: float, p_min_kw: float, lo: float, hi: float) -> list[Row]:
    return [Row(GENERATORS + i, device, p_max_kw, p_min_kw, lo, hi) for i in range(homes)]


def _offer(generator: int, size_kw: float, lo: float, hi: float | None = None) -> Row:
    return Row(generator, "unit", 0.0, -size_kw, lo, lo if hi is None else hi)


def _must_run(generator: int, size_kw: float) -> Row:
    return Row(generator, "unit", -size_kw, -size_kw, 0.0, 0.0)


def zero_price(homes: int) -> Market:
    on_a_step = _loads(homes) + _each_home(homes, "solar", 0.0, -3.0, 0.0, 0.0)
    return _market(homes, on_a_step, [*_loads(homes), _offer(0, 2 * homes, -20.0, 20.0)])


def negative_price(homes: int) -> Market:
    soaking = _each_home(homes, "battery", 4.0, 0.0, -80.0, -40.0)
    return _market(homes, [*_loads(homes), *soaking, _must_run(0, 2 * homes), _offer(1, homes, 30.0, 60.0)])


def hundredfold_jump(homes: int) -> Market:
    supply = [_offer(0, 2 * homes, 40.0, 60.0), _offer(1, 2 * homes, 4000.0, 6000.0)]
    return _market(homes, *(_loads(homes, mean_kw) + supply for mean_kw in (1.0, 3.0, 1.0)))


def price_at_floor(homes: int) -> Market:
    on_a_step, at_a_bend = _offer(0, 3 * homes, FLOOR), _offer(0, 2 * homes, FLOOR - 100, FLOOR + 100)
    return _market(homes, [*_loads(homes), on_a_step], [*_loads(homes), at_a_bend])


def price_at_cap(homes: int) -> Market:
    on_a_step, at_a_bend = _offer(0, 3 * homes, CAP), _offer(0, homes, 100.0, CAP)
    return _market(homes, [*_loads(homes), on_a_step], [*_loads(homes), at_a_bend])


def tie_larger_than_demand(homes: int) -> Market:
    supply = [_offer(generator, size * homes, 300.0) for generator, size in enumerate((10, 100, 1000))]
    return _market(homes, _loads(homes) + supply + _each_home(homes, "battery", 2.0, -5.0, 300.0, 300.0))


def inelastic_on_steep_supply(homes: int) -> Market:
    barely = _each_home(homes, "heat_pump", 1e-4, 0.0, FLOOR, CAP)
    supply = [_offer(0, 0.9995 * homes, 10.0, 20.0), _offer(1, 0.001 * homes, 20.0, CAP)]
    return _market(homes, _loads(homes) + barely + supply)


def range_of_prices(homes: int) -> Market:
    """Totals that are zero in binary, in decimal and in neither; then zero from floor to cap."""
    ranges = [
        [*_loads(homes, mean_kw), _offer(0, mean_kw * homes, 20.0, 30.0), _offer(1, homes, 90.0)]
        for mean_kw in (1.0, 0.7, 1 / 3)
    ]
    return _market(homes, *ranges, [*_loads(homes, 2 / 3), _must_run(0, 2 / 3 * homes)])


def five_homes(_homes: int) -> Market:
    """They trade among themselves."""
    rows = [*_loads(5), Row(3, "solar", 0.0, -4.0, 0.0, 0.0), Row(4, "ev", 7.0, 0.0, 60.0, 110.0)]
    rows += [Row(5, "battery", 5.0, 0.0, 20.0, 40.0), Row(5, "battery", 0.0, -5.0, 120.0, 200.0)]
    return _market(5, rows)


def published_optimum(homes: int) -> Market:
    """Wood and Wollenberg's example 3A: 850 MW clears at 9.148."""
    units = ((0.001562, 7.92, 150, 600), (0.00194, 7.85, 100, 400), (0.00482, 7.97, 50, 200))
    supply = [
        Row(generator, "unit", -1e3 * least_mw, -1e3 * most_mw, b + 2 * a * least_mw, b + 2 * a * most_mw)
        for generator, (a, b, least_mw, most_mw) in enumerate(units)
    ]
    return _market(homes, _loads(homes, 850e3 / homes) + supply)


def shortage(homes: int) -> Market:
    """Before any price, between two prices, and of only a hundredth of demand."""
    sizes = (0.5, 2.0, 0.25, 0.99, 4.0)
    return _market(homes, *([*_loads(homes), _offer(0, size * homes, 40.0, 60.0)] for size in sizes))


def surplus(homes: int) -> Market:
    soaking = _each_home(homes, "battery", 2.0, 0.0, 10.0, 30.0)
    return _market(homes, *([*_loads(homes), *soaking, _must_run(0, size * homes)] for size in (2, 5, 3.03)))


def no_bids(homes: int) -> Market:
    return _market(homes, [])


def one_agent(_homes: int) -> Market:
    rows = [Row(0, "base", 1.0, 1.0, 0.0, 0.0), Row(0, "battery", 0.0, -5.0, 120.0, 200.0)]
    return Market(("home",), [rows])


def sub_watt_loads(homes: int) -> Market:
    return _market(homes, [*_loads(homes, 2e-4), _offer(0, 8e-4 * homes, 0.0, 400.0)])


def huge_generator(homes: int) -> Market:
    """Five gigawatts, on a slope and then on a step, for homes of ten watts."""
    loads = _loads(homes, 0.01)
    return _market(homes, [*loads, _offer(0, 5e6, 35.0, 48.0)], [*loads, _offer(0, 5e6, 70.0)])


def bids_beyond_floor_and_cap(homes: int) -> Market:
    """The last is a shortage, because the only supply left asks more than the cap."""
    always = [*_each_home(homes, "ev", 1.0, 0.0, 2e4, 1e6), _offer(0, homes, -1e6, -5000.0), *_loads(homes)]
    across, too_dear = _offer(1, 2 * homes, -20000.0, 30000.0), _offer(2, 9 * homes, CAP + 0.001)
    return _market(homes, [*always, across, too_dear], [*always, too_dear])


def steps_a_hair_apart(homes: int) -> Market:
    def stairs(gap: float) -> list[Row]:
        return [_offer(generator, 0.625 * homes, 80.0 + generator * gap) for generator in range(GENERATORS)]

    return _market(homes, *(_loads(homes) + stairs(gap) for gap in (1e-9, 1e-3, 0.41)))


HARD_MARKETS: dict[str, Callable[[int], Market]] = {
    make.__name__: make
    for make in (
        zero_price, negative_price, hundredfold_jump, price_at_floor, price_at_cap, tie_larger_than_demand,
        inelastic_on_steep_supply, range_of_prices, five_homes, published_optimum, shortage, surplus, no_bids,
        one_agent, sub_watt_loads, huge_generator, bids_beyond_floor_and_cap, steps_a_hair_apart,
    )
}  # fmt: skip
"""Each takes the number of homes, which `five_homes` and `one_agent` ignore."""


def nasty_market(seed: int, homes: int, intervals: int, generators: int = GENERATORS) -> Market:
    """A random mix of the features above. Devices come and go, and about one interval in five can't clear."""
    draw = random.Random(seed)
    floor, cap = draw.choice([(FLOOR, CAP)] * 3 + [(0.0, 300.0), (-50.0, -10.0), (-1e6, 1e6), (49.99, 50.0)])
    rows = [_nasty_rows(draw, homes, generators, floor, cap) for _ in range(intervals)]
    return Market(("generator",) * generators + ("home",) * homes, rows, floor, cap)


def _nasty_rows(draw: random.Random, homes: int, generators: int, floor: float, cap: float) -> list[Row]:
    usual = min(max(draw.choice([-1, 1, 1, 1]) * 10 ** draw.uniform(-2, 4), floor), cap)
    favourites = [floor, cap, 0.0, usual, usual, usual, draw.uniform(floor, cap)]
    scale_kw, digits = draw.choice([1e-4, 1.0, 1.0, 1.0, 300.0]), draw.choice([0, 1, 15])

    def prices() -> tuple[float, float]:
        lo = draw.choice(favourites) + draw.choice([0, 0, 0, 1e-9, -1e-4, 0.011, draw.gauss(0, 30)])
        return lo, lo + draw.choice([0, 0, 1e-7, 0.01, draw.uniform(0, 100), 2 * (cap - floor)])

    def size_kw() -> float:
        return scale_kw * round(draw.uniform(0, 5), digits)

    rows = []
    for home in range(generators, generators + homes):
        if draw.random() < 0.9:
            rows.append(Row(home, "base", load_kw := size_kw(), load_kw, 0.0, 0.0))
        for device in draw.sample(["solar", "battery", "battery", "ev"], draw.randrange(4)):
            p_max_kw = 0.0 if device == "solar" else size_kw()
            rows.append(Row(home, device, p_max_kw, 0.0 if device == "ev" else -size_kw(), *prices()))
    demand_kw = sum(row.p_max_kw for row in rows if row.device == "base")
    for generator in range(generators):
        for _ in range(draw.randrange(3)):
            most_kw = min(draw.choice([demand_kw, demand_kw / 2, 3 * demand_kw, homes * size_kw(), 1e6]), 4e6)
            least_kw = min(most_kw, draw.choice([0, 0, 0, demand_kw / 4, demand_kw]))
            rows.append(Row(generator, "unit", -least_kw, -most_kw, *prices()))
    draw.shuffle(rows)
    return rows
