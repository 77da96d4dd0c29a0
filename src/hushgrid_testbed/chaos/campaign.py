"""Plays a scenario under storms of faults, and judges what was seen.

    with Campaign(scenario, out, options) as campaign:
        campaign.start()
        campaign.weather(draw_storms(seed, campaign.names))     # or `strike` blows one by one
        report = campaign.finish()

After each storm comes a calm. It lasts until an interval has cleared with every host in it, and every
etcd member serves again, so that no storm can take the second copy of a record.
"""

import dataclasses
import os
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid_testbed.chaos.clients import Clients
from hushgrid_testbed.chaos.excuses import excuses
from hushgrid_testbed.chaos.history import HISTORY_FILE, Calm, History, Struck
from hushgrid_testbed.chaos.injector import Injector
from hushgrid_testbed.chaos.judge import HostHistory, Report, judge
from hushgrid_testbed.chaos.ledger_rules import RECOVERY_S
from hushgrid_testbed.chaos.logs import errors, failures, logged_commits
from hushgrid_testbed.chaos.operator import Operator
from hushgrid_testbed.chaos.storms import DISK_LOSSES, Blow
from hushgrid_testbed.chaos.witness import acts_folder, read_acts, true_time
from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.cluster.feed import Feed
from hushgrid_testbed.cluster.gather import scenario_faults
from hushgrid_testbed.cluster.launcher import Launcher, RunFailed
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.scenario import Scenario

_TICK_S = 0.02
_LAST_CALM_INTERVALS = 6
_LONGEST_CALM_S = 300.0
"""Beyond a period and a deadline."""


