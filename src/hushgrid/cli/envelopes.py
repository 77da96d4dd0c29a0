"""`hushgrid envelopes`: the operator derives envelopes from a pandapower network, for the board to sign.

The homes behind a transformer all get the same envelope: the largest at which their devices fit into its
room, after the load that nobody steers. What a home's devices are too small to use goes to the others.
A home behind several in a row gets the least of theirs. A power flow then checks every transformer.
"""

import argparse
import math
from pathlib import Path
from typing import Any

import numpy as np
import pandapower

from hushgrid.authority.terms import COLUMNS
from hushgrid.cli.network_zones import zones_of
from hushgrid.cli.power_flow import NoPowerFlow, WorstCase, signable_kw
from hushgrid.cli.unsteered import Unsteered
from hushgrid.market.terms import LEAST_ENVELOPE_KW, most_hidden_kw
from hushgrid.market.units import Floats, Ints
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.files import new_file

USUAL_LOADING = 0.95
"""The rest is for losses, and for the larger current at a low voltage."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "network",
        type=Path,
        metavar="NETWORK",
        help="from pandapower.to_json; its loads and plants are the unsteered ones, at their peak",
    )
    parser.add_argument("homes", type=Path, metavar="HOMES", help="a CSV of agent, bus, draws_kw, gives_kw")
    parser.add_argument("--out", type=Path, required=True, metavar="FILE")
    parser.add_argument(
        "--loading", type=float, default=USUAL_LOADING, help="share of a rating to use (default %(default)s)"
    )


def main(arguments: argparse.Namespace) -> int:
    if not 0 < arguments.loading <= 2:
        raise BadInput(f"--loading is a share of a rating, such as {USUAL_LOADING}")
    agent, bus, sizes_kw = _read_homes(arguments.homes)
    network = _read_network(arguments.network)
    rooms_kw, too_small = rooms_of_homes(network, bus, sizes_kw, arguments.loading)
    for at in np.flatnonzero(np.isnan(rooms_kw[0])):
        raise BadInput(
            f"{arguments.homes}: no transformer feeds bus {bus[at]}, which agent {agent[at]} is on"
        )
    warnings = {("trafo", index): f"has room for {kw:.1f} kW a home" for index, kw in too_small.items()}
    limits_kw, most_percent = signable_kw(rooms_kw), 100 * max(1, arguments.loading)
    for way, sign in enumerate((1, -1)):
        worst = WorstCase(network, bus, sign)
        try:
            limits_kw[way], overloaded = worst.lowered(limits_kw[way], sizes_kw[way], most_percent)
        except NoPowerFlow as error:
            print(f"Warning: no power flow has checked {COLUMNS[1 + way]}, so losses may overload: {error}")
            continue
        warnings = {each: f"can reach {percent:.0f}%" for each, percent in overloaded.items()} | warnings
    for (table, index), what in sorted(warnings.items()):
        print(
            f"Warning: transformer {index}{' (trafo3w)' * (table == 'trafo3w')} {what}. No home gets under "
            f"{LEAST_ENVELOPE_KW:g} kW, the least that the board signs, so it can still overload."
        )
    most_kw = most_hidden_kw(limits_kw[0])
    if cut := np.count_nonzero(limits_kw[0] > most_kw):
        limits_kw[0] = limits_kw[0].clip(max=most_kw)
        print(f"{cut:,} homes have more room, but get {most_kw:g} kW, since their bids would stand out.")
    rows = [f"{number},{kw[0]:g},{kw[1]:g}" for number, kw in zip(agent, limits_kw.T, strict=True)]
    with new_file(arguments.out) as draft:
        draft.write_text("\n".join([",".join(COLUMNS), *rows, ""]))
    print(f"Proposed {len(agent):,} envelopes. The board signs them with:")
    print(f"    hushgrid enroll DIR terms --envelopes {arguments.out}")
    return 0


def rooms_of_homes(
    network: Any, home_bus: Ints, sizes_kw: Floats, loading: float
) -> tuple[Floats, dict[int, float]]:
    """Returns each home's room, and by transformer any room that is less than the board signs.

    `sizes_kw` has the most that each home's devices can draw, and then the most that they can give.
    The rooms have that shape too, and are NaN for a home that no transformer feeds.
    """
    unsteered, rooms_kw, too_small = Unsteered(network), np.full(sizes_kw.shape, np.nan), {}
    for zone in zones_of(network):
        if not (zone.feeding and np.isin(home_bus, zone.buses).any()):
            continue
        for table, index in zone.feeding:
            if table == "trafo3w":
                raise BadInput(f"trafo3w {index} feeds homes: model it as two-winding transformers")
        feeding, homes = [index for _, index in zone.feeding], np.isin(home_bus, zone.behind)
        usable_kw = unsteered.rooms_kw(zone.behind, loading * _rating_kva(network.trafo.loc[feeding]))
        own_kw = [*map(_limit_kw, usable_kw, np.fmin(sizes_kw[:, homes], rooms_kw[:, homes]))]
        rooms_kw[:, homes] = np.fmin(rooms_kw[:, homes], np.array(own_kw)[:, None])
        if min(own_kw) < LEAST_ENVELOPE_KW:
            too_small[feeding[0]] = min(own_kw)
    return rooms_kw, too_small


def _rating_kva(feeding: Any) -> float:
    """Transformers in parallel share the load by their impedances, so the first to be full sets the limit."""
    admittance = feeding.sn_mva * feeding.parallel / feeding.vk_percent
    rating_kva = 1000 * float(
        admittance.sum(skipna=False) * (feeding.vk_percent * feeding.df).min(skipna=False)
    )
    if not 0 < rating_kva < math.inf:
        raise BadInput(f"trafo {feeding.index[0]}: give it sn_mva, vk_percent, parallel and df above 0")
    return rating_kva


def _limit_kw(room_kw: float, sizes_kw: Floats) -> float:
    """Infinite if every device fits."""
    for smaller, size_kw in enumerate(np.sort(sizes_kw).tolist()):
        if (share_kw := room_kw / (len(sizes_kw) - smaller)) < size_kw:
            return share_kw
        room_kw -= size_kw
    return math.inf


def _read_homes(path: Path) -> tuple[Ints, Ints, Floats]:
    """A size that is left empty is not known, and may be anything."""
    table = read_csv(path, ("agent", "bus", "draws_kw", "gives_kw"))
    agent, bus = table.whole_numbers("agent"), table.whole_numbers("bus")
    sizes_kw = np.array([table.numbers(name, empty=math.inf) for name in ("draws_kw", "gives_kw")])
    for row in np.flatnonzero((sizes_kw < 0).any(axis=0)).tolist():
        table.refuse(row, "a size must be at least 0 kW, or empty")
    for row in np.setdiff1d(np.arange(len(agent)), np.unique(agent, return_index=True)[1]).tolist():
        table.refuse(row, f"agent {agent[row]} is listed twice")
    if not len(agent):
        raise BadInput(f"{path}: it lists no homes")
    return agent, bus, sizes_kw


def _read_network(path: Path) -> Any:
    try:
        with path.open(encoding="utf-8-sig") as file:
            network = pandapower.from_json(file)
    except Exception as error:  # pandapower raises many kinds
        raise BadInput(f"{path}: not a network saved by pandapower.to_json: {error}") from error
    if not isinstance(network, pandapower.pandapowerNet):
        raise BadInput(f"{path}: not a network saved by pandapower.to_json")
    return network
