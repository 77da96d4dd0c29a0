"""A run that keeps every promise, made by the central solver, for tests to tamper with."""

import json
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol.record import Record
from hushgrid_testbed.check.central import Curves, Imbalance, dispatch_kw, solve
from hushgrid_testbed.check.evidence import Acts, Fault, Terms
from hushgrid_testbed.check.judge import judge
from hushgrid_testbed.check.verdict import Verdict
from hushgrid_testbed.scenario.markets import Market
from hushgrid_testbed.scenario.scenario import Settings, write_scenario
from tests.records import with_lists


def curves_of(rows) -> Curves:
    return Curves(*np.array([row[2:] for row in rows], np.float64).reshape(-1, 4).T)


def generators_of(market: Market):
    return np.array(market.roles) == "generator"


def write_market(folder: Path, market: Market, **settings) -> Path:
    intervals = len(market.rows)
    limits = {"price_floor": market.price_floor, "price_cap": market.price_cap}
    bids = map(market.bids, range(intervals))
    write_scenario(folder, Settings(intervals=intervals, **limits, **settings), generators_of(market), bids)
    return folder


def with_hash(line: dict) -> dict:
    """Hashes a line of the ledger as the product does, which the judge must agree with."""
    fields = {name: value for name, value in line.items() if name in Record.__struct_fields__}
    for name in fields.keys() & {"generators", "offers", "steps"}:
        fields[name] = {int(agent): kw for agent, kw in line[name].items()}
    fields["outlooks"] = [SignedOutlook(*each) for each in line["outlooks"]]
    enrolled = [agent for first, last in line["enrolled"] for agent in range(first, last + 1)]
    record = with_lists(Record(**fields), line["left_out"], line["not_acted"], enrolled)
    return line | {"lists_root": record.lists_root, "hash": record.hash}


@dataclass
class Run:
    market: Market
    records: list[dict] = field(default_factory=list)
    rows: list[dict] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)

    def row(self, interval: int, agent: int, device: str) -> dict:
        wanted = (interval, agent, device)
        return next(r for r in self.rows if (r["interval"], r["agent"], r["device"]) == wanted)

    def rechain(self) -> None:
        """What a forger would do after changing a record."""
        previous = None
        for record in self.records:
            record.update(with_hash(record | {"prev_hash": previous}))
            previous = record["hash"]
        hashes = {record["interval"]: record["hash"] for record in self.records}
        for row in self.rows:
            row["hash"] = hashes.get(row["interval"], row["hash"])

    def judge(self, **terms) -> Verdict:
        market = self.market
        limits = (len(market.rows), market.price_floor, market.price_cap)
        all_terms = Terms(generators_of(market), *limits, **terms)
        return judge(all_terms, self.records, market.bids, self._acts, self.faults)

    def write(self, folder: Path) -> Path:
        (folder / "setpoints").mkdir(parents=True)
        (folder / "ledger.jsonl").write_text("".join(json.dumps(line) + "\n" for line in self.records))
        faults = [
            {"interval": f.interval, "kind": f.kind, "agents": f.agents, "at": 0.0} for f in self.faults
        ]
        (folder / "faults.jsonl").write_text("".join(json.dumps(line) + "\n" for line in faults))
        (folder / "openings.jsonl").write_text("".join(json.dumps(line) + "\n" for line in self._openings()))
        for part in range(2):
            pq.write_table(pa.Table.from_pylist(self.rows[part::2]), folder / f"setpoints/{part}.parquet")
        return folder

    def _openings(self) -> Iterator[dict]:
        for record in self.records:
            homes = np.count_nonzero(~np.delete(generators_of(self.market), record["left_out"]))
            for price in (record["price_lo"], record["price_hi"]) if record["status"] == "fresh" else ():
                yield {"interval": record["interval"], "pass": 1, "price": price, "homes": int(homes)}

    def _acts(self, interval: int) -> Acts:
        """As if each device had a host to itself."""
        rows = [row for row in self.rows if row["interval"] == interval]
        own_price = np.array([row["own_price"] for row in rows], np.float64)
        return replace(Acts.from_journals([_entry(row) for row in rows]), own_price=own_price)


