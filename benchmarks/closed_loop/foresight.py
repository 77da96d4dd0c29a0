"""The least that the town's day could cost, if one planner knew all of it in advance. Solved by Clarabel.

The day repeats, so every store ends it as it began. Steps are half an hour long, and generators ramp freely.
Both only ease the problem, so no way of bidding can reach this cost.
"""

import clarabel
import numpy as np
from scipy import sparse

from benchmarks.closed_loop.day import Day
from benchmarks.closed_loop.street import GENERATORS, Street
from hushgrid.market.units import Floats

_STEPS = 48
_STEP_H = 24 / _STEPS


class _Programme:
    """Variables come in blocks, with a row for each step and a column for each device."""

    def __init__(self) -> None:
        self._variables: list[np.ndarray] = []
        self._entries: list[np.ndarray] = []
        self._totals: list[Floats] = []

    def variables(self, least, most, cost=0.0, slope=0.0) -> np.ndarray:
        """Each costs `cost`·x + `slope`·x²/2."""
        block = np.array(np.broadcast_arrays(least, most, cost, slope, np.zeros((_STEPS, 1)))[:4])
        first = sum(each.shape[1] for each in self._variables)
        self._variables.append(block.reshape(4, -1))
        return first + np.arange(block[0].size).reshape(block[0].shape)

    def require(self, total: Floats, *terms: tuple[np.ndarray, Floats | float]) -> None:
        """An equation for each of `total`. Each term is variables and their factors, which are added up."""
        rows = sum(map(len, self._totals)) + np.arange(total.size).reshape(total.shape)
        self._totals.append(total.ravel())
        self._entries += [np.reshape(np.broadcast_arrays(rows, *term), (3, -1)) for term in terms]

    def least_cost(self) -> float:
        least, most, cost, slope = np.hstack(self._variables)
        row, column, factor = np.hstack(self._entries)
        totals = np.concatenate(self._totals)
        equations = sparse.csc_matrix(
            (factor, (row.astype(int), column.astype(int))), (len(totals), len(cost))
        )
        free = most > least
        totals = totals - equations[:, ~free] @ least[~free]
        fixed_cost = (cost * least + slope * least**2 / 2)[~free].sum()
        count, settings = int(free.sum()), clarabel.DefaultSettings()
        settings.verbose, settings.max_threads = False, 1
        answer = clarabel.DefaultSolver(
            sparse.diags(slope[free], format="csc"),
            cost[free],
            sparse.vstack([equations[:, free], -sparse.eye(count), sparse.eye(count)], format="csc"),
            np.concatenate([totals, -least[free], most[free]]),
            [clarabel.ZeroConeT(len(totals)), clarabel.NonnegativeConeT(2 * count)],
            settings,
        ).solve()
        if "Solved" not in str(answer.status):
            raise RuntimeError(f"Clarabel ended with {answer.status}")
        return float(answer.obj_val + fixed_cost)


def least_cost(day: Day) -> float:
    street, programme = Street(day, np.arange(day.agents, dtype=np.int32)), _Programme()

    def mean(value_at) -> Floats:
        values = np.array([value_at(interval) for interval in range(day.intervals)])
        return values.reshape(_STEPS, day.intervals // _STEPS, -1).mean(axis=1)

    sun_kw = mean(lambda at: street.plants["solar"].reading(at)["available_kw"].sum())
    drawn = [(programme.variables(0.0, sun_kw), -1.0)]
    drawn += _batteries(programme, street.batteries.model)
    drawn += _houses(programme, street.houses, mean(lambda at: day.outdoor_c(day.hour(at))))
    cars = street.cars
    charging = programme.variables(0.0, cars.full_kw * mean(lambda at: cars.reading(at)["needed_kwh"] > 0))
    programme.require(cars.needed_kwh[None], (charging, _STEP_H))
    drawn.append((charging, 1.0))
    for name in GENERATORS:
        drawn += _stations(programme, street.plants[name].model)
    programme.require(-mean(lambda at: street.plants["base"].reading(at)["power_kw"].sum()), *drawn)
    return programme.least_cost() * _STEP_H / 1000


def _batteries(programme: _Programme, model) -> list:
    charging, discharging = (programme.variables(0.0, model.max_kw) for _ in range(2))
    stored = programme.variables(model.capacity_kwh * model.reserve_percent / 100, model.capacity_kwh)
    kept = (model.round_trip_percent / 100) ** 0.5
    flows = (charging, kept * _STEP_H), (discharging, -_STEP_H / kept)
    programme.require(np.zeros(stored.shape), (np.roll(stored, -1, 0), -1.0), (stored, 1.0), *flows)
    return [(charging, 1.0), (discharging, -1.0)]


def _houses(programme: _Programme, houses, outdoors_c: Floats) -> list:
    model, loss = houses.model, houses.true_loss_kw_per_c
    heating, indoors = programme.variables(0.0, model.max_kw), programme.variables(model.min_c, model.max_c)
    moved = -np.expm1(-_STEP_H * loss / model.mass_kwh_per_c)
    terms = (np.roll(indoors, -1, 0), 1.0), (indoors, moved - 1), (heating, -moved * model.cop / loss)
    programme.require(moved * outdoors_c, *terms)
    return [(heating, 1.0)]


def _stations(programme: _Programme, model) -> list:
    if model.cost is not None:
        return [(programme.variables(model.min_kw, model.max_kw, model.cost.b, model.cost.a / 500), -1.0)]
    outputs, from_kw = [], 0.0
    for band in model.bands:
        width_kw = band.up_to_kw - from_kw
        outputs.append(
            (programme.variables(np.clip(model.min_kw - from_kw, 0, width_kw), width_kw, band.price), -1.0)
        )
        from_kw = band.up_to_kw
    return outputs