class Campaign:
    def __init__(
        self, scenario: Scenario, out: Path, options: Options, say: Callable[[str], None] = lambda _: None
    ) -> None:
        self._consoles = Ports()
        try:
            http = options.http or f"127.0.0.1:{self._consoles.reserve_in_a_row(options.coordinators)}"
            self.launcher = launcher = Launcher(scenario, out, dataclasses.replace(options, http=http))
        except BaseException:
            self._consoles.close()
            raise
        self.names, self.intervals = launcher.nodes.names, scenario.settings.intervals
        self.clients = Clients()
        self.injector = Injector(launcher, lambda: self.clients.newest + 1)
        launcher.orders = []
        self._operator = Operator(launcher, launcher.orders)
        self._say = say
        self._timetable = Timetable(options.period_s, 0.0, options.deadline_s, self.intervals)
        self._hosts = {name: program for name, program in launcher.programs.items() if program.agents}
        self._calms: list[Calm] = []
        self._calm_since: float | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.launcher.close()
        self._consoles.close()
        self.clients.stop()

    @property
    def home_hosts(self) -> list[str]:
        """Those that carry no generator."""
        generator = self.launcher.scenario.generator
        return [name for name, host in self._hosts.items() if not generator[host.agents].any()]

    def start(self) -> None:
        """Returns once the first interval is committed."""
        self.launcher.start()
        first_gate_at = self.launcher.first_gate_at or 0.0
        self._timetable = msgspec.structs.replace(self._timetable, first_gate_at=first_gate_at)
        self.clients.start(self.launcher.ledger, self.launcher.prepared.console_links)
        self.launcher.wait_for(0)

    def weather(self, storms: Iterable[Sequence[Blow]]) -> None:
        """Storm and calm by turns, until only enough of the scenario is left for one last calm.

        On a grid connection, the operator gives an order for a peak event just before each storm.
        """
        for storm in storms:
            if self._ending():
                return
            self.wait_until(lambda: self._ending() or self._operator.give_an_order())
            began_at = true_time()
            for blow in storm:
                self.wait_until(partial(self._due, began_at + blow.after_s))
                if not self._ending():
                    self.strike(blow)
            self.wait_until(lambda: self.injector.calm or self._ending())
            self.heal()
            self.await_recovery()

    def strike(self, blow: Blow) -> Struck:
        """An outage first waits for a commit, and a blow with an ambush for its step."""
        self._end_calm()
        if blow.kind in DISK_LOSSES:
            self.launcher.copy_openings()
        if blow.kind == "outage" or blow.ambush:
            self.injector.aim(blow)
            self.wait_until(
                lambda: self.injector.caught or self.clients.newest + _LAST_CALM_INTERVALS >= self.intervals
            )
        struck = self.injector.strike(blow)
        if blow.kind != "copy":
            self._say(f"interval {self.clients.newest + 1}: {struck.blow}")
        return struck

    def heal(self) -> None:
        """Undo every blow, and begin a calm."""
        self.injector.tend(undo_all=True)
        self.wait_until(lambda: self.injector.calm)
        self._calm_since = self._calm_since or true_time()

    def wait_until(self, done: Callable[[], bool]) -> None:
        limit_s = 2 * (self._timetable.period_s or 0) + self._timetable.deadline_s + _LONGEST_CALM_S
        give_up_at = true_time() + limit_s
        while not done():
            if self.launcher.nodes.failure is not None or true_time() > give_up_at:
                why = self.launcher.nodes.failure or f"it did not recover in {limit_s:.0f} s"
                raise RunFailed(f"the cluster is stuck: {why}; see {self.launcher.run.logs}")
            time.sleep(_TICK_S)
            self.injector.tend()

    def finish(self) -> Report:
        """Play what is left without faults, stop the nodes and judge."""
        launcher, run = self.launcher, self.launcher.run
        self.heal()
        behind = launcher.deliver()
        self._end_calm()
        sightings = self.clients.stop() + list(logged_commits(run, self.names))
        feeds = {name: run.feed(host.index).with_name("kept-feed") for name, host in self._hosts.items()}
        for name, host in self._hosts.items():
            os.link(run.feed(host.index), feeds[name])  # the launcher is about to delete its own
        try:
            launcher.collect()
            history = History(self._timetable, self.injector.struck, self._calms, sightings)
            history.auditors = launcher.options.auditors
            history.errors = {name: errors(run, name) for name in self.names}
            history.failures += failures(run, self.names, launcher.nodes.deaths)
            history.failures += [f"host-{host} never got the last record" for host in behind]
            return self._judge(history, feeds)
        finally:
            for feed in feeds.values():
                feed.unlink()

    def _judge(self, history: History, feeds: dict[str, Path]) -> Report:
        """The launcher's own lines of `faults.jsonl` trust the nodes' clocks, so they are replaced."""
        run, hosts = self.launcher.run, {}
        (run.root / HISTORY_FILE).write_bytes(msgspec.json.encode(history))
        faults = list(
            excuses(history, self.intervals, {n: p.agents for n, p in self.launcher.programs.items()})
        )
        faults += scenario_faults(run, self.launcher.records)
        for name, host in self._hosts.items():
            bids_of = partial(Feed(feeds[name], self.intervals).bids, agents=np.array(host.agents, np.int32))
            hosts[name] = HostHistory(partial(read_acts, acts_folder(run, name)), bids_of)
        (run.root / "faults.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(faults))
        calls = ((act.setpoints for act in host.acts()) for host in hosts.values())
        verdict = check_run(self.launcher.scenario.folder, run.root, calls)
        return judge(history, self.launcher.records, hosts, verdict)

    def _due(self, at: float) -> bool:
        return true_time() >= at or self._ending()

    def _ending(self) -> bool:
        last_gate_at = self._timetable.gate_at(self.intervals - 2)
        if last_gate_at is not None and true_time() + RECOVERY_S > last_gate_at + self._timetable.deadline_s:
            return True
        return self.clients.newest + _LAST_CALM_INTERVALS >= self.intervals

    def await_recovery(self) -> None:
        launcher, first = self.launcher, self.clients.newest + 2
        owed_from_at = true_time() + RECOVERY_S - self._timetable.deadline_s

        def cleared(record: Record) -> bool:
            left_out = np.bincount(launcher.host[record.left_out], minlength=launcher.hosts)
            absent = (left_out == np.bincount(launcher.host)) & (left_out > 0)
            owed = record.gate_closed_at >= owed_from_at
            all_there = absent.sum() <= launcher.scenario.settings.faults.slow_hosts
            return owed and (record.status == "fresh" or record.imbalance_kw is not None) and bool(all_there)

        def recovered() -> bool:
            launcher.poll()
            if self.clients.newest + 1 >= self.intervals:
                return True
            return any(map(cleared, launcher.records[first:])) and launcher.stores_serve

        self.wait_until(recovered)
        self._say(f"interval {self.clients.newest + 1}: recovered")

    def _end_calm(self) -> None:
        if self._calm_since is not None:
            self._calms.append(Calm(self._calm_since, true_time()))
        self._calm_since = None
