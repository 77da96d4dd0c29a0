"""What `hushgrid run` prints: a line for each interval, and word of anything that holds the run up.

A line waits briefly for the leader to learn when the last host acted. Without that it shows the time to
the commit, marked with a "+". The exact times are in `summary.json`.
"""

import sys
import time
from collections.abc import Iterator
from contextlib import suppress

import msgspec
import numpy as np

from hushgrid.protocol.coordinator.health import Health
from hushgrid.protocol.record import Record
from hushgrid.services.coordinator.config import HEALTH_FILE
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.summary import Summary

HEADING = "interval  price/MWh      homes kW       taking part  passes  rounds      time"

_LINE_PATIENCE_S = 3.0
_NOTICE_EVERY_S = 30.0


class _HealthFile(msgspec.Struct):
    health: Health


class Progress:
    def __init__(self, launcher: Launcher):
        self._launcher = launcher
        self._shown = self._deaths_seen = 0
        self._clearing_s: dict[int, float] = {}
        self._quiet_since_s = time.monotonic()

    def update(self) -> None:
        records, deaths = self._launcher.records, self._launcher.nodes.deaths[self._deaths_seen :]
        self._deaths_seen += len(deaths)
        for death in deaths:
            if death.crash:
                say(f"{death.name} failed with status {death.code}: see {self._launcher.run.log(death.name)}")
        if self._shown < len(records):
            self._clearing_s = {k: v for health in self._healths() for k, v in health.clearing_s.items()}
        for record in records[self._shown :]:
            clearing_s = self._clearing_s.get(record.interval)
            if clearing_s is None and time.time() < record.committed_at + _LINE_PATIENCE_S:
                break
            say(interval_line(record, clearing_s, self._launcher.scenario.agents))
            self._shown, self._quiet_since_s = self._shown + 1, time.monotonic()
        if time.monotonic() > self._quiet_since_s + _NOTICE_EVERY_S + (self._launcher.options.period_s or 0):
            self._explain_wait()

    def flush(self) -> None:
        """Print the lines that are still waiting."""
        give_up_s = time.monotonic() + 2 * _LINE_PATIENCE_S
        while self._shown < len(self._launcher.records) and time.monotonic() < give_up_s:
            time.sleep(0.05)
            self.update()

    def _explain_wait(self) -> None:
        done = self._shown == self._launcher.scenario.settings.intervals
        problems = {health.problem for health in self._healths() if health.problem}
        awaited = "every host to get the last record" if done else f"interval {self._shown}"
        say("; ".join([f"still waiting for {awaited}", *sorted(problems)]))
        self._quiet_since_s = time.monotonic()

    def _healths(self) -> list[Health]:
        healths = []
        for number in range(self._launcher.options.coordinators):
            path = self._launcher.run.disk(f"coordinator-{number}") / HEALTH_FILE
            with suppress(OSError, msgspec.DecodeError):
                healths.append(msgspec.json.decode(path.read_bytes(), type=_HealthFile).health)
        return healths


def say(line: str) -> None:
    print(line, flush=True)


def interval_line(record: Record, clearing_s: float | None, agents: int) -> str:
    took = (
        f"{record.committed_at - record.gate_closed_at:.2f}+s"
        if clearing_s is None
        else f"{clearing_s:.2f} s"
    )
    effort = f"{record.passes:7} {record.rounds:7} {took:>9}"
    if record.status == "fresh":
        enrolled = int(np.diff(record.lists.enrolled)[::2].sum()) if record.lists else agents
        taking_part = f"{enrolled - len(record.left_out):,}/{enrolled:,}"
        figures = f"{record.interval:8} {record.price:10,.2f} {record.homes_kw:13,.1f}"
        return f"{figures} {taking_part:>17} {effort}{_import(record)}"
    size = "" if record.imbalance_kw is None else f" of {abs(record.imbalance_kw):,.1f} kW"
    line = f"{record.interval:8} {f' *** STALE: {record.reason}{size} ***':42} {effort}"
    return f"\x1b[1;31m{line}\x1b[0m" if sys.stdout.isatty() else line


def _import(record: Record) -> str:
    if record.import_kw is None:
        return ""
    over = f", *** {abs(record.over_limit_kw):,.1f} kW OVER THE LIMIT ***" if record.over_limit_kw else ""
    return f"   import {record.import_kw:,.1f} kW{over}{', no meter' if record.meter_stale else ''}"


def summary_lines(summary: Summary) -> Iterator[str]:
    stale = f"{summary.stale} STALE" if summary.stale else "none stale"
    yield f"{summary.intervals - summary.stale} fresh, {stale}."
    yield (
        f"Clearing time: median {summary.clearing_s_median:.2f} s, "
        f"99th percentile {summary.clearing_s_p99:.2f} s, worst {summary.clearing_s_worst:.2f} s."
    )
    if usage := summary.usage:
        yield (
            f"For each home and interval: {summary.bytes_per_home_mean / 1000:.1f} kB sent, "
            f"{usage.cpu_ms_per_home_interval:.3f} ms of CPU."
        )
        if summary.messages_per_home_mean is not None:
            yield f"A home sent {summary.messages_per_home_mean:.1f} messages in an interval."
        yield f"Peak memory: {usage.peak_memory_bytes / 1e9:.2f} GB."
