"""The bids that the clients send, and a central solver for them.

A row is (agent, device, p_max, p_min, price_lo, price_hi).
"""

import itertools
import zlib
from collections import defaultdict

import numpy as np

DEVICES = ["base", "solar", "battery", "car", "unit", "heat_pump"]
HEADER = "interval,agent,device,p_max_kw,p_min_kw,price_lo,price_hi\n"
FLOOR, CAP = -1000.0, 17500.0


def bids(seed, number, host, interval):
    """Prices and limits all move, so that a bid from another interval, or a hold that is not cut to
    its limits, shows.
    """
    interval = min(interval, host.get("steady_from", interval))
    homes, generators = np.array(host["homes"], float), np.array(host["gens"], float)
    fixed, draw = (
        np.random.default_rng([seed, number]),
        np.random.default_rng([seed, number, interval + 10**6]),
    )
    level = np.random.default_rng([seed, 999, interval + 10**6]).choice(host["levels"])
    rows = []

    def add(agents, device, *columns):
        rows.append(np.column_stack([agents, *(np.broadcast_to(c, len(agents)) for c in (device, *columns))]))

    def owners(share):
        return homes[fixed.random(len(homes)) < share]

    base = draw.uniform(0.3, 2.5, len(homes))
    add(homes, 0, base, base, 0, 0)
    who = owners(0.5)
    add(who, 1, 0, -fixed.uniform(0.2, 1, len(who)), -20, -20)
    who = owners(0.4)
    price = draw.uniform(20, 90, len(who))
    add(who, 2, draw.choice([3, 3, 0.5], len(who)), 0, price, price + 20)
    add(who, 2, 0, -draw.choice([3, 3, 0.5], len(who)), price + 60, price + 160)
    who = owners(0.4)
    price = draw.choice([60.0, 90, 120, 200], len(who))
    add(who, 3, draw.choice([7, 7, 0], len(who)), 0, price, price)
    price = draw.uniform(30, 70, len(generators)) * level
    is_short = interval in host.get("short", ())
    add(generators, 4, 0, -host["cap"] * (0.01 if is_short else 1), price, price + 120 * level)
    rows = np.round(np.concatenate(rows), 3)
    if is_short:  # Each home draws 0.3 kW or more, and the generators have 0.065 kW for each.
        rows[np.isin(rows[:, 1], (1, 2)), 3] = 0
    return rows[np.argsort(rows[:, 0], kind="stable")]


def meter(number, interval):
    """A real home's base load. It names its interval."""
    return round(0.5 + (interval % 400) / 200 + number / 10000, 4)


def unscheduled(interval):
    """What the connection's meter reads beyond the schedule."""
    return 20.0 + 15 * (interval % 7)


def connection(terms, residual_kw, shape=None):
    """The grid connection's rows, as grid.md and schedule.md give them. An island has none.

    The first is the residual. `shape` is a record's field of that name.
    """
    if not terms:
        return np.zeros((0, 6))
    wholesale, target, unlimited = terms["wholesale_price"], terms["target_kw"], 1e9
    bands = [(low + residual_kw, high + residual_kw, *prices) for low, high, *prices in bands_of(shape or {})]

    def price_at(kw):
        price = wholesale - terms["export_spread"] * (kw < 0) + terms["peak_price"] * (kw > target)
        price += sum(up * (kw > high) - down * (kw < min(low, target)) for low, high, up, down in bands)
        return min(max(price, FLOOR), CAP)

    ends = -terms["export_limit_kw"], terms["limit_kw"]
    edges = {*ends, 0, target, *(kw for band in bands for kw in band[:2] if ends[0] < kw < ends[1])}
    steps = [(residual_kw, residual_kw, 0), (0, -unlimited, CAP), (unlimited, 0, FLOOR)]
    for low, high in itertools.pairwise(sorted(edges)):
        steps.append((*((high - low, 0) if low < 0 else (0, low - high)), price_at((low + high) / 2)))
    return np.array([(-1, 0, most, least, price, price) for most, least, price in steps])


def bands_of(shape):
    """Yields each range of net power that is free, and what it costs to go above and below that."""
    if ramp := shape.get("ramp"):
        last_kw, price = shape.get("last_kw"), ramp["ramp_price"]
        if last_kw is not None:
            yield last_kw - ramp["ramp_kw"], last_kw + ramp["ramp_kw"], price, price
    if nomination := shape.get("nomination"):
        yield shape.get("aim_kw", 0), shape.get("aim_kw", 0), *nomination[3:]


def as_csv(rows, interval):
    return "".join(
        f"{interval},{int(a)},{DEVICES[int(d)]},{w},{x},{y},{z}\n" for a, d, w, x, y, z in rows.tolist()
    )


def sealed(text):
    """Adds the `check` column, as docs/file-gateway.md says."""
    header, *lines = text.splitlines()
    rows = defaultdict(list)
    for line in lines:
        rows[tuple(line.split(",")[:2])].append(f"{line}\n")
    checks = {bid: zlib.crc32("".join(sorted(own)).encode()) for bid, own in rows.items()}
    return f"{header},check\n" + "".join(f"{line},{checks[tuple(line.split(',')[:2])]}\n" for line in lines)


def power(rows, price, upper):
    """Of each row. On a step, `upper` picks the higher power."""
    most, least, lo, hi = rows[:, 2:].T
    ramp = np.clip((price - lo) / np.where(hi > lo, hi - lo, 1), 0, 1)
    return most - (most - least) * np.where(hi > lo, ramp, (price > lo) if upper else (price >= lo))


def solve(rows):
    """The range of prices at which the market balances."""

    def edge(is_below):
        lo, hi = FLOOR, CAP
        for _ in range(45):
            middle = (lo + hi) / 2
            lo, hi = (middle, hi) if is_below(middle) else (lo, middle)
        return lo

    return edge(lambda p: power(rows, p, False).sum() > 1e-6), edge(
        lambda p: power(rows, p, True).sum() >= -1e-6
    )


def due(rows, record):
    """Each row's power under a fresh record, as protocol.md gives it."""
    low = power(rows, record["price_lo"], True)
    return low + record["fill"] * (power(rows, record["price_hi"], False) - low)


def per_device(rows, values):
    """Sorted keys (agent * 8 + device), and the sum of `values` for each."""
    keys, at = np.unique(rows[:, 0].astype(int) * 8 + rows[:, 1].astype(int), return_inverse=True)
    return keys, np.bincount(at, values)
