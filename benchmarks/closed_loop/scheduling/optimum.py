"""A central planner with perfect knowledge, by HiGHS: one day at a time, in quarter hours.

Each noon every store is where the market's own run had it, so the true optimum is a little cheaper still.
It keeps the envelopes, the target, the ramp limit, and the devices' margins of 0.1 °C and 15 minutes.
"""

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from benchmarks.closed_loop.day import FIRST_HOUR
from benchmarks.closed_loop.scheduling.play import WEAR_PRICE, Run, terms_of
from benchmarks.closed_loop.scheduling.season import COUNTED_DAYS, EARLIER_DAYS, Fleet, Season
from hushgrid.market.outlook import DAY
from hushgrid.market.shaping import Ramp
from hushgrid.market.units import Floats

_STEPS, _STEP_H = 96, 0.25
_BREACH_PRICE = 1000.0
"""For passing an envelope or the ramp limit, where nothing else is possible."""


class _Programme:
    """Variables come in blocks, with a row for each step and a column for each device."""

    def __init__(self) -> None:
        self._columns: list[Floats] = []
        self._rules: dict[str, tuple[list, list]] = {"ub": ([], []), "eq": ([], [])}

    def variables(self, width: int, least, most, cost=0.0) -> np.ndarray:
        first = sum(each.shape[1] for each in self._columns)
        block = np.array(np.broadcast_arrays(least, most, cost, np.zeros((_STEPS, width)))[:3], float)
        self._columns.append(block.reshape(3, -1))
        return first + np.arange(_STEPS * width).reshape(_STEPS, width)

    def rule(self, kind: str, total: Floats, *terms: tuple) -> None:
        """A term has variables, their factor and, optionally, the column of `total` that each adds to."""
        entries, totals = self._rules[kind]
        rows = sum(map(len, totals)) + np.arange(total.size).reshape(total.shape)
        totals.append(total.ravel())
        for variables, factor, *columns in terms:
            own = rows[:, columns[0]] if columns else rows
            entries.append(np.reshape(np.broadcast_arrays(own, variables, factor), (3, -1)))

    def store(self, least, most, first, last, kept, free, *flows: tuple) -> None:
        least, most = np.tile(least, (_STEPS, 1)), np.tile(most, (_STEPS, 1))
        least[-1] = np.minimum(last, most[-1])
        level = self.variables(len(first), least, most)
        total = free + np.zeros(level.shape)
        total[0] += kept * first
        earlier = np.roll(level, 1, 0), -kept * (np.arange(_STEPS) > 0)[:, None]
        self.rule("eq", total, (level, 1.0), earlier, *flows)

    def solve(self) -> Floats:
        least, most, cost = np.hstack(self._columns)
        matrices = []
        for entries, totals in self._rules.values():
            (row, column, factor), total = np.hstack(entries), np.concatenate(totals)
            places = row.astype(int), column.astype(int)
            matrices += [sparse.csr_matrix((factor, places), (len(total), len(cost))), total]
        answer = linprog(cost, *matrices, bounds=np.column_stack([least, most]), method="highs-ipm")
        assert answer.success, answer.message
        return answer.x


def optimum(season: Season, run: Run, ramp: Ramp) -> Run:
    import_kw, discharge_kw = run.import_kw.copy(), run.discharge_kw.copy()
    for day in range(EARLIER_DAYS, EARLIER_DAYS + COUNTED_DAYS):
        own = slice(day * DAY, (day + 1) * DAY)
        import_kw[own], discharge_kw[own] = (each.repeat(3) for each in _best_day(season, run, ramp, day))
    return run._replace(import_kw=import_kw, discharge_kw=discharge_kw)


