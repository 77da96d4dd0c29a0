"""Random markets, and their least cost as Clarabel finds it."""

import clarabel
import numpy as np
from scipy import sparse

from hushgrid.market.bids import Bids, Row
from hushgrid_testbed.check.envelopes import Envelopes

LIMITS = (-1000.0, 17500.0)
HOMES = 12


def random_market(seed: int):
    """Round numbers, so that steps tie within homes and between them. Agent `HOMES` is a generator."""
    draw = np.random.default_rng(seed)
    shift = draw.choice([0.0, -120.0])
    rows = [Row(HOMES, "unit", 60.0, -300.0, shift, shift + draw.choice([100.0, 400.0]))]
    for agent in range(HOMES):
        rows.append(Row(agent, "base", load_kw := float(draw.integers(4)), load_kw, 0.0, 0.0))
        for device in draw.choice(["battery", "ev", "solar"], draw.integers(5)):
            least_kw, most_kw = sorted(draw.integers(-6, 9, 2).tolist())
            low = shift + 20.0 * draw.integers(6)
            rows.append(Row(agent, str(device), most_kw, least_kw, low, low + draw.choice([0.0, 0.0, 30.0])))
    limits_kw = np.append(draw.choice([0.0, 2.0, 3.5, np.inf], (2, HOMES)), [[np.inf], [np.inf]], axis=1)
    return Bids.from_rows(rows), Envelopes(*limits_kw)


def least_cost(bids: Bids, envelopes: Envelopes, fee: float):
    """The unclipped rows as one programme, with envelopes as constraints. Returns its cost and price."""
    rows, swing_kw = len(bids.agent), bids.p_max_kw - bids.p_min_kw
    of_home = (bids.agent == np.arange(HOMES)[:, None]).astype(float)
    steered = of_home * (bids.device != bids.names.index("base"))
    most_kw = np.maximum(envelopes.import_kw[:HOMES], steered @ bids.p_min_kw).clip(max=1e3)
    least_kw = np.minimum(-envelopes.export_kw[:HOMES], steered @ bids.p_max_kw).clip(min=-1e3)
    # The variables are the share that each row gives up, and then each home's import.
    blocks = [
        (swing_kw[None], None, [bids.p_max_kw.sum()]),
        (-np.eye(rows), None, np.zeros(rows)),
        (np.eye(rows), None, np.ones(rows)),
        (-steered * swing_kw, None, most_kw - steered @ bids.p_max_kw),
        (steered * swing_kw, None, steered @ bids.p_max_kw - least_kw),
        (-of_home * swing_kw, -np.eye(HOMES), -of_home @ bids.p_max_kw),
        (None, -np.eye(HOMES), np.zeros(HOMES)),
    ]
    matrix = sparse.bmat([[None if b is None else sparse.coo_matrix(b) for b in each[:2]] for each in blocks])
    bounds = np.concatenate([each[2] for each in blocks])
    hessian = sparse.diags(np.append((bids.price_hi - bids.price_lo) * swing_kw, np.zeros(HOMES)))
    costs = np.append(bids.price_lo * swing_kw, np.full(HOMES, fee + 1e-9))
    settings = clarabel.DefaultSettings()
    settings.verbose = False
    cones = [clarabel.ZeroConeT(1), clarabel.NonnegativeConeT(len(bounds) - 1)]
    answer = clarabel.DefaultSolver(hessian.tocsc(), costs, matrix.tocsc(), bounds, cones, settings).solve()
    assert str(answer.status) == "Solved"
    return answer.obj_val, -answer.z[0]


def cost_of(bids: Bids, row_kw, fee: float) -> float:
    given_up_kw = bids.p_max_kw - row_kw
    share = given_up_kw / np.maximum(bids.p_max_kw - bids.p_min_kw, 1e-12)
    imports_kw = np.bincount(bids.agent, row_kw)[:HOMES].clip(min=0)
    return (
        given_up_kw @ (bids.price_lo + share * (bids.price_hi - bids.price_lo) / 2) + fee * imports_kw.sum()
    )