def _entry(row: dict) -> Setpoints:
    acted_at = math.nan if row["acted_at"] is None else row["acted_at"]
    values = (row["agent"], 0, row["setpoint_kw"], row["stale"], False, acted_at)
    kinds = (np.int32, np.int32, np.float64, np.int32, np.bool_, np.float64)
    columns = (np.array([value], kind) for value, kind in zip(values, kinds, strict=True))
    return Setpoints(row["interval"], row["hash"], None, (row["device"],), *columns)


def correct_run(
    market: Market, left_out: Mapping[int, Sequence[int]] | None = None, late: Sequence[int] = ()
) -> Run:
    """Agents that are left out have crashed, and `late` intervals have no leader until their deadline."""
    run, held = Run(market), {}
    for interval, rows in enumerate(market.rows):
        absent = list((left_out or {}).get(interval, ()))
        if absent:
            run.faults.append(Fault(interval, "agent_crash", absent))
        if interval in late:
            run.faults.append(Fault(interval, "coordinator_kill"))
        fresh_kw = _commit(run, interval, absent, interval in late)
        held = _hold(rows, fresh_kw, held)
        acted = {"acted_at": run.records[-1]["committed_at"] + 0.5, "hash": run.records[-1]["hash"]}
        run.rows += [
            {"interval": interval, "agent": agent, "device": device, "setpoint_kw": kw, "stale": age > 0}
            | {"own_price": None if age else run.records[-1]["price"]}
            | acted
            for (agent, device), (kw, age) in held.items()
        ]
    return run


def _commit(run: Run, interval: int, absent: list[int], late: bool) -> dict:
    market, before = run.market, run.records[-1] if run.records else {}
    rows = [row for row in market.rows[interval] if row.agent not in absent]
    curves, fresh_kw = curves_of(rows), {}
    answer = solve(curves, market.price_floor, market.price_cap)
    fields = {name: before[name] for name in ("price", "homes_kw", "generators") if before}
    if late:
        fields, absent = fields | {"status": "stale", "reason": "deadline"}, []
    elif isinstance(answer, Imbalance):
        fields |= {"status": "stale", "reason": answer.reason, "imbalance_kw": answer.net_kw}
    else:
        agent_kw = [0.0] * len(market.roles)
        for row, kw in zip(rows, dispatch_kw(curves, answer.middle).tolist(), strict=True):
            fresh_kw[row[:2]] = fresh_kw.get(row[:2], 0.0) + kw
            agent_kw[row.agent] += kw
        generators = {
            a: agent_kw[a] for a in np.flatnonzero(generators_of(market)).tolist() if a not in absent
        }
        low, high = math.nextafter(answer.middle, -math.inf), math.nextafter(answer.middle, math.inf)
        from_kw, to_kw = curves.most_kw(low), curves.most_kw(high)
        room_kw = float((from_kw - to_kw).sum())
        fill = min(max(float(from_kw.sum()) / room_kw, 0.0), 1.0) if room_kw else 0.0
        fields = {"status": "fresh", "price": answer.middle, "generators": generators, "consensus": "tree"}
        fields |= {"homes_kw": sum(agent_kw) - sum(generators.values()), "fill": fill}
        fields |= {"price_lo": low, "price_hi": high, "countersignature": "c5"}
        fields |= {"total_lo_kw": float(from_kw.sum()), "total_hi_kw": float(to_kw.sum()), "bound_kw": 0.0}
    homes = ~generators_of(market)
    fields |= {"homes_enrolled": int(homes.sum()), "passes": int(not late)}
    fields |= {"homes": 0 if late else int(np.delete(homes, absent).sum())}
    times = {"gate_closed_at": 1000.0 + 300 * interval, "committed_at": 1002.0 + 301 * interval}
    record = Record(interval=interval, prev_hash=before.get("hash"), **times, **fields)
    run.records.append(with_lists(record, absent, enrolled=range(len(homes))).to_json())
    return fresh_kw


def _hold(rows, fresh_kw: dict, held: dict) -> dict:
    """Each device's setpoint, and for how many intervals it has been stale."""
    limits: dict = {}
    for row in rows:
        least_kw, most_kw = limits.get(row[:2], (0.0, 0.0))
        limits[row[:2]] = (least_kw + row.p_min_kw, most_kw + row.p_max_kw)
    now = {}
    for device, (least_kw, most_kw) in limits.items():
        last_kw, age = held.get(device, (0.0, 12))
        kept = (min(max(last_kw if age < 12 else 0.0, least_kw), most_kw), age + 1)
        now[device] = (fresh_kw[device], 0) if device in fresh_kw else kept
    return now
