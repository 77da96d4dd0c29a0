"""Says where a run's time went, as Markdown. All times are seconds after an interval's gate."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.machines.logbook import Reply
from benchmarks.machines.measured import Measured

_STAGES = {
    "asked_s": "asked",
    "begun_s": "every `Begin` sent",
    "most_bids_s": "seven eighths of the bids",
    "all_bids_s": "all bids",
    "all_rows_s": "all rows and keys",
    "seals_s": "the auditor's seals",
}
_MOST = 0.9


class _Phase(NamedTuple):
    name: str
    ends_s: Sequence[float]
    """For each cell, or for each process of homes."""
    machines: Sequence[int]
    """Likewise."""


def tables(run: Measured, intervals: Sequence[int]) -> Iterator[str]:
    """With no `intervals`, the details are of the median one and the slowest, before any strike."""
    first_struck = next(filter(run.strike_in, range(1, len(run.records))), None)
    ranked = np.argsort(run.clearing_s[:first_struck]).tolist()
    yield from _every_interval(run)
    yield from _steps(run, ranked)
    yield from _waits(run, ranked)
    for interval in intervals or dict.fromkeys([ranked[(len(ranked) - 1) // 2], ranked[-1]]):
        yield f"## Interval {interval}, which took {run.clearing_s[interval]:.2f} s\n"
        if times := run.times.get(interval):
            steps = (f"{step.name} {step.took_s:.2f}" for step in times.steps if step.took_s >= 0.005)
            yield f"The leader's steps: {', '.join(steps)}.\n"
        yield from _phases(run, interval)
        yield from _the_last(run, interval)
        yield from _roles(run, interval)


def _every_interval(run: Measured) -> Iterator[str]:
    def row(interval: int) -> Iterable[object]:
        record, took_s = run.records[interval], run.clearing_s[interval]
        agents, after_s = run.acts(interval)
        busy_s = [_busy_ms(run, n, interval, 0, took_s) / 1000 for n in run.samples]
        cores = [run.layout.machines[n].cores for n in run.samples]
        yield from (interval, run.strike_in(interval), record.status, record.passes, len(record.left_out))
        yield len(run.healthy_left_out(interval))
        yield (record.committed_at - record.gate_closed_at)
        yield from np.quantile(after_s, [0.5, 0.99]) if len(after_s) else ("", "")
        yield from (took_s, round(sum(busy_s)), sum(busy_s) / sum(cores), max(np.divide(busy_s, cores)))
        last_cells = [max(each, key=lambda reply: reply.at) for each in run.answers(interval)[-1:]]
        of_the_cell = [f"concentrator-{reply.concentrator}" for reply in last_cells]
        of_the_home = [f"host-{run.process[agents[after_s.argmax()]]}"] if len(agents) else []
        for names in (of_the_cell, of_the_home):
            yield "".join(_machine(run, run.machine_of[name], interval) for name in names)

    titles = (
        "interval",
        "strike",
        "record",
        "passes",
        "left out",
        "healthy ones",
        "commit",
        "typical home",
        "slowest 1%",
        "last home",
    )
    costs = "core-seconds", "over all cores", "on the busiest machine", "last cell on", "last home on"
    return _table((*titles, *costs), map(row, range(len(run.records))))


def _steps(run: Measured, intervals: Sequence[int]) -> Iterator[str]:
    took_s = defaultdict[str, Counter[int]](Counter)
    for interval in run.times.keys() & {*intervals}:
        for step in run.times[interval].steps:
            took_s[step.name][interval] += step.took_s
    rows = ((name, len(own), *np.quantile([*own.values()], [0, 0.5, 1])) for name, own in took_s.items())
    return _table(("the leader's step", "intervals", "least", "median", "most"), rows)


def _waits(run: Measured, intervals: Sequence[int]) -> Iterator[str]:
    """Counts each cell's longest wait in each interval's last pass."""
    ended_s, of_the_last = defaultdict[str, list[float]](list), Counter[str]()
    for interval in intervals:
        for replies in run.answers(interval)[-1:]:
            for reply in replies:
                after_s = reply.at - run.records[interval].gate_closed_at
                ended_s[_waited_for(run, interval, reply)].append(after_s)
            of_the_last[_waited_for(run, interval, max(replies, key=lambda reply: reply.at))] += 1
    commonest_first = sorted(ended_s.items(), key=lambda each: -len(each[1]))
    rows = ((what, len(own), of_the_last[what], _spread(own)) for what, own in commonest_first)
    return _table(("a cell's longest wait", "cells", "last cells", "their sums: half, 90%, last"), rows)


def _machine(run: Measured, number: int, interval: int) -> str:
    took_s = run.clearing_s[interval]
    stolen_s = run.used(number, "machine stolen_ms", interval, 0, took_s) / 1000
    return f"machine {number} ({stolen_s / took_s / run.layout.machines[number].cores:.0%} stolen)"


def _phases(run: Measured, interval: int) -> Iterator[str]:
    """A phase's shares run from when 90% had ended the one before until 90% had ended it."""
    machines, record = run.layout.machines, run.records[interval]
    of_cells = [n for n in run.samples if machines[n].concentrators or machines[n].emulators]
    checking = [n for n in run.samples if machines[n].workers]
    phases = [phase for replies in run.answers(interval) for phase in _stages(run, interval, replies)]
    phases.append(_Phase("the record is committed", [record.committed_at - record.gate_closed_at], [0]))
    agents, after_s = run.acts(interval)
    last_s = _latest(run.process[agents].tolist(), after_s)
    places = [run.machine_of[f"host-{process}"] for process in last_s]
    phases += [_Phase("all homes have acted", [*last_s.values()], places)] if last_s else []
    rows, from_s = [], 0.0
    for name, ends_s, places in phases:
        until_s = max(from_s + 0.01, float(np.quantile(ends_s, _MOST)))
        shares, workers = (_shares(run, each, interval, from_s, until_s) for each in (of_cells, checking))
        leader = run.cpu_ms(f"coordinator-{record.coordinator}", interval, from_s, until_s)
        busy = [sum(workers[:4]), leader / 1000 / (until_s - from_s)]
        percents = [f"{share:.0%}" for share in (*shares, *busy)]
        rows.append((name, _spread(ends_s), _spread([*_latest(places, ends_s).values()]), *percents))
        from_s = until_s
    shares_of = "computing", "kernel", "no node's", "stolen", "disk", "idle", "workers busy", "leader busy"
    return _table(("phase", "cells: half, 90%, last", "machines", *shares_of), rows)


