"""One home's agent, or one generator's: a host of one agent whose equipment is real."""

import contextlib
import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.choices import PAUSE, Choices
from hushgrid.devices.household import Household
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.reports import HouseholdStatus
from hushgrid.devices.traits import traits_of
from hushgrid.fleet.identity import date_problem
from hushgrid.market.bids import Bids, Row
from hushgrid.market.device_names import OPTED_OUT
from hushgrid.market.outlook import FIRST_OUTLOOK, HOUR, forecast_from
from hushgrid.market.reliefs import fixing
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import outlook_for
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.home import reasons
from hushgrid.services.home.chore import Chore
from hushgrid.services.home.config import HomeConfig
from hushgrid.services.home.costs import Costs, metered_at, timed_of
from hushgrid.services.home.events import HomeEvents, migrate_opt_outs
from hushgrid.services.home.page.site import Site
from hushgrid.services.home.status import (
    STATUS_FILE,
    ForecastHour,
    HomeStatus,
    describe,
    rating_problem,
    sitting_out,
)
from hushgrid.services.home.traffic import CountingWorld
from hushgrid.services.home.units import LOOK_EVERY_S, UnitReports
from hushgrid.services.host.host import Host
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.journal_entry import Damaged
from hushgrid.services.host.last_told import LastTold, note_for
from hushgrid.services.host.service import serve
from hushgrid.services.web import freshness
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.transport.runtime import Runtime

_USUAL_PERIOD_S = 300.0
_RECOVERY_S = 20.0
"""A market that is back may take this long, and then two periods, to send a home its first record."""


def run_home(config: HomeConfig, show: Callable[[str], None]) -> bool:
    """Until SIGTERM or SIGINT, which hand the devices back. Returns whether it stopped in good order."""
    homes: list[_Home] = []

    def build(runtime: World, membership: Membership) -> Node:
        assert isinstance(runtime, Runtime)
        host = config.host
        if (agents := membership.fleet.size_of(host.number)) > 1:
            raise BadInput(f"{config.source}: `host` carries {agents} agents; enrol a host with just one")
        folder = host.journal_folder(runtime.membership.directory.chain_number)
        journal = FileJournal(folder, host.keep_intervals)
        home = _Home(config, runtime, show, lambda interval: _saved_bids(journal, interval))
        note = note_for(folder, host.timetable)
        home.may_lack_choices = bool(config.page or config.mqtt) and not (note and note.exists())
        home.host = Host(
            home.world,
            host.number,
            membership,
            host.timetable,
            journal,
            home,
            host.expire_after,
            home.take_outlook,
            LastTold(note),
            traits=traits_of([device.port.model for device in config.devices]),
            choices_saved=home.choices_saved,
        )
        home.start()
        if any(isinstance(device.port.model, Generator) for device in config.devices):
            runtime.every(LOOK_EVERY_S, home.report_units)
        homes.append(home)
        return home.host

    try:
        serve(config.host, build)
    finally:
        for home in homes:
            home.close()
    return not any(home.adapters.failed for home in homes)


