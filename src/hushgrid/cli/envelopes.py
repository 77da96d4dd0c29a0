"""`hushgrid envelopes`: the operator derives envelopes from a pandapower network, for the board to sign.

The homes behind a transformer all get the same envelope: the largest at which their devices fit into its
room, after the load that nobody steers. What a home's devices are too small to use goes to the others.
Only a home's nearest transformers count. The grid connection's target looks after those further up.
"""

import argparse
import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pandapower
from pandapower.topology import connected_components, create_nxgraph

from hushgrid.authority.terms import COLUMNS
from hushgrid.cli.unsteered import Unsteered
from hushgrid.market.terms import LEAST_ENVELOPE_KW
from hushgrid.market.units import Flags, Floats, Ints
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.files import new_file

USUAL_LOADING = 0.95
"""The rest is for losses, and for the larger current at a low voltage."""


class Share(NamedTuple):
    """Of one transformer, or of several that feed the same buses."""

    transformers: list[int]
    homes: Flags
    import_kw: float
    export_kw: float
    """For each of those homes. It may be less than the board signs, or even negative."""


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
    lines, placed = [",".join(COLUMNS)], np.zeros(len(agent), np.bool_)
    for share in shares(_read_network(arguments.network), bus, sizes_kw, arguments.loading):
        if (least_kw := min(share.import_kw, share.export_kw)) < LEAST_ENVELOPE_KW:
            print(
                f"Warning: transformer {share.transformers[0]} has room for {least_kw:.1f} kW a home. They "
                f"get {LEAST_ENVELOPE_KW:g}, the least that the board signs, so it can still overload."
            )
        import_kw, export_kw = signable_kw(share.import_kw), signable_kw(share.export_kw)
        lines += [f"{number},{import_kw:g},{export_kw:g}" for number in agent[share.homes]]
        placed |= share.homes
    if not placed.all():
        at = int(placed.argmin())
        raise BadInput(
            f"{arguments.homes}: no transformer feeds bus {bus[at]}, which agent {agent[at]} is on"
        )
    with new_file(arguments.out) as draft:
        draft.write_text("\n".join([*lines, ""]))
    print(f"Proposed {len(agent):,} envelopes. The board signs them with:")
    print(f"    hushgrid enroll DIR terms --envelopes {arguments.out}")
    return 0


def signable_kw(room_kw: float) -> float:
    return max(float(np.floor(10 * room_kw)) / 10, LEAST_ENVELOPE_KW)


def shares(network: Any, home_bus: Ints, sizes_kw: Floats, loading: float = USUAL_LOADING) -> Iterator[Share]:
    """`sizes_kw` has the most that each home's devices can draw, and then the most that they can give."""
    graph = create_nxgraph(network, include_trafos=False, include_trafo3ws=False)
    zones = list(connected_components(graph))
    transformers, three_winding = _connected(network, "trafo", "t"), _connected(network, "trafo3w", "t3")
    steps_down = [
        *zip(transformers.hv_bus, transformers.lv_bus, strict=True),
        *zip(three_winding.hv_bus, three_winding.mv_bus, strict=True),
        *zip(three_winding.hv_bus, three_winding.lv_bus, strict=True),
    ]
    unsteered = Unsteered(network)
    for buses in map(list, zones):
        if not (homes := np.isin(home_bus, buses)).any():
            continue
        for index in three_winding.index[three_winding.mv_bus.isin(buses) | three_winding.lv_bus.isin(buses)]:
            raise BadInput(f"trafo3w {index} feeds homes: model it as two-winding transformers")
        if len(feeding := transformers[transformers.lv_bus.isin(buses)]):
            rooms_kw = unsteered.rooms_kw(_behind(buses, zones, steps_down), loading * _rating_kva(feeding))
            yield Share(feeding.index.tolist(), homes, *map(_limit_kw, rooms_kw, sizes_kw[:, homes]))


def _connected(network: Any, table: str, switch_type: str) -> Any:
    """Returns the transformers of a table that are in service, and that no open switch cuts off."""
    switches, rows = network.switch, network[table]
    cut_off = switches.element[(switches.et == switch_type) & ~switches.closed]
    has_supply = rows.hv_bus.isin(network.bus.index[network.bus.in_service])
    # One open switch leaves the other two windings of a three-winding transformer connected.
    return rows[rows.in_service & has_supply & ((table == "trafo3w") | ~rows.index.isin(cut_off))]


def _behind(buses: list[int], zones: list[set[int]], steps_down: list[tuple[int, int]]) -> list[int]:
    """Returns these buses, and all that they feed through further transformers."""
    reached = set(buses)
    while fed := {low for high, low in steps_down if high in reached} - reached:
        reached.update(fed, *(zone for zone in zones if zone & fed))
    return list(reached)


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
