"""One connection to an OCPP 1.6 charger, with us as its central system.

A setpoint becomes one charging profile, always under the same id so that each replaces the last. It carries
its own end, so a charger that hears no more from us goes back to its own default. We steer charging and don't
police it: every tag is accepted.

A profile's times are by the charger's clock, and outside them it runs flat out. So a profile starts long ago,
for a clock that is slow, and is put off by as much as the charger's own timestamps show its clock to be fast.
We ask for one before the first profile. A charger that gives none in the middle of a charge is not steered.
One that has just booted is, and if it then charges at a limit of zero, its profile is put off by a whole day.
If it was charging already, it may only be slow to stop. So once it has, it gets the ordinary profile again.
No profile is brought forward for an old timestamp, since its message may have waited in the charger's queue.
So a charge for part of an interval, which such a charger would end late, is also ended by a new profile.
A charger that gives local time with no zone, east of Greenwich, may know its zone or take that time for UTC.
Its profiles are in local time with no zone too, which is right for both.

The charger speaks first, since one that is booting may take no call until we have accepted it. One that has
only reconnected need say nothing, so we don't wait for ever.
"""

# mypy: disable-error-code="misc, untyped-decorator"

import asyncio
import datetime
import itertools
import logging
import math
import time
import uuid
from contextlib import suppress
from typing import Any

from ocpp.exceptions import OCPPError, UnknownCallErrorCodeError
from ocpp.messages import Call, unpack
from ocpp.routing import after, on
from ocpp.v16 import ChargePoint, call, call_result
from websockets.asyncio.server import ServerConnection

from hushgrid.devices.adapters.charging_session import OUT_OF_ORDER, ChargingSession
from hushgrid.devices.adapters.port import POLL_S, Command, Port, uptime
from hushgrid.devices.adapters.settings import ChargerConfig
from hushgrid.devices.models.car import Car

PROFILE_ID = 4847
_STACK_LEVELS = (1, 0)
"""1 leaves the owner's own profile in place beneath ours, but some chargers have only 0."""
_FIRST_WORD_S = 20.0
_TIMEOUT_S = 10
_RETRY_S = 30.0
_HEARTBEAT_S = 60
_MOST_CLOCK_ERROR_S = 86_400
_CLOCK_SLACK_S = 2.0
_RIGHT_WITHIN_S = 10.0  # a command lasts twice as long beyond its interval
_OBEYS_WITHIN_S = 10.0  # a car has 5 s to follow a new limit, and its charger needs some too
_METERING = {
    "MeterValuesSampledData": "Energy.Active.Import.Register,Power.Active.Import",
    "MeterValueSampleInterval": "30",
}
_IN_A_TRANSACTION = {"Charging", "SuspendedEV", "SuspendedEVSE"}
"""In any other status it draws nothing before a `StartTransaction`, which has a timestamp."""
_UNPLUGGED = "ev side disconnected"
"""What a charger should add to its status if the car leaves and its transaction goes on."""
_ACCEPTED = {"status": "Accepted"}

# The library logs every frame, and those would put the car's usage in the system log.
_frames_log = logging.getLogger(f"{__name__}.frames")
_frames_log.setLevel(logging.CRITICAL)


def profile(
    amps: float,
    on_s: float,
    command: Command,
    wall_s: float,
    ahead_s: float,
    stack_level: int,
    zone: str = "Z",
) -> dict[str, Any]:
    """That current for `on_s` and then none, for a charger whose clock is `ahead_s` ahead of ours."""
    start_s = math.floor(wall_s) - _MOST_CLOCK_ERROR_S
    periods = [{"start_period": 0, "limit": round(amps, 1) if on_s > 0 else 0.0}]
    if 0 < on_s < math.inf:
        periods.append({"start_period": math.ceil(wall_s + on_s) - start_s, "limit": 0.0})
    return {
        "charging_profile_id": PROFILE_ID,
        "stack_level": stack_level,
        "charging_profile_purpose": "TxDefaultProfile",
        "charging_profile_kind": "Absolute",
        "valid_to": _stamp(command.valid_until + ahead_s, zone),
        "charging_schedule": {
            "start_schedule": _stamp(start_s + ahead_s, zone),
            "duration": max(1, math.ceil(command.valid_until - start_s)),
            "charging_rate_unit": "A",
            "charging_schedule_period": periods,
        },
    }


