"""The cluster as Prometheus metrics. deploy/prometheus/alerts.yml is written against these names.

A value that this console does not know is absent, never zero. Counts of intervals are over the newest 288
records, so that they are the same on every coordinator and survive a restart.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from typing import get_args

from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from hushgrid.console.access import Keyring
from hushgrid.console.board import Board
from hushgrid.console.generators import live_units
from hushgrid.console.health_views import CoordinatorState
from hushgrid.console.problems.advice import ProblemCode
from hushgrid.console.views import Summary
from hushgrid.console.waterfall import STAGES
from hushgrid.protocol.times import IntervalTimes

_QUANTILES = (0.5, 0.99, 1.0)


class ClusterMetrics(Collector):
    def __init__(self, board: Board, keyring: Keyring) -> None:
        self._board = board
        self._keyring = keyring

    def collect(self) -> Iterator[Metric]:
        health = self._board.health
        found = {problem.code for problem in health.problems}
        problems = {code: code in found for code in get_args(ProblemCode)}
        yield _gauges("problem", "1 while this console sees the problem.", "code", problems)
        yield from _gauge("deadline_seconds", "How long an interval may take.", health.deadline_s)
        if health.newest:
            yield from _newest(health.newest)
            yield from self._recent()
        if health.coordinator:
            yield from _coordinator(health.coordinator)
        yield from self._generators()
        refused = {str(status): self._keyring.refused[status] for status in (401, 403)}
        yield _counters("http_refused", "Requests without the right token.", "status", refused)

    def _generators(self) -> Iterator[Metric]:
        live = live_units(self._board).items()
        read = {str(agent): units for agent, units in live if all(it.output_kw is not None for it in units)}
        output_kw = {agent: sum(unit.output_kw or 0.0 for unit in units) for agent, units in read.items()}
        yield _gauges(
            "generator_output_kw", "Its metered output, by its host's word.", "generator", output_kw
        )
        headroom_kw = {agent: sum(unit.headroom_kw for unit in units) for agent, units in read.items()}
        yield _gauges("generator_headroom_kw", "What it could still ramp up to.", "generator", headroom_kw)

    def _recent(self) -> Iterator[Metric]:
        records = self._board.records.recent.records
        outcomes = Counter(record.reason or record.status for record in records)
        about = "The newest 288 records: fresh, or the reason for being stale."
        yield _gauges("recent_intervals", about, "outcome", {"fresh": 0, **outcomes})
        fresh = [record for record in records if record.status == "fresh"]
        commit_s = _quantiles([record.committed_at - record.gate_closed_at for record in fresh])
        yield _gauges("recent_commit_seconds", "Gate closure to commit, when fresh.", "rank", commit_s)
        known = self._board.clearing_s
        clearing_s = _quantiles([known[record.interval] for record in fresh if record.interval in known])
        yield _gauges("recent_clearing_seconds", "Clearing time of the fresh intervals.", "rank", clearing_s)
        longest: dict[str, float] = {}
        for times in self._board.times.recent.values():
            longest |= {name: max(it, longest.get(name, 0.0)) for name, it in _by_step(times).items()}
        yield _gauges(
            "recent_longest_step_seconds", "The most that one interval spent on it.", "step", longest
        )
        if newest := self._board.times.newest():
            yield from _times(newest)


def _by_step(times: IntervalTimes) -> dict[str, float]:
    took_s: defaultdict[str, float] = defaultdict(float)
    for step in times.steps:
        took_s[step.name] += step.took_s
    return took_s


def _times(times: IntervalTimes) -> Iterator[Metric]:
    """No host is named, and the cell is a value, so that the number of series is fixed."""
    yield from _gauge("timed_interval", "The newest interval that has been delivered.", times.interval)
    yield _gauges("step_seconds", "What that interval spent on each step.", "step", _by_step(times))
    openings = sum(step.auditor_requests for step in times.steps if step.name == "opening")
    yield from _gauge("openings", "How often it asked the auditor to open a total.", openings)
    passes = [step for step in times.steps if step.cells and step.name == "summing"]
    cells = max(passes, key=lambda step: step.took_s).cells if passes else None
    if cells and (slowest := cells.slowest):
        yield from _gauge("slowest_cell", "The cell that answered last, in its longest pass.", slowest.cell)
        for which, cell in (("slowest", slowest), ("median", cells.median or slowest)):
            reached = ((stage.removesuffix("_s"), getattr(cell.times, stage)) for stage in STAGES)
            stages = {stage: at_s for stage, at_s in reached if at_s is not None}
            yield _gauges(
                f"{which}_cell_seconds", "From the gate to each stage of that pass.", "stage", stages
            )
        waited_s = max((wait.until_s - wait.from_s for wait in slowest.times.waits), default=0.0)
        yield from _gauge("slowest_cell_wait_seconds", "Its longest wait for one host.", waited_s)


def _newest(newest: Summary) -> Iterator[Metric]:
    values: dict[str, tuple[str, float | None]] = {
        "interval": ("The newest committed interval.", newest.interval),
        "committed_timestamp_seconds": ("When it was committed.", newest.committed_at),
        "price_per_mwh": ("Its price. A stale interval repeats the previous one.", newest.price),
        "homes_net_kw": ("The homes' net consumption.", newest.homes_kw),
        "generators_net_kw": ("The generators' total; generation is negative.", newest.generators_kw),
        "imbalance_kw": ("The size of a shortage (positive) or surplus.", newest.imbalance_kw),
        "import_kw": ("The scheduled import. Negative for export.", newest.import_kw),
        "target_kw": ("The import's target.", newest.target_kw),
        "limit_kw": ("The import's limit.", newest.limit_kw),
        "over_limit_kw": (
            "Import above its limit or, negative, export beyond its own.",
            newest.over_limit_kw,
        ),
        "residual_kw": ("The metered load that nobody schedules.", newest.residual_kw),
        "wholesale_price_per_mwh": ("The grid's price.", newest.wholesale_price),
        "homes_enrolled": ("Homes enrolled.", newest.homes_enrolled),
        "homes_left_out": ("Homes that did not take part.", newest.homes_left_out),
        "unscheduled_kw": ("Estimated net load of the homes left out.", newest.unscheduled_kw),
        "passes": ("Passes that the interval took.", newest.passes),
        "rounds": ("Rounds of all its passes.", newest.rounds),
        "commit_seconds": ("From gate closure to commit.", newest.commit_s),
        "clearing_seconds": ("From gate closure until the last host acted.", newest.clearing_s),
    }
    for name, (about, value) in values.items():
        yield from _gauge(name, about, value)


def _coordinator(state: CoordinatorState) -> Iterator[Metric]:
    yield from _gauge("leading", "1 if this coordinator leads.", state.leading)
    counts = {str(name): count for name, count in state.hosts.counts.items()}
    yield _gauges("hosts", "Hosts by state. Only the leader knows which are slow.", "state", counts)
    shares = {str(c.cell): c.up / hosts for c in state.cells if (hosts := c.up + c.slow + c.gone)}
    yield _gauges("cell_up_ratio", "Of a cell's hosts, the share that is up. Leader only.", "cell", shares)
    concentrators = {"up": len(state.concentrators.up), "gone": len(state.concentrators.gone)}
    yield _gauges("concentrators", "As this coordinator finds them.", "state", concentrators)
    replicas = {"up": len(state.auditor.up), "gone": len(state.auditor.gone)}
    yield _gauges(
        "auditor_replicas", "The auditor's replicas, as this coordinator finds them.", "state", replicas
    )
    brokers = state.brokers
    usable = {address: address in brokers.up for address in (*brokers.up, *brokers.down, *brokers.cut_off)}
    yield _gauges("broker_up", "0 if the broker is down, or cut off from the leader's.", "address", usable)
    serving = {str(number): sum(at in brokers.up for at in pair) for number, pair in enumerate(brokers.pairs)}
    yield _gauges("pair_brokers_up", "How many of a pair's brokers are up.", "pair", serving)
    if releases := state.releases:
        yield _gauges("release_hosts", "Connected hosts by release. Leader only.", "release", releases.hosts)
        speakers = {str(protocol): hosts for protocol, hosts in releases.speakers.items()}
        yield _gauges("protocol_hosts", "Connected hosts that speak each protocol.", "protocol", speakers)
        about = "Hosts that sit out, since they or their server don't speak their cell's protocol."
        yield from _gauge("other_protocol_hosts", about, releases.sitting_out)
    if state.device_checks:
        outcomes = state.device_checks.model_dump(exclude={"interval"})
        yield _gauges(
            "device_checks", "Participants, by what their own ratio said of the record.", "outcome", outcomes
        )
    yield _counters("dropped_messages", "Messages that this coordinator dropped.", "reason", state.dropped)


def _quantiles(values: list[float]) -> dict[str, float]:
    ranked = sorted(values)
    return {f"{share:g}": ranked[math.ceil(share * len(ranked)) - 1] for share in _QUANTILES if ranked}


def _gauge(name: str, about: str, value: float | None) -> Iterator[Metric]:
    if value is not None:
        yield GaugeMetricFamily(f"hushgrid_{name}", about, value)


def _gauges(name: str, about: str, label: str, values: Mapping[str, float]) -> Metric:
    return _fill(GaugeMetricFamily(f"hushgrid_{name}", about, labels=[label]), values)


def _counters(name: str, about: str, label: str, values: Mapping[str, float]) -> Metric:
    return _fill(CounterMetricFamily(f"hushgrid_{name}", about, labels=[label]), values)


def _fill(family: GaugeMetricFamily | CounterMetricFamily, values: Mapping[str, float]) -> Metric:
    for key, value in values.items():
        family.add_metric([key], value)
    return family
