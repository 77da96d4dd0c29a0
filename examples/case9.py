"""Economic dispatch of MATPOWER's case9, by masked ratio consensus. Lines and their losses are left out.

The loads and costs are those of J. H. Chow, Time-Scale Modeling of Dynamic Networks (1982), as in MATPOWER.
"""

import pyarrow as pa

import hushgrid

LOADS_MW = {5: 90, 7: 100, 9: 125}  # by bus
# By bus: the least and the most MW, and a and b, where an hour at P MW costs aP² + bP.
GENERATORS = {1: (10, 250, 0.11, 5.0), 2: (10, 300, 0.085, 1.2), 3: (10, 270, 0.1225, 1.0)}

# A row draws p_max_kw up to price_lo, and p_min_kw from price_hi. Generation is negative.
COLUMNS = ("agent", "device", "p_max_kw", "p_min_kw", "price_lo", "price_hi")
rows: list[tuple[int, str, float, float, float, float]] = []
for bus, load_mw in LOADS_MW.items():
    rows.append((bus, "load", 1000 * load_mw, 1000 * load_mw, 0, 0))
for bus, (least_mw, most_mw, a, b) in GENERATORS.items():
    rows.append((bus, "unit", -1000 * least_mw, -1000 * most_mw, 2 * a * least_mw + b, 2 * a * most_mw + b))
bids = pa.Table.from_pylist([dict(zip(COLUMNS, row, strict=True)) for row in rows])

result = hushgrid.clear(bids, generators=GENERATORS)

print(f"price {result.price:.4f}, interpolated {result.interpolated_price:.4f}")
for row in result.setpoints.to_pylist():
    print(f"bus {row['agent']} {row['device']} {row['setpoint_kw'] / 1000:+8.2f} MW")
