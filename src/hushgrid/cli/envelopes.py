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

from hushgrid.cli.terms import COLUMNS, read_rows
from hushgrid.market.terms import LEAST_ENVELOPE_KW
from hushgrid.market.units import Flags, Floats, Ints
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
        help="from pandapower.to_json; its loads and static generators are the unsteered ones, at their peak",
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
    switches = network.switch
    cut_off = switches.element[(switches.et == "t") & ~switches.closed]
    transformers = network.trafo[network.trafo.in_service & ~network.trafo.index.isin(cut_off)]
    for buses in map(list, connected_components(graph)):
        feeding, homes = transformers[transformers.lv_bus.isin(buses)], np.isin(home_bus, buses)
        if len(feeding) and homes.any():
            usable_kva = 1000 * loading * float((feeding.sn_mva * feeding.parallel * feeding.df).sum())
            room_kw = (_room_kw(usable_kva, table, buses) for table in (network.load, network.sgen))
            yield Share(feeding.index.tolist(), homes, *map(_limit_kw, room_kw, sizes_kw[:, homes]))


def _limit_kw(room_kw: float, sizes_kw: Floats) -> float:
    """Infinite if every device fits."""
    for smaller, size_kw in enumerate(np.sort(sizes_kw).tolist()):
        if (share_kw := room_kw / (len(sizes_kw) - smaller)) < size_kw:
            return share_kw
        room_kw -= size_kw
    return math.inf


def _room_kw(usable_kva: float, unsteered: Any, buses: list[int]) -> float:
    own = unsteered[unsteered.in_service & unsteered.bus.isin(buses)]
    power_kw, reactive_kvar = (1000 * float((own[name] * own.scaling).sum()) for name in ("p_mw", "q_mvar"))
    return math.sqrt(max(usable_kva**2 - reactive_kvar**2, 0.0)) - power_kw


def _read_homes(path: Path) -> tuple[Ints, Ints, Floats]:
    """A size that is left empty is not known, and may be anything."""
    places, sizes_kw = [], []
    for where, row in read_rows(path, ("agent", "bus", "draws_kw", "gives_kw")):
        try:
            places.append([np.int64(cell) for cell in row[:2]])
            sizes_kw.append([float(cell or "inf") for cell in row[2:]])
        except (ValueError, OverflowError) as error:
            raise BadInput(f"{where}: give an agent's number, its bus's index, and two sizes") from error
        if not all(size_kw >= 0 for size_kw in sizes_kw[-1]):
            raise BadInput(f"{where}: a size must be at least 0 kW, or empty")
    agent, bus = np.array(places, np.int64).reshape(-1, 2).T
    return agent, bus, np.array(sizes_kw).reshape(-1, 2).T


def _read_network(path: Path) -> Any:
    try:
        with path.open() as file:
            network = pandapower.from_json(file)
    except Exception as error:  # pandapower raises many kinds
        raise BadInput(f"{path}: not a network saved by pandapower.to_json: {error}") from error
    if not isinstance(network, pandapower.pandapowerNet):
        raise BadInput(f"{path}: not a network saved by pandapower.to_json")
    return network
