"""`hushgrid.clear`: one interval, cleared by the real protocol in the simulator."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Protocol, get_args

import numpy as np
import pyarrow as pa

from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.market.bids import MAX_ROWS, Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import MAX_AGENT_KW, MAX_FLEET_KW, MAX_PRICE, Flags, Index
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.messages import Consensus
from hushgrid.protocol.record import Record
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario.bid_file import BID_KINDS, bid_columns
from hushgrid_testbed.scenario.columns import Chunk, check_columns
from hushgrid_testbed.scenario.placement import spread
from hushgrid_testbed.scenario.ratings import fitting_ratings
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet

_HOSTS = 12


class Table(Protocol):
    """A table of pandas 2.2 or later, of Arrow, or of anything else that Arrow can read."""

    def __arrow_c_stream__(self, requested_schema: object = None) -> object: ...


@dataclass(frozen=True)
class Clearing:
    price: float
    """As committed: within 0.5% of the optimal price, or 0.01."""
    interpolated_price: float
    """On a straight line across the record's bracket, so exact unless a bid bends or steps within it."""
    setpoints: pa.Table
    """`agent`, `device` and `setpoint_kw`, in order of agent and device."""
    record: Record
    """As in the ledger, which numbers the agents from 0 in ascending order."""


class NotCleared(Exception):
    """The interval was refused, as in a shortage or a surplus."""

    def __init__(self, record: Record) -> None:
        size = "" if record.imbalance_kw is None else f" of {abs(record.imbalance_kw):g} kW"
        super().__init__(f"the market did not clear: {record.reason}{size}")
        self.record = record


def clear(
    bids: Table,
    generators: Iterable[int] = (),
    consensus: Consensus = "tree",
    *,
    price_floor: float = -1000.0,
    price_cap: float = 17500.0,
) -> Clearing:
    """Clear one interval. Every agent that is not among `generators` is a home.

    `bids` has the columns `agent`, `device`, `p_max_kw`, `p_min_kw`, `price_lo` and `price_hi`: see
    docs/scenarios.md. Raises `BadInput` for a mistake in the arguments, or else `NotCleared` if it must.
    """
    if consensus not in get_args(Consensus):
        raise BadInput(f"consensus is {consensus!r}, and must be {' or '.join(get_args(Consensus))}")
    if not -MAX_PRICE <= price_floor < price_cap <= MAX_PRICE:
        raise BadInput(f"price_floor must be below price_cap, and both within {MAX_PRICE:g} of zero")
    agents, rows = _read(bids)
    generator = _mark(agents, list(generators))
    host = spread(generator, min(_HOSTS, len(agents)))
    rating_kw = fitting_ratings([rows], len(agents))
    fleet = make_fleet(
        generator, host, float(price_floor), float(price_cap), min_homes=0, rating_kw=rating_kw
    )
    setup = Setup(fleet, lambda _: rows, Timetable(None, intervals=1), tuning=Tuning(consensus))
    cluster = Cluster(setup, seed=0)
    cluster.run()
    record = cluster.ledger.records[0]
    if (bracket := record.bracket) is None or record.status != "fresh":
        raise NotCleared(record)
    between = bracket.price_lo + bracket.fill * (bracket.price_hi - bracket.price_lo)
    interpolated = float(min(max(between, price_floor), price_cap))
    return Clearing(bracket.price, interpolated, _table(agents, cluster.setpoints(0)), record)


def _read(bids: Table) -> tuple[Index, Bids]:
    """The agents' numbers, ascending, and the rows with each agent's position among those."""
    try:
        table = pa.table(bids)
    except (pa.ArrowException, TypeError, ValueError) as error:
        raise BadInput(f"bids: must be a pandas or Arrow table: {error}") from error
    check_columns("bids", table.schema, BID_KINDS)
    if not table.num_rows:
        raise BadInput("bids: there are no rows")
    chunk = Chunk("bids", 0, table.combine_chunks().to_batches()[0])
    if "interval" in table.schema.names and len(table["interval"].unique()) > 1:
        raise BadInput("bids: it holds several intervals; select one")
    agents, position = np.unique(chunk.integers("agent"), return_inverse=True)
    names: dict[str, int] = {}
    columns = bid_columns(chunk, names)
    rows = Bids(tuple(names), position.astype(np.int32), *columns)
    if len(too_long := rows.agents_with_too_many_rows()):
        raise BadInput(f"bids: agent {agents[too_long[0]]} has over {MAX_ROWS:,} rows; merge some")
    if len(too_large := rows.unsound_agents()):
        raise BadInput(f"bids: agent {agents[too_large[0]]}'s rows add up to over {MAX_AGENT_KW:g} kW")
    if len(agents) > MAX_AGENTS or np.maximum(rows.p_max_kw, -rows.p_min_kw).sum() > MAX_FLEET_KW:
        raise BadInput(f"bids: a market holds up to {MAX_AGENTS} agents and {MAX_FLEET_KW:g} kW")
    return agents, rows


def _mark(agents: Index, generators: list[int]) -> Flags:
    known = set(agents.tolist())
    for agent in generators:
        if agent not in known:
            raise BadInput(f"generators: agent {agent!r} has no row in bids")
    return np.isin(agents, generators)


def _table(agents: Index, by_host: list[Setpoints]) -> pa.Table:
    tables = []
    for setpoints in by_host:
        device = pa.array(setpoints.names, pa.string()).take(setpoints.device)
        columns = {"agent": agents[setpoints.agent], "device": device, "setpoint_kw": setpoints.setpoint_kw}
        tables.append(pa.table(columns))
    return pa.concat_tables(tables).sort_by([("agent", "ascending"), ("device", "ascending")])