def _stages(run: Measured, interval: int, replies: Sequence[Reply]) -> Iterator[_Phase]:
    places = [run.machine_of[f"concentrator-{reply.concentrator}"] for reply in replies]
    for key, name in _STAGES.items():
        ends_s = [getattr(reply.times, key) for reply in replies]
        if known := [each for each in zip(ends_s, places, strict=True) if each[0] is not None]:
            yield _Phase(name, *zip(*known, strict=True))
    gate_at = run.records[interval].gate_closed_at
    yield _Phase(f"**the leader has {len(replies)} sums**", [each.at - gate_at for each in replies], places)


def _shares(run: Measured, machines: Sequence[int], interval: int, *span_s: float) -> list[float]:
    """Of all their cores: the nodes' code, the kernel for them, other work, the hypervisor, a disk, none."""

    def total(counters: Iterable[tuple[int, str]]) -> float:
        return sum(run.used(n, counter, interval, *span_s) for n, counter in counters)

    nodes = [(n, name) for n in machines for name in run.layout.machines[n].names]
    own, kernel = (total((n, f"{name} {what}") for n, name in nodes) for what in ("user_ms", "kernel_ms"))
    kinds = "stolen_ms", "disk_ms", "idle_ms"
    unused = [total((n, f"machine {what}") for n in machines) for what in kinds]
    rest = sum(_busy_ms(run, n, interval, *span_s) for n in machines) - own - kernel
    parts = [own, kernel, max(0.0, rest), *unused]
    return [part / (sum(parts) or 1) for part in parts]