def _best_day(season: Season, run: Run, ramp: Ramp, day: int) -> tuple[Floats, Floats]:
    def quarters(at_gates: Floats) -> Floats:
        means = (at_gates[:-1] + at_gates[1:]) / 2
        return means[day * DAY :][:DAY].reshape(_STEPS, 3).mean(1, keepdims=True)

    homes, terms, lp = Fleet(season, day), terms_of(season), _Programme()
    price = season.prices[day * DAY :][:DAY:3, None]
    battery, house, cars = homes.batteries.model, homes.houses.model, homes.cars

    way = (battery.round_trip_percent / 100) ** 0.5
    fill, give = (lp.variables(len(way), 0, battery.max_kw, wear) for wear in (0.0, WEAR_PRICE))
    sizes_kwh = battery.capacity_kwh * battery.reserve_percent / 100, battery.capacity_kwh
    flows = (fill, -way * _STEP_H), (give, _STEP_H / way)
    lp.store(*sizes_kwh, *run.batteries_kwh[day : day + 2], 1.0, 0.0, *flows)
    lp.rule("ub", np.tile(battery.max_kw, (_STEPS, 1)), (fill, 1.0), (give, 1.0))

    loss = homes.houses.true_loss_kw_per_c
    moved = -np.expm1(-_STEP_H * loss / house.mass_kwh_per_c)
    outdoors_c = np.array([[homes.day.outdoor_c(FIRST_HOUR + _STEP_H * (at + 0.5))] for at in range(_STEPS)])
    heat = lp.variables(len(moved), 0, house.max_kw)
    band_c = house.min_c + 0.09, house.max_c - 0.09
    warmth = heat, -moved * house.cop / loss
    lp.store(*band_c, *run.rooms_c[day : day + 2], 1 - moved, moved * outdoors_c, warmth)

    hours = FIRST_HOUR + np.arange(DAY)[:, None] / 12
    is_there = (cars.arrives_h <= hours) & (hours < cars.leaves_h - 0.25)
    most_kw = cars.full_kw * is_there.reshape(_STEPS, 3, -1).mean(1)
    charge = lp.variables(len(cars.agents), 0, most_kw)
    lp.rule("eq", np.minimum(cars.needed_kwh, most_kw.sum(0) * _STEP_H)[None], (charge, _STEP_H))

    sun = lp.variables(1, 0, quarters(season.sun_profiles @ season.sun_weights_kw.sum(0)))
    fixed_kw = quarters(season.load_profiles @ season.load_weights_kw.sum(0) + season.others_kw)
    bought = lp.variables(1, 0, terms.target_kw, price)
    over = lp.variables(1, 0, np.inf, price + terms.peak_price)
    sold = lp.variables(1, 0, terms.export_limit_kw, terms.export_spread - price)
    imports = (bought, 1.0), (over, 1.0), (sold, -1.0)
    lp.rule("eq", fixed_kw, *imports, (sun, 1.0), (give, 1.0), (fill, -1.0), (heat, -1.0), (charge, -1.0))
    for sign in (1, -1) if ramp.ramp_kw else ():
        beyond = lp.variables(1, 0, np.inf, _BREACH_PRICE)[1:], -1.0
        later = ((each[1:], sign * factor) for each, factor in imports)
        earlier = ((each[:-1], -sign * factor) for each, factor in imports)
        lp.rule("ub", np.full((_STEPS - 1, 1), 3 * ramp.ramp_kw), beyond, *later, *earlier)

    is_tight = homes.sizes_kw()[0] > season.envelopes_kw[0]
    place, devices = np.cumsum(is_tight) - 1, []
    plants = homes.batteries, homes.batteries, homes.houses, cars
    for power, sign, plant in zip((fill, give, heat, charge), (1.0, -1.0, 1.0, 1.0), plants, strict=True):
        devices.append((power[:, is_tight[plant.agents]], sign, place[plant.agents[is_tight[plant.agents]]]))
    excess = lp.variables(is_tight.sum(), 0, np.inf, _BREACH_PRICE), -1.0
    lp.rule("ub", np.tile(season.envelopes_kw[0][is_tight], (_STEPS, 1)), excess, *devices)

    found = lp.solve()
    return (found[bought] + found[over] - found[sold])[:, 0], found[give].sum(1)