class _Home:
    """The household as `Equipment`, with an account of it kept for its owner."""

    host: Host
    """From before the adapters start."""
    may_lack_choices = False
    """Its box has booted, so every copy of its owner's choices is on a disk that may have been put back."""

    def __init__(
        self,
        config: HomeConfig,
        runtime: Runtime,
        show: Callable[[str], None],
        saved_bids: Callable[[int], Frozen | None] = lambda _: None,
    ) -> None:
        ports = {device.name: device.port for device in config.devices}
        membership = runtime.membership
        self.world = CountingWorld(runtime, config.host.peer)
        self._started_at = runtime.now()
        self._ports = ports
        self._units = UnitReports(ports)
        self._reach = runtime.reach
        self._noting, self._showing = Chore("notes"), Chore("status")
        self._choices = Choices(
            config.devices, config.host.data_dir / "choices.json", _spare_choices(config), self._noting.do
        )
        self._costs = Costs(config.host.data_dir / "costs.json")
        self.adapters = Adapters(config.mqtt, config.ocpp, config.devices, self._tick, self._choices)
        migrate_opt_outs(config.host.data_dir, self._choices)
        self._events = HomeEvents(self._choices, config.host.timetable, lambda: self.host.newest_record[0])
        self._choices_at_gate = self._choices.values()
        self._page = (
            Site(config.page, self._choices, ports, lambda: self._status, self._events)
            if config.page
            else None
        )
        period_s, limits = config.host.timetable.period_s or _USUAL_PERIOD_S, membership.fleet.limits
        only_generators = all(isinstance(port.model, Generator) for port in ports.values())
        self._household = Household(
            ports,
            period_s,
            main_fuse_kw=config.main_fuse_kw,
            limits=limits,
            objection=self._objection,
            since_gate_s=self._since_gate_s,
            hosts_time=lambda: self.host.device.clock.latest_own(),
            pays_fee=lambda agent: not self._is_public(agent),
            includes=config.includes,
            main_fuse=config.main_fuse,
            rating_of=None if only_generators else lambda agent: membership.fleet.rating_of(agent),
        )
        self._let_go = config.host.data_dir / "let-go"
        """This file is there while the household awaits a fresh setpoint, so that no restart ends that."""
        self._household.awaits_fresh = self._let_go.exists()
        self.take_outlook = None if only_generators else self._household.take_outlook
        """No home is exempt, whatever its devices: the operator could tell which have nothing to steer."""
        self._timetable = config.host.timetable
        self._has_bid = False
        self._saved_bids = saved_bids
        self._status_path, self._show = config.host.data_dir / STATUS_FILE, show
        self._membership = membership
        self._saved = b""
        self._expire_after = config.host.expire_after
        self._was_invited = config.host.renews
        self._holds_until: float | None = None
        self._awaits_record_since: float | None = None
        """Set while it hears the market, and yet a record is overdue."""
        self._shown: tuple[int | None, int] = None, 0
        self._status = HomeStatus(
            self._household.status(),
            self.world.traffic,
            None,
            includes=config.includes,
            file_problem=config.file_problem,
        )
        self._followed_choices = self._choices_at_gate
        self._summed_up: object = None
        """What the plans and the costs in `_status` were worked out for."""

    def start(self) -> None:
        self._choices.tick(self.world.wall())
        if setpoints := self.host.to_take_up():
            self.resume_saved(setpoints)
        self.adapters.start()
        if self._page:
            self._page.start()
            self._show(f"This home's page is at {self._page.url}")

    def choices_saved(self) -> int:
        return self._choices.times_saved

    def bids(self, interval: int, agents: Index) -> Bids:
        has_lost_much = self.host.lost_intervals > HOUR  # a full disk may explain fewer
        if self.may_lack_choices and (has_lost_much or self.host.has_lost_choices):
            self.may_lack_choices = False
            self._choices.doubt()
        self.adapters.await_first_readings()
        self.adapters.catch_up()
        if not self.take_outlook:
            self._read_the_record(interval)
        self._mind_an_outage(agents)
        self._apply_opt_out(interval)
        # An event may yet be called for this gate, so its record decides whether the pause is told.
        opts_out = self._is_paused and not self._is_public(agents)
        self._choices_at_gate = self._choices.values()
        bids = self._household.bids(interval, agents)
        no_gate_has_closed = self._since_gate_s(interval) > self.world.now() - self._started_at
        if no_gate_has_closed and not self._has_bid and self._household.has_a_problem and not self._is_paused:
            # A device may have yet to report. For a bid that is refused, the host holds every setpoint.
            return bids.refusing(agents)
        self._has_bid = True
        marks = [Row(agent, OPTED_OUT, 0.0, 0.0, 0.0, 0.0) for agent in agents.tolist()]
        # With that mark a generator confirms no record, and the console raises an alarm.
        has_failed = self._household.generators.are_failing and self._is_public(agents)
        return bids.joined(Bids.from_rows(marks)) if opts_out or has_failed else bids

    def act(self, setpoints: Setpoints) -> None:
        self.world.close_interval()
        self._note(setpoints)
        self.adapters.catch_up()
        left_s = self._left_s(setpoints.interval)
        self._mind_an_outage(self.host.device.agents)
        if not self._has_bid:
            self._recall_gate(setpoints.interval)
        lasts_s = left_s
        if left_s is None and setpoints.stale_for.all() and not self._is_paused:  # that counts from a gate
            lasts_s = self._until_next_gate_s()
        if not self._has_bid:
            self._apply_opt_out(setpoints.interval)
        if self._has_bid or lasts_s is None:
            self._household.act(setpoints, left_s)
        else:  # it bid in an earlier life, and its devices may not have reported yet
            self._household.resume(setpoints, lasts_s)
        with contextlib.suppress(OSError):  # it is tried again with the next setpoints
            if not self._household.awaits_fresh:
                self._let_go.unlink(missing_ok=True)
            elif not self._let_go.exists():
                replace_file(self._let_go, b"", private=True)

    def resume_saved(self, setpoints: Setpoints) -> None:
        """After a restart. The host says whether they are fresh, and none is once its interval is over."""
        if self._left_s(setpoints.interval) is None:
            setpoints = replace(setpoints, stale_for=setpoints.stale_for.clip(1))
        self._apply_opt_out(setpoints.interval)
        if self._is_paused and setpoints.hash is None:  # the pause may be from before the gate
            setpoints = replace(setpoints, expired=np.ones_like(setpoints.expired))
        lasts_s = self._until_next_gate_s() or _USUAL_PERIOD_S
        self._recall_gate(setpoints.interval)
        self._note(setpoints)
        self._household.resume(setpoints, lasts_s)

    def report_units(self) -> None:
        """Call on the node's thread."""
        is_public = self._is_public(self.host.device.agents)
        if is_public and (units := self._units.due(self._status.household, self.world.now())):
            self.world.send([peer for peer in self.host.linked if peer.role == "coordinator"], units)

    def close(self) -> None:
        self._household.release()
        self.adapters.close()
        self._noting.finish()
        self._showing.finish()
        self._costs.save().result()

    @property
    def _is_paused(self) -> bool:
        return any(port.paused for port in self._ports.values())

    def _apply_opt_out(self, interval: int) -> None:
        """Pauses the devices if their owner has opted out of that interval."""
        opts_out = self._events.sits_out(interval)
        for port in self._ports.values():
            port.sits_out = opts_out

    def _is_public(self, agents: Index) -> bool:
        """Returns whether it is enrolled as a generator."""
        return bool(np.isin(agents, self._membership.fleet.generator_numbers).any())

    def _objection(self, bids: Bids) -> str | None:
        return rating_problem(bids, self._membership.fleet.rating_of)

    def _note(self, setpoints: Setpoints) -> None:
        """Call before the household gets them. An opt-out lets the devices go, even if no record comes."""
        self._household.awaits_fresh |= self._events.sits_out(setpoints.interval)
        self._household.is_bid_fixed = self._is_bid_fixed(setpoints.interval)
        if setpoints.has_fresh_rows:
            self._followed_choices = self._choices_at_gate
        last_fresh = setpoints.interval - int(setpoints.stale_for.max(initial=0))
        self._holds_until = self._timetable.gate_at(last_fresh + self._expire_after + 1)

    def _recall_gate(self, interval: int) -> None:
        """Gives the household the outlook and terms that it had before a restart."""
        saved = self._saved_bids(interval) or self._saved_bids(interval - 1)
        terms = self._membership.fleet.terms_at(interval)
        self._mind_an_outage(self.host.device.agents)
        if self.take_outlook:
            self.take_outlook(saved.outlook if saved and saved.outlook else FIRST_OUTLOOK, terms)
        else:
            self._read_the_record(interval)

    def _read_the_record(self, interval: int) -> None:
        """Generators alone pay no fee and hide in no crowd, so any signed outlook will do for them."""
        outlook = outlook_for(interval, self.host.newest_record[0], self._membership)
        self._household.take_outlook(outlook, replace(self._membership.fleet.terms_at(interval), fee=0.0))

    def _mind_an_outage(self, agents: Index) -> None:
        """No record can ramp down a home's generator. One that has ramped down waits at zero to be out."""
        record = self.host.newest_record[0]
        if not (record and record.controls and self._is_public(agents)):
            return
        agent, generators = int(agents[0]), self._household.generators
        generators.are_out = agent in record.controls.generators_out
        if not generators.are_out or agent not in record.generators:
            firsts = (outage.first for outage in record.controls.outages if outage.agent == agent)
            generators.out_from = min(firsts, default=math.inf)

    def _left_s(self, interval: int) -> float | None:
        """None unless our clock, which may be wrong, says that this interval is under way."""
        wall_s = self.world.wall()
        ends_at = self._timetable.gate_at(interval + 1)
        if ends_at is None or self._timetable.interval_at(wall_s) != interval:
            return None
        return ends_at - wall_s

    def _until_next_gate_s(self) -> float | None:
        return self._left_s(self._timetable.interval_at(self.world.wall()) or 0)

    def _since_gate_s(self, interval: int) -> float:
        """By the clock that closes the gates. Zero for one that the leader announced a moment early."""
        own_s = self.host.device.clock.own()
        gate_at = self._timetable.gate_at(max(interval, self._timetable.interval_at(own_s) or 0))
        return 0.0 if gate_at is None else max(0.0, own_s - gate_at)

    def _tick(self) -> bytes:
        self._choices.tick(self.world.wall())
        if not self._household.tick():
            return msgspec.json.encode(self._status)
        self._status = status = self._summing_up(self._present_status())
        encoded = msgspec.json.encode(status)
        self._showing.do(partial(self._save_and_show, status, encoded))
        return encoded

    def _save_and_show(self, status: HomeStatus, encoded: bytes) -> None:
        with contextlib.suppress(OSError):  # a full disk or a closed terminal must not stop the devices
            if encoded != self._saved:
                replace_file(self._status_path, encoded, durable=False, private=True)
                self._saved = encoded
            if (status.household.interval, status.missed_records) != self._shown:
                self._shown = status.household.interval, status.missed_records
                self._show(describe(status))

    def _present_status(self) -> HomeStatus:
        household = self._household.status()
        clock = self.host.device.clock
        clock_problem = clock.problem or date_problem(self._membership.certificate, self.world.wall())
        bid_problem = self.host.protocol_problem or self._household.bid_problem or self.host.outlook_problem
        record, fault = self.host.newest_record
        reach = self._reach()
        if not (reach and reach.hears_the_market and self._is_overdue(record)):
            self._awaits_record_since = None
        elif self._awaits_record_since is None:
            self._awaits_record_since = self.world.now()
        return msgspec.structs.replace(
            self._status,
            household=household,
            traffic=self.world.traffic,
            broker_problem=self.adapters.broker_problem,
            bid_problem=bid_problem,
            clock_problem=clock_problem,
            missed_records=self.host.missed_records,
            events=self._events.to_come(self.world.wall()),
            reason=self._reason(household, sitting_out(bid_problem, clock_problem)),
            check=reasons.own_check(None if household.stale_for else record, fault, self.host.own_prices),
            link_problem=reach.failure if reach else None,
            holds_until=self._holds_until,
            currency=self._membership.directory.charter.currency,
            choices=self._choices.values(),
            choices_problem=self._choices.problem,
            unused_choices=self._choices.unused,
            followed_choices=self._followed_choices,
            market_price=record.price if record and not fault and self._is_live(record) else None,
            is_relieving=bool(record and self._is_relieving(record)),
        )

    def _is_relieving(self, record: Record) -> bool:
        running = (each for each in record.reliefs if record.interval in each.intervals)
        fleet, agents = self._membership.fleet, self.host.device.agents
        return any(fleet.are_behind(each.substation, agents).any() for each in running)

    def _is_bid_fixed(self, interval: int) -> bool:
        record = self.host.newest_record[0]
        relief = fixing(record.reliefs, interval) if record else None
        return bool(
            relief and self._membership.fleet.are_behind(relief.substation, self.host.device.agents).any()
        )

    def _is_live(self, record: Record) -> bool:
        return freshness.is_live(record, self._timetable, self.world.wall())

    def _reason(self, household: HouseholdStatus, own_problems: list[str]) -> str | None:
        if household.interval is not None and not household.stale_for:
            is_paused = any(device.paused for device in household.devices.values())
            sits_out = any(port.sits_out for port in self._ports.values())
            if is_paused and sits_out and not self._choices.values().get(PAUSE.key):
                return reasons.SITS_OUT if self._events.sits_out(household.interval) else reasons.SAT_OUT
            return (self._choices.problem or reasons.PAUSED) if is_paused else None
        if not len(agents := self.host.device.agents):
            return reasons.RETIRED
        if self._was_invited and self._membership.directory.has_revoked(self._membership.identity.credential):
            return reasons.REVOKED
        if key_problem := self._membership.key_problem:
            return f"This home's keys can't be used: {key_problem}"
        if own_problems:
            return own_problems[-1]
        record, fault = self.host.newest_record
        reach, now = self._reach(), self.world.now()
        if record is None or self._is_overdue(record) or (reach and reach.failure):
            waited_s = now - (self._awaits_record_since or now)
            is_ignored = waited_s > _RECOVERY_S + 2 * (self._timetable.period_s or _USUAL_PERIOD_S)
            return reasons.without_a_record(reach, now - self._started_at, is_ignored)
        present = self._timetable.interval_at(self.world.wall()) or 0
        return reasons.with_a_record(record, fault, agents, is_over=record.interval < present)

    def _is_overdue(self, record: Record | None) -> bool:
        return freshness.is_overdue(record, self._timetable, self.world.wall())

    def _summing_up(self, status: HomeStatus) -> HomeStatus:
        """Plans and costs are worked out anew only after a setpoint or a choice, to spare each pass."""
        wall_s = self.world.wall()
        timed = timed_of(self._ports.values())
        price = status.live_price if status.market_price is None else status.market_price
        self._costs.count(wall_s, self._household.net_kw(), price, status.fee, timed, metered_at(self._ports))
        if (is_counting := self._costs.is_counting) != status.is_counting:
            status = msgspec.structs.replace(
                status, is_counting=is_counting, costs=self._costs.so_far(wall_s)
            )
        if self._summed_up == (cause := (status.household.interval, status.choices)):
            return status
        self._summed_up = cause
        self._costs.save()
        outlook, plans = self._household.plans()
        gate_at = self._timetable.gate_at(self._timetable.interval_at(wall_s) or 0) or wall_s
        forecast = [ForecastHour(gate_at + 3600 * hour.starts_in_h, hour.price) for hour in outlook.forecast]
        costs = self._costs.so_far(wall_s)
        return msgspec.structs.replace(
            status,
            costs=costs,
            fee=outlook.fee,
            usual_price=outlook.usual_price,
            spread=outlook.spread,
            forecast=forecast or self._first_forecast(),
            plans=plans,
        )

    def _first_forecast(self) -> list[ForecastHour]:
        """Returns a forecast that is signed but not yet in force, as in a cooperative's first hour."""
        record = self.host.newest_record[0]
        hours = forecast_from(record.outlooks, record.interval) if record else []
        return [ForecastHour(at, price) for first, price in hours if (at := self._timetable.gate_at(first))]


def _spare_choices(config: HomeConfig) -> list[Path]:
    """Returns a place beside the home's file, and one in memory, which no copy of the disk puts back."""
    note = note_for(config.host.data_dir, config.host.timetable)
    in_memory = [note.with_suffix(".choices.json")] if note else []
    return [config.source.with_suffix(".choices.json"), *in_memory]


def _saved_bids(journal: FileJournal, interval: int) -> Frozen | None:
    with contextlib.suppress(Damaged, OSError):  # the host reports those
        if saved := journal.load("bids", interval):
            return Frozen.from_bytes(interval, saved)
    return None