def _the_last(run: Measured, interval: int) -> Iterator[str]:
    took_s, record = run.clearing_s[interval], run.records[interval]

    for replies in run.answers(interval):
        last = sorted(replies, key=lambda reply: reply.at)[int(_MOST * len(replies)) :]
        usual_ms = np.median(
            [run.cpu_ms(f"concentrator-{it.concentrator}", interval, 0, took_s) for it in replies]
        )
        name = f"concentrator-{last[-1].concentrator}"
        reasons = Counter(_waited_for(run, interval, reply) for reply in last)
        yield (
            f"- The longest waits of the last tenth of {len(replies)} cells: {_counted(reasons)}."
            f" The very last was on {_machine(run, run.machine_of[name], interval)}, and took"
            f" {run.cpu_ms(name, interval, 0, took_s) / max(1, usual_ms):.1f} times the median CPU."
            f" It waited longest for {_waited_for(run, interval, last[-1])}."
        )
    agents, after_s = run.acts(interval)
    for title, count in (("1% of homes", len(agents) // 100), ("20 homes", 20)) if len(agents) else ():
        last_homes = agents[np.argsort(-after_s)[:count]].tolist()
        kinds = Counter(run.kind_of(home, interval) for home in last_homes)
        places = Counter(run.machine_of[f"host-{process}"] for process in run.process[last_homes])
        places = Counter({_machine(run, n, interval): count for n, count in places.items()})
        yield f"- The last {title} to act: {_counted(kinds)}. Most were on {_counted(places)}."
    yield f"- {len(record.left_out):,} agents were left out.\n"


def _waited_for(run: Measured, interval: int, reply: Reply) -> str:
    if not (reply.times and reply.times.waits):
        return "no one host"
    wait = max(reply.times.waits, key=lambda each: each.until_s - each.from_s)
    return f"a {run.kind_of(wait.host, interval)} home's {wait.owed} ({wait.outcome.replace('_', ' ')})"


def _roles(run: Measured, interval: int) -> Iterator[str]:
    took_s, homes = run.clearing_s[interval], run.layout.recipe.homes
    earlier = run.records[max(0, interval - 1)]
    ended_at = earlier.gate_closed_at + run.clearing_s[earlier.interval]
    before_s = min(0.0, ended_at - run.records[interval].gate_closed_at)
    by_role = defaultdict[str, list[str]](list)
    for name in (name for name, machine in run.machine_of.items() if machine in run.samples):
        by_role[run.role_of(name)].append(name)

    def row(role: str) -> Iterable[object]:
        names = by_role[role]
        before_ms = sum(run.cpu_ms(name, interval, before_s, 0) for name in names)
        cpu_ms = [run.cpu_ms(name, interval, 0, took_s) for name in names]
        queued_ms = [
            run.used(run.machine_of[name], f"{name} queued_ms", interval, 0, took_s) for name in names
        ]
        peak_mb = max(run.samples[run.machine_of[name]].peak_mb.get(name, 0) for name in names)
        yield from (role, len(names), f"{before_ms / homes:.3f}", f"{sum(cpu_ms) / homes:.3f}")
        yield from (np.median(cpu_ms) / 1000, max(cpu_ms) / 1000, np.median(queued_ms) / 1000, peak_mb)

    titles = (
        "CPU ms a home: before the gate",
        "after",
        "CPU s: median process",
        "busiest",
        "waiting for a core",
    )
    yield from _table(("role", "processes", *titles, "most MB"), map(row, by_role))
    yield from _lines(run, interval)


def _lines(run: Measured, interval: int) -> Iterator[str]:
    """A machine's line is its busiest interface but the loopback."""
    by_kind = defaultdict[str, list[list[float]]](list)
    for n, samples in run.samples.items():
        lines = {name.split()[0] for name in samples.rises if name.endswith(" kb_in")} - {"lo"}
        counters = [[f"{line} {way}" for line in lines] for way in ("kb_in", "kb_out")]
        in_mb, out_mb = (
            max((run.used(n, each, interval, 0, run.clearing_s[interval]) / 1000 for each in way), default=0)
            for way in counters
        )
        resent = run.used(n, "machine segments_resent", interval, 0, run.clearing_s[interval])
        roles = dict.fromkeys(map(run.role_of, run.layout.machines[n].names))
        by_kind[", ".join(roles)].append([in_mb, out_mb, resent])
    rows = ((kind, len(own), *(round(most) for most in np.max(own, axis=0))) for kind, own in by_kind.items())
    return _table(("machines with", "count", "most MB in", "most MB out", "most segments sent again"), rows)


def _busy_ms(run: Measured, machine: int, interval: int, *span_s: float) -> float:
    kinds = "user_ms", "kernel_ms"
    return sum(run.used(machine, f"machine {kind}", interval, *span_s) for kind in kinds)


def _latest(groups: Iterable[int], times_s: Iterable[float]) -> dict[int, float]:
    return {group: at_s for at_s, group in sorted(zip(times_s, groups, strict=True))}


def _spread(ends_s: Sequence[float]) -> str:
    return ", ".join(
        f"{each:.2f}" for each in np.quantile(ends_s, [0.5, _MOST, 1] if len(ends_s) > 1 else [1])
    )


def _counted(counts: Counter[str]) -> str:
    return "; ".join(f"{what}, {count:,}" for what, count in counts.most_common(4))


def _table(titles: Sequence[str], rows: Iterable[Iterable[object]]) -> Iterator[str]:
    yield f"| {' | '.join(titles)} |"
    yield "|---" * len(titles) + "|"
    for row in rows:
        yield f"| {' | '.join(f'{each:.2f}' if isinstance(each, float) else str(each) for each in row)} |"
    yield ""
