"""A SimBench grid of 2034, from its high-voltage connection down to every house.

A home is a bus with a household load. It keeps SimBench's load and solar panels, and gets the town's
batteries, heat pumps and cars in place of SimBench's. Other loads and roofs are outside the market.
SimBench's storage and its generators at medium voltage are left out.

SimBench gives all households one of five profiles, so their total jumps by half within a quarter of an hour.
Unless they are to be `in_step` like that, each load follows its profile in one of eight winter weeks.
"""

import copy

import numpy as np
import pandapower
import simbench
from pandapower.topology import connected_components, create_nxgraph
from scipy import sparse

from benchmarks.closed_loop.day import FIRST_HOUR
from benchmarks.closed_loop.week.district import INTERVALS, District
from hushgrid.cli.envelopes import rooms_of_homes
from hushgrid.cli.power_flow import signable_kw
from hushgrid.market.units import Floats

_LOW_VOLTAGE = 7
_FIRST_DAY = 8
"""From 0. It is Saturday 9 January."""
_WEEKS = 8
_QUARTERS_A_WEEK = 7 * 96
_REPLACED = ("Air_", "Soil_", "HLS_")


class Network:
    def __init__(
        self,
        grid: str,
        seed: int,
        in_step: bool = False,
        first_day: int = _FIRST_DAY,
        intervals: int = INTERVALS,
    ) -> None:
        self.seed = seed
        self._net = net = simbench.get_simbench_net(f"1-MVLV-{grid}-all-2-sw")
        is_household = net.load.profile.str.startswith("H0")
        self._home_bus = np.unique(net.load.bus[is_household])
        replaced = net.load.bus.isin(self._home_bus) & net.load.profile.str.startswith(_REPLACED)
        roofs = net.sgen[net.sgen.voltLvl == _LOW_VOLTAGE]
        at_home = roofs.bus.isin(self._home_bus)
        loads, sun = (net.profiles[kind].drop(columns="time") for kind in ("load", "renewables"))
        weeks = 1 if in_step else _WEEKS
        later = [np.roll(loads.to_numpy(), -_QUARTERS_A_WEEK * week, axis=0) for week in range(weeks)]
        self._year = np.hstack([*later, sun.to_numpy()], dtype=np.float32)
        self._columns = [f"{name} {week}" for week in range(weeks) for name in loads.columns]
        self._columns += [f"{name} 0" for name in sun.columns]
        net.load["week"] = np.random.default_rng([seed, 11]).integers(weeks, size=len(net.load))
        roofs = roofs.assign(week=0)
        self._households = self._weights(net.load[is_household], "p_mw", "_pload")
        self._businesses = self._weights(net.load[~is_household & ~replaced], "p_mw", "_pload")
        self._reactive = self._weights(net.load[~replaced], "q_mvar", "_qload")
        self._home_roofs, self._other_roofs = (
            self._weights(roofs[own], "p_mw") for own in (at_home, ~at_home)
        )
        quarters = 4 * (24 * first_day + FIRST_HOUR) + np.arange(intervals + 2) / 3
        self._profiles = np.column_stack(
            [np.interp(quarters % len(each), np.arange(len(each)), each) for each in self._year.T]
        )
        for table in net.load, net.sgen, net.storage:
            table.drop(table.index, inplace=True)
        del net["profiles"]
        pandapower.create_loads(net, net.bus.index, 0.0)
        pandapower.runpp(net, numba=False)

    def district(self) -> District:
        arrays = []
        for weights in self._households, self._home_roofs:
            by_home = weights[self._net.bus.index.get_indexer(self._home_bus)].toarray()
            used = by_home.any(axis=0)
            arrays += [self._profiles[:, used], by_home[:, used]]
        return District(*arrays, self.seed)

    def others_kw(self) -> Floats:
        """The net load outside the market at each gate, with no losses."""
        return self._profiles @ np.asarray((self._businesses - self._other_roofs).sum(axis=0)).ravel()

    def flow(self, interval: int, home_kw: Floats) -> tuple[float, float, Floats]:
        """The import, the load outside the market, and each transformer's loading in percent."""
        net, profile = self._net, self._profiles[interval : interval + 2].mean(axis=0)
        businesses_kw = self._businesses @ profile
        bus_kw = businesses_kw - self._other_roofs @ profile
        bus_kw[net.bus.index.get_indexer(self._home_bus)] += home_kw
        net.load["p_mw"], net.load["q_mvar"] = bus_kw / 1000, self._reactive @ profile / 1000
        pandapower.runpp(net, numba=False, recycle={"bus_pq": True, "trafo": False, "gen": False})
        loading = net.res_trafo.loading_percent.to_numpy().copy()
        return 1000 * float(net.res_ext_grid.p_mw.sum()), float(businesses_kw.sum()), loading

    def envelopes_kw(self, sizes_kw: Floats, loading: float) -> Floats:
        """As `hushgrid envelopes` derives them from each street's peak of the year, before its power flow."""
        net = copy.deepcopy(self._net)
        pandapower.create_sgens(net, net.bus.index, 0.0)
        loads = self._households + self._businesses
        for buses in connected_components(create_nxgraph(net, include_trafos=False)):
            rows = net.bus.index.get_indexer(list(buses))
            peak = self._year[(self._year @ loads[rows].sum(axis=0).astype(np.float32)).argmax()]
            net.load.loc[net.load.index[rows], "p_mw"] = loads[rows] @ peak / 1000
            net.load.loc[net.load.index[rows], "q_mvar"] = self._reactive[rows] @ peak / 1000
            net.sgen.loc[net.sgen.index[rows], "p_mw"] = self._other_roofs[rows].sum(axis=1) / 1000
        return signable_kw(rooms_of_homes(net, self._home_bus, sizes_kw, loading)[0])

    def _weights(self, table, column: str, suffix: str = "") -> sparse.csr_array:
        """In kW, by bus and profile."""
        rows = self._net.bus.index.get_indexer(table.bus)
        columns = [self._columns.index(f"{row.profile}{suffix} {row.week}") for row in table.itertuples()]
        return sparse.csr_array(
            (1000 * table[column], (rows, columns)), (len(self._net.bus), len(self._columns))
        )
