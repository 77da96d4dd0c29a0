"""`summary.json`: what a run cost and how long its intervals took. docs/scenarios.md explains each key."""

from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from hushgrid.market.units import Floats
from hushgrid.protocol.record import Record
from hushgrid_testbed.cluster.meter import Meter
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.cluster.supervisor import Death


class Usage(msgspec.Struct, frozen=True):
    """Known only where the nodes ran on the launcher's machine."""

    cpu_s: float
    cpu_s_by_role: dict[str, float]
    cpu_ms_per_home_interval: float
    peak_memory_bytes: int
    memory_bytes: list[int]
    deaths: dict[str, int]
    crashes: dict[str, int]


class Summary(msgspec.Struct, frozen=True):
    homes: int
    hosts: int
    intervals: int
    stale: int
    deadline_s: float | None
    period_s: float | None
    bytes_per_home_mean: float
    bytes_per_home_max: float
    messages_per_home_mean: float | None
    clearing_s_median: float
    clearing_s_p99: float
    clearing_s_worst: float
    clearing_s: list[float]
    passes: list[int]
    rounds: list[int]
    openings: list[int]
    usage: Usage | None


def write_summary(
    run: RunFolder, records: Sequence[Record], clearing_s: Floats, usage: Usage | None
) -> Summary:
    plan = run.read_plan()
    bytes_mean, bytes_max, messages_mean = _sent_by_a_home(run, plan.hosts)
    openings = Counter(line["interval"] for line in read_lines(run.root / "openings.jsonl"))
    summary = Summary(
        homes=plan.homes,
        hosts=plan.hosts,
        intervals=len(records),
        stale=sum(record.status == "stale" for record in records),
        deadline_s=plan.deadline_s,
        period_s=plan.period_s,
        bytes_per_home_mean=bytes_mean,
        bytes_per_home_max=bytes_max,
        messages_per_home_mean=messages_mean if plan.field else None,
        clearing_s_median=float(np.quantile(clearing_s, 0.5, method="inverted_cdf")),
        clearing_s_p99=float(np.quantile(clearing_s, 0.99, method="inverted_cdf")),
        clearing_s_worst=float(clearing_s.max()),
        clearing_s=clearing_s.tolist(),
        passes=[record.passes for record in records],
        rounds=[record.rounds for record in records],
        openings=[openings[record.interval] for record in records],
        usage=usage,
    )
    (run.root / "summary.json").write_bytes(msgspec.json.format(msgspec.json.encode(summary)) + b"\n")
    return summary


def measure_usage(
    meter: Meter, deaths: Sequence[Death], records: Sequence[Record], clearing_s: Floats, homes: int
) -> Usage:
    gates_at = np.array([record.gate_closed_at for record in records])
    by_role = meter.cpu_s(gates_at[0], (gates_at + clearing_s).max())
    return Usage(
        cpu_s=sum(by_role.values()),
        cpu_s_by_role=by_role,
        cpu_ms_per_home_interval=1000 * sum(by_role.values()) / max(1, homes) / len(records),
        peak_memory_bytes=meter.peak_memory_bytes(),
        memory_bytes=meter.memory_bytes(gates_at, gates_at + clearing_s),
        deaths=Counter(death.name for death in deaths),
        crashes=Counter(death.name for death in deaths if death.crash),
    )


def _sent_by_a_home(run: RunFolder, hosts: int) -> tuple[float, float, float]:
    """The mean bytes, the most bytes, and the mean messages, in an interval.

    A host that was restarted counts one interval in several lines, whose bytes add up.
    """
    total = home_intervals = most = messages = 0
    for host in range(hosts):
        homes: dict[int, int] = {}
        busiest: Counter[int] = Counter()
        for line in read_lines(run.counts(host)):
            total += line["bytes"]
            messages += line.get("messages", 0)
            homes[line["interval"]] = line["homes"]
            busiest[line["interval"]] += line["bytes_max"]
        home_intervals += sum(homes.values())
        most = max([most, *busiest.values()])
    return total / max(1, home_intervals), most, messages / max(1, home_intervals)