class Charger(ChargePoint):
    def __init__(
        self, config: ChargerConfig, port: Port, session: ChargingSession, connection: ServerConnection
    ) -> None:
        super().__init__(config.id, connection, _TIMEOUT_S, _frames_log)
        assert isinstance(port.model, Car)
        self._car, self._port, self._session, self._connector = port.model, port, session, config.connector
        self._transactions = itertools.count(int(time.time()) % 2**30)
        self._refused_at: float | None = None
        self._holding_back = self._is_left_on = False
        self._start_tag = config.start_tag
        self._may_start_at = 0.0
        self._stack_levels = list(_STACK_LEVELS)
        self._has_spoken = self._has_booted = False
        self._awaited: str | None = None
        """The id of the call that has yet to be answered."""
        self._needs_setting_up = True
        self._told_offset_s = _clock_offset_s()
        """Of the time that it last had from us. It does not learn at once that our clock has been set."""
        self._sent: Command | None = None
        self._sent_ahead_s, self._sent_zone = 0, self._zone()
        self._turn_off_at = math.inf
        self._obeyed_at = uptime()
        self._has_ignored_a_profile = False
        self._seems_a_day_slow = False
        """By its latest timestamp. During a charge a true one soon follows any from its queue."""
        self._may_be_slow = False
        """It was already charging when it got the last ordinary profile."""
        session.connect(time.time())

    async def route_message(self, raw_msg: str) -> None:
        """The library would keep every answer, even to a call that we never made."""
        with suppress(OCPPError):
            if not isinstance(message := unpack(raw_msg), Call):
                if self._awaited is None or message.unique_id != self._awaited:
                    return
                self._awaited = None
        await super().route_message(raw_msg)
        self._has_spoken = True

    async def steer(self, stop: asyncio.Event) -> None:
        """Keep the charger on the port's command until `stop`. Raises `TimeoutError` if it won't answer."""
        speak_at = time.monotonic() + _FIRST_WORD_S
        while not (self._has_spoken or stop.is_set() or time.monotonic() > speak_at):
            await asyncio.sleep(POLL_S)
        stopping = False
        while not stopping:
            try:
                if self._needs_setting_up:
                    await self._set_up()
                await asyncio.sleep(POLL_S)
                stopping = stop.is_set()
                await self._keep_on_command()
            except TimeoutError:
                if not self._needs_setting_up:  # or else it has booted since, and ignored us until then
                    raise

    async def _set_up(self) -> None:
        self._needs_setting_up = False
        with suppress(TimeoutError):  # it can be steered without these
            await self._ask(call.TriggerMessage("StatusNotification", self._connector))
            await self._ask(call.TriggerMessage("MeterValues", self._connector))
            for key, value in _METERING.items():
                await self._ask(call.ChangeConfiguration(key, value))
        with suppress(TimeoutError):  # a composite schedule starts at the charger's present time
            if answer := await self._answer_to(call.GetCompositeSchedule(self._connector, duration=1)):
                self._read_clock(answer.schedule_start or "")
        self._sent = self._port.command
        await self._follow(self._sent)

    async def _keep_on_command(self) -> None:
        self._session.report(time.time())
        self._see_whether_it_obeys()
        self._port.fault = self._fault()
        command = self._port.command
        clock_has_moved = abs(self._ahead_s() - self._sent_ahead_s) > _CLOCK_SLACK_S
        clock_has_moved |= self._zone() != self._sent_zone
        is_outdated = clock_has_moved or self._session.must_be_left_on != self._is_left_on
        if command != self._sent or (command and (is_outdated or uptime() > self._turn_off_at)):
            self._sent = command
            await self._follow(command)
        elif self._refused_at is not None and time.monotonic() - self._refused_at > _RETRY_S:
            await self._follow(command or self._harmless_command())
        await self._start_a_waiting_car()

    def _see_whether_it_obeys(self) -> None:
        if self._may_be_slow and self._session.status != "Charging":
            self._has_ignored_a_profile = self._may_be_slow = False
        sent = self._sent
        is_at_zero = sent and time.time() < sent.valid_until and self._is_at_zero(sent)
        if not is_at_zero or self._refused_at is not None or self._session.status != "Charging":
            self._obeyed_at = uptime()
        elif uptime() - self._obeyed_at > _OBEYS_WITHIN_S:
            self._has_ignored_a_profile, self._has_booted = True, False  # its transaction outlived the boot

    def _ahead_s(self) -> int:
        """Its clock, of ours. Never below zero, since it may keep its own time and not the one we told."""
        fast_by_s = self._session.fast_by_s
        if self._has_ignored_a_profile and not self._session.knows_clock:
            fast_by_s = _MOST_CLOCK_ERROR_S
        if self._session.is_in_local_time:  # summer time may have begun since its last timestamp
            fast_by_s = max(fast_by_s, time.localtime().tm_gmtoff)
        return max(0, round(self._told_offset_s - _clock_offset_s() + fast_by_s))

    def _zone(self) -> str:
        return "" if self._session.is_in_local_time else "Z"

    def _is_at_zero(self, sent: Command) -> bool:
        return sent.setpoint_kw <= 0 or uptime() >= self._session.time_share.off_at

    def _tell_time(self) -> str:
        self._told_offset_s = _clock_offset_s()
        return _stamp(time.time())

    def _read_clock(self, stamp: str) -> None:
        """One without a time zone may be in local time or in UTC. It counts only if that leaves no doubt."""
        with suppress(ValueError, OverflowError):
            stamped = datetime.datetime.fromisoformat(stamp)
            meanings, now_s = (stamped, stamped.replace(tzinfo=stamped.tzinfo or datetime.UTC)), uptime()
            as_local_s, as_utc_s = (each.timestamp() - (now_s + self._told_offset_s) for each in meanings)
            least_s, most_s = sorted((as_local_s, as_utc_s))
            self._seems_a_day_slow = most_s < -_MOST_CLOCK_ERROR_S
            is_right = min(abs(least_s), abs(most_s)) < _RIGHT_WITHIN_S
            if abs(as_local_s) < _RIGHT_WITHIN_S < as_utc_s:
                self._session.read_clock(as_utc_s, now_s, is_in_local_time=True)
            elif is_right or most_s < max(0.0, least_s) + _CLOCK_SLACK_S:
                self._session.read_clock(min(max(0.0, least_s), _MOST_CLOCK_ERROR_S), now_s)

    async def _start_a_waiting_car(self) -> None:
        if self._start_tag and self._session.status == "Preparing" and time.monotonic() >= self._may_start_at:
            self._may_start_at = time.monotonic() + _RETRY_S
            await self._ask(call.RemoteStartTransaction(self._start_tag, self._connector))

    def _fault(self) -> str | None:
        if self._refused_at is not None:
            return "the charger refuses charging profiles; turn on its smart charging"
        if self._session.status in OUT_OF_ORDER:
            return f"the charger says that it is {self._session.status.lower()}"
        may_draw = {"Charging"} if self._has_booted else _IN_A_TRANSACTION  # a boot ends any transaction
        if self._session.status in may_draw and not self._session.knows_clock:
            return "the charger has not told its time, so may ignore a profile; set its clock and time zone"
        if self._session.status == "Charging" and self._seems_a_day_slow:
            return "the charger is over a day behind the time, so ignores profiles; set its clock"
        if self._session.status == "SuspendedEV" and not self._holding_back:
            return "the car takes no charge: it is full, or on a timer of its own"
        return None

    def _harmless_command(self) -> Command:
        """Full power for a second: finds out whether profiles are accepted again."""
        ends_at = time.time() + 1
        return Command(float(self._car.max_amps * self._car.kw_per_amp), True, ends_at, ends_at)

    async def _follow(self, command: Command | None) -> None:
        self._holding_back = command is not None and bool(self._car.current(command.setpoint_kw)[1] < 1)
        if command is None:
            await self._ask(call.ClearChargingProfile(id=PROFILE_ID))
            return
        self._sent_ahead_s, self._sent_zone = self._ahead_s(), self._zone()
        if not self._has_ignored_a_profile:
            self._may_be_slow = self._session.status == "Charging"
        amps, share = map(float, self._car.current(command.setpoint_kw))
        self._is_left_on = self._session.must_be_left_on
        share = 1.0 if self._is_left_on else share
        on_s = self._session.time_share.follow(share, uptime(), command.ends_at - time.time())
        self._turn_off_at = uptime() + on_s if on_s > 0 else math.inf
        for level in self._stack_levels:
            limit = profile(amps, on_s, command, time.time(), self._sent_ahead_s, level, self._sent_zone)
            if await self._ask(call.SetChargingProfile(self._connector, limit)):
                self._stack_levels = [level]
                self._refused_at = None
                return
        self._refused_at = time.monotonic()

    async def _ask(self, request: object) -> bool:
        answer = await self._answer_to(request)
        return answer is not None and answer.status == "Accepted"

    async def _answer_to(self, request: object) -> Any:
        """None for an error."""
        self._awaited = str(uuid.uuid4())
        try:
            return await self.call(request, suppress=False, unique_id=self._awaited)
        except (OCPPError, UnknownCallErrorCodeError):
            return None

    @on("BootNotification")
    def _on_boot(self, **_: object) -> object:
        return call_result.BootNotification(self._tell_time(), _HEARTBEAT_S, "Accepted")

    @after("BootNotification")
    def _after_boot(self, **_: object) -> None:
        """It may have forgotten its profile."""
        self._needs_setting_up = self._has_booted = True

    @on("Heartbeat")
    def _on_heartbeat(self) -> object:
        return call_result.Heartbeat(self._tell_time())

    @on("Authorize")
    def _on_authorize(self, **_: object) -> object:
        return call_result.Authorize(_ACCEPTED)

    @on("StatusNotification")
    def _on_status(
        self, connector_id: int, status: str, timestamp: str = "", info: str = "", **_: object
    ) -> object:
        self._read_clock(timestamp)
        if connector_id == self._connector:
            self._session.hear_status(status, _UNPLUGGED in info.lower(), time.time())
        return call_result.StatusNotification()

    @on("StartTransaction")
    def _on_start(self, connector_id: int, meter_start: int, timestamp: str, **_: object) -> object:
        self._read_clock(timestamp)
        transaction = next(self._transactions)
        if connector_id == self._connector:
            self._session.start_transaction(transaction, meter_start / 1000, _seconds(timestamp))
        return call_result.StartTransaction(transaction, _ACCEPTED)

    @on("StopTransaction")
    def _on_stop(self, transaction_id: int, **_: object) -> object:
        self._session.stop_transaction(transaction_id)
        return call_result.StopTransaction()

    @on("MeterValues")
    def _on_meter(
        self, connector_id: int, meter_value: list[dict[str, Any]], transaction_id: int | None = None
    ) -> object:
        """Those with one timestamp are one reading: each phase may have its own."""
        by_stamp: dict[str, list[dict[str, Any]]] = {}
        for sampled in meter_value:
            by_stamp.setdefault(sampled["timestamp"], []).extend(sampled["sampled_value"])
        for stamp, samples in by_stamp.items():
            self._read_clock(stamp)
            if connector_id == self._connector:
                self._session.read_meter(samples, _seconds(stamp), transaction_id)
        return call_result.MeterValues()


def _clock_offset_s() -> float:
    return time.time() - uptime()


def _seconds(stamp: str) -> float:
    with suppress(ValueError, OverflowError):
        return datetime.datetime.fromisoformat(stamp).timestamp()
    return time.time()


def _stamp(wall_s: float, zone: str = "Z") -> str:
    return datetime.datetime.fromtimestamp(wall_s, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S") + zone
