"""One connection to an OCPP 1.6 charger, with us as its central system.

Rules:
- A setpoint becomes a default profile, which also holds the next car, and one for the transaction that is
  under way, since some chargers apply a default only when a transaction starts.
- Some forget their limit as a charge resumes, so it is then sent again.
- Some end their transaction at a limit of zero. We start another once the car may charge.
- A charger that may be drawing is steered only once it has told its time, and we ask for that first.
- A charger whose clock is slow would end a charge for part of an interval late, so a new profile ends it too.
- It is asked to show a cut, since other devices must make room for one that it has not.
- Its readings are passed on whatever becomes of steering, and however long it takes to answer.
- We steer charging and don't police it: every tag is accepted.
- The charger speaks first, since one that is booting may take no call until we have accepted it. One that has
  only reconnected need say nothing, so we don't wait for ever.
"""

import asyncio
import itertools
import math
import time
from contextlib import suppress
from typing import NamedTuple

from hushgrid.devices.adapters.charger_clock import Dial, seconds
from hushgrid.devices.adapters.charging_profile import (
    CONFIGURATION_KEYS,
    DEFAULT_ID,
    TRANSACTION_ID,
    Kind,
    Limit,
    connectors,
    forms,
    profile,
)
from hushgrid.devices.adapters.charging_session import (
    IN_A_TRANSACTION,
    OUT_OF_ORDER,
    STATUSES,
    ChargingSession,
)
from hushgrid.devices.adapters.ocpp_fields import (
    Fields,
    configuration,
    number,
    samples_by_stamp,
    text,
    whole_number,
    word,
)
from hushgrid.devices.adapters.ocpp_link import Link
from hushgrid.devices.adapters.port import POLL_S, Command, Port, uptime
from hushgrid.devices.adapters.settings import ChargerConfig
from hushgrid.devices.limits import METER_NOISE_KW
from hushgrid.devices.models.car import Car

TAKES_NO_CHARGE = "the car takes no charge: it is full, is on a timer of its own, or needs a higher min_amps"
_FIRST_WORD_S = 20.0
_NEXT_WORD_S = 3.0
"""A charger that we have heard before may hold a limit that is about to lapse, or must be cut."""
_RETRY_S = 30.0
_SHOWS_A_CUT_AFTER_S = 4.0, 8.0
"""The fuse's guard allows a device 10 s."""
_HEARTBEAT_S = 60
_METERING = {
    "MeterValuesSampledData": "Energy.Active.Import.Register,Power.Active.Import",
    "MeterValueSampleInterval": "30",
}
_UNPLUGGED = "ev side disconnected"
"""What a charger should add to its status if the car leaves and its transaction goes on."""
_RESTART_TAG = "hushgrid"
_ACCEPTED = {"status": "Accepted"}
_REFUSES = "the charger refuses charging profiles; turn on its smart charging"
_IGNORES = "the charger does not answer charging profiles; turn on its smart charging"


class _Order(NamedTuple):
    """All that a profile depends on, but for the charger's clock."""

    command: Command
    transaction: int | None
    must_be_left_on: bool
    resumed_at: float


class _Sent(NamedTuple):
    order: _Order | None = None
    dial: Dial = Dial()
    again_at: float = math.inf
    """The uptime at which a charge for part of an interval ends, or a failure is tried again."""
    problem: str | None = None
    limit: Limit | None = None
    """The latest that was tried."""


class Charger:
    def __init__(self, config: ChargerConfig, port: Port, session: ChargingSession, link: Link) -> None:
        assert isinstance(port.model, Car)
        self._config, self._car, self._port = config, port.model, port
        self._session, self._clock, self._link = session, session.clock, link
        self._transactions = itertools.count(int(time.time()) % 2**30)
        self._needs_setting_up = True
        self._forms = self._forms_to_try = forms({}, config.connector)
        self._placed = {DEFAULT_ID, TRANSACTION_ID}
        """The ids of the profiles that it may have from us."""
        self._sent = _Sent()
        self._may_start_at = 0.0
        self._meters_on_request = False
        self._readings_due: list[float] = []
        """The uptimes at which to ask for one, if it has not shown its limit by then."""
        session.connect(time.time())

    async def serve(self, stop: asyncio.Event) -> None:
        """Keep the charger on the port's command until `stop`. Raises a group of errors if it is lost."""
        async with asyncio.TaskGroup() as tasks:
            helpers = [tasks.create_task(self._link.listen(self.answer))]
            wait_s = _FIRST_WORD_S if self._session.status is None else min(_FIRST_WORD_S, _NEXT_WORD_S)
            speak_at = time.monotonic() + wait_s
            while not (self._link.has_spoken or stop.is_set() or time.monotonic() > speak_at):
                await asyncio.sleep(POLL_S)
            helpers += [tasks.create_task(self._link.watch()), tasks.create_task(self._keep_reporting())]
            stopping = False
            while not stopping:
                if self._needs_setting_up:
                    await self._set_up()
                await asyncio.sleep(POLL_S)
                stopping = stop.is_set()
                await self.keep_on_command()
            for helper in helpers:
                helper.cancel()

    def report(self) -> None:
        self._session.report(time.time())
        self._port.fault = self._fault()

    async def keep_on_command(self) -> None:
        order, sent = self._order(), self._sent
        has_clock_moved = order is not None and self._clock.dial().differs_from(sent.dial)
        if order != sent.order or has_clock_moved or uptime() > sent.again_at:
            await self._follow(order)
        await self._ask_to_show_a_cut()
        tag, session = self._config.start_tag, self._session
        must_start = (session.is_cut_off and not session.is_held) or (tag and session.status == "Preparing")
        if must_start and uptime() >= self._may_start_at:
            self._may_start_at = uptime() + _RETRY_S
            session.is_restarting = session.is_cut_off
            asked = {"connectorId": self._config.connector, "idTag": tag or _RESTART_TAG}
            await self._try("RemoteStartTransaction", **asked)

    def answer(self, action: str, fields: Fields) -> Fields | None:
        """Takes in one of the charger's calls."""
        self._clock.read(stamp := text(fields, "timestamp"))
        is_ours = whole_number(fields, "connectorId") in (self._config.connector, None)
        match action:
            case "BootNotification":  # it may have forgotten its profile
                self._needs_setting_up = True
                self._link.give_up()
                return {"currentTime": self._clock.tell_time(), "interval": _HEARTBEAT_S} | _ACCEPTED
            case "Heartbeat":
                return {"currentTime": self._clock.tell_time()}
            case "Authorize":
                self._session.hear_a_card(word(fields, "idTag"))
                return {"idTagInfo": _ACCEPTED}
            case "StatusNotification" if is_ours and (status := STATUSES.get(word(fields, "status"))):
                self._session.hear_status(status, _UNPLUGGED in word(fields, "info"), time.time())
            case "StartTransaction":
                transaction = next(self._transactions)
                if is_ours:
                    start_kwh = (number(fields, "meterStart") or 0.0) / 1000
                    self._session.start_transaction(
                        transaction, start_kwh, seconds(stamp), word(fields, "idTag")
                    )
                return {"transactionId": transaction, "idTagInfo": _ACCEPTED}
            case "StopTransaction":
                said = word(fields, "reason"), word(fields, "idTag")
                self._session.stop_transaction(whole_number(fields, "transactionId"), *said)
                return {"idTagInfo": _ACCEPTED}
            case "MeterValues":
                self._read_meter(fields, is_ours)
            case "DataTransfer":
                return {"status": "UnknownVendorId"}
            case _ if not action.endswith("Notification"):
                return None
        return {}

    def _read_meter(self, fields: Fields, is_ours: bool) -> None:
        """Some give connector 0, which is the whole station, even for values of a transaction."""
        transaction = whole_number(fields, "transactionId")
        is_ours |= whole_number(fields, "connectorId") == 0 and self._session.is_in(transaction)
        for stamp, samples in samples_by_stamp(fields).items():
            self._clock.read(stamp)
            if is_ours:
                self._session.read_meter(samples, seconds(stamp), transaction)

    async def _keep_reporting(self) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            self.report()

    def _fault(self) -> str | None:
        status, command = self._session.status, self._port.command
        if self._sent.problem:
            return self._sent.problem
        if status in OUT_OF_ORDER:
            return f"the charger says that it is {status.lower()}"
        if status in IN_A_TRANSACTION and not (self._clock.is_known or self._session.is_cut_off):
            return "the charger has not told its time, so may ignore a profile; set its clock and time zone"
        if status == "Charging" and self._clock.seems_a_day_slow:
            return "the charger is over a day behind the time, so ignores profiles; set its clock"
        is_held_back = command is not None and self._car.current(command.setpoint_kw)[1] < 1
        if status == "SuspendedEV" and not is_held_back:
            return TAKES_NO_CHARGE
        return None

    async def _set_up(self) -> None:
        self._needs_setting_up = False
        connector = self._config.connector
        for message in "StatusNotification", "MeterValues":
            answer = await self._ask_for_setting_up(
                "TriggerMessage", requestedMessage=message, connectorId=connector
            )
        self._meters_on_request = word(answer, "status") == "accepted"
        answer = await self._ask_for_setting_up("GetConfiguration", key=[*CONFIGURATION_KEYS, *_METERING])
        settings = configuration(answer)
        self._forms = self._forms_to_try = forms(settings, connector)
        self._session.is_alone = connector == connectors(settings) == 1
        for key, value in _METERING.items():
            if settings.get(key.lower()) != value.lower():
                await self._ask_for_setting_up("ChangeConfiguration", key=key, value=value)
        schedule = await self._ask_for_setting_up("GetCompositeSchedule", connectorId=connector, duration=1)
        self._clock.read(text(schedule, "scheduleStart"))  # which is the charger's present time
        self._session.unanswered.clear()
        self._session.tells_its_status = self._session.status is not None
        await self._follow(self._order())

    async def _ask_for_setting_up(self, action: str, **payload: object) -> Fields:
        """It can be steered without the answer. So what it has ignored, or hung up on, is left out."""
        unanswered = self._session.unanswered
        if action in unanswered:
            return {}
        unanswered.add(action)
        with suppress(TimeoutError):
            answer = await self._link.call_briefly(action, payload)
            unanswered.discard(action)
            return answer
        return {}

    def _order(self) -> _Order | None:
        command, session = self._port.command, self._session
        return command and _Order(command, session.transaction, session.must_be_left_on, session.resumed_at)

    async def _follow(self, order: _Order | None) -> None:
        dial, problem, tried = self._clock.dial(), self._sent.problem, self._sent.limit
        most_amps = float(self._car.max_amps)
        limit = self._limit(order) if order else None
        off_at = uptime() + limit.on_s if limit and limit.on_s > 0 else math.inf
        if limit is None and problem and tried and uptime() > self._sent.again_at:
            # The same limit for a second does no harm, and shows whether it is accepted now.
            limit = tried._replace(made_at=time.time(), valid_until=time.time() + 1)
        self._session.hold(limit.on_s if limit and order else math.inf)
        if limit is None:
            await self._clear(DEFAULT_ID, TRANSACTION_ID)
            again_at = self._sent.again_at if problem else math.inf
        else:
            problem = await self._place(limit, dial)
            again_at = uptime() + _RETRY_S if problem else off_at
        self._sent = _Sent(order, dial, again_at, problem, limit or tried)
        is_limited = limit is not None and order is not None and limit.on_s > 0 and not problem
        self._session.allow(limit.amps if limit and is_limited else most_amps)
        if self._allowed_kw(limit) < self._allowed_kw(tried):
            first_at, last_at = (uptime() + after_s for after_s in _SHOWS_A_CUT_AFTER_S)
            self._readings_due = [min([first_at, *self._readings_due]), last_at]

    def _allowed_kw(self, limit: Limit | None) -> float:
        return float(limit.amps * self._car.kw_per_amp) * (limit.on_s > 0) if limit else math.inf

    async def _ask_to_show_a_cut(self) -> None:
        """A charger that ignores the request holds up other calls, so it is not asked again."""
        if not (self._meters_on_request and self._readings_due and uptime() >= self._readings_due[0]):
            return
        del self._readings_due[0]
        if self._port.fixed_kw() > self._allowed_kw(self._sent.limit) + METER_NOISE_KW:
            asked = {"requestedMessage": "MeterValues", "connectorId": self._config.connector}
            self._meters_on_request = word(await self._try("TriggerMessage", **asked), "status") == "accepted"

    def _limit(self, order: _Order) -> Limit:
        command, wall_s = order.command, time.time()
        amps, share = map(float, self._car.current(command.setpoint_kw, self._port.spare_kw))
        share = 1.0 if order.must_be_left_on else share
        on_s = self._session.time_share.follow(share, uptime(), command.ends_at - wall_s)
        return Limit(amps, wall_s, on_s, command.valid_until)

    async def _place(self, limit: Limit, dial: Dial) -> str | None:
        """Returns why the charger has no profile, if it has none. A kind that it ignores goes last."""
        has_default = False
        for kind in dict.fromkeys(form.kind for form in self._forms_to_try):
            try:
                has_default = await self._set_profile(limit, dial, kind, None)
                transaction = None if kind == Kind.STATION else self._session.transaction
                if transaction is not None and await self._set_profile(limit, dial, kind, transaction):
                    return None
            except TimeoutError:
                if self._needs_setting_up:
                    return None
                self._forms_to_try = sorted(self._forms_to_try, key=lambda form: form.kind == kind)
                return _IGNORES
            if has_default:
                break
        await self._clear(TRANSACTION_ID)  # or an older one would outrank the default
        if has_default:
            return None
        self._forms_to_try = self._forms
        return _REFUSES

    async def _set_profile(self, limit: Limit, dial: Dial, kind: Kind, transaction: int | None) -> bool:
        """Tries each form of that kind. Once one is accepted, its kind, unit and stack level are kept."""
        connector = 0 if kind == Kind.STATION else self._config.connector
        for form in [form for form in self._forms_to_try if form.kind == kind]:
            made = profile(limit, self._car, form, dial, transaction)
            placed = self._placed
            self._placed = placed | {made["chargingProfileId"]}  # it may take one and never answer
            asked = {"connectorId": connector, "csChargingProfiles": made}
            if word(await self._link.call("SetChargingProfile", asked), "status") == "accepted":
                self._forms_to_try = [form._replace(is_plain=is_plain) for is_plain in (False, True)]
                return True
            self._placed = placed
        return False

    async def _clear(self, *profile_ids: int) -> None:
        for profile_id in sorted(self._placed.intersection(profile_ids)):
            self._placed = self._placed - {profile_id}
            await self._try("ClearChargingProfile", id=profile_id)

    async def _try(self, action: str, **payload: object) -> Fields:
        with suppress(TimeoutError):
            return await self._link.call_briefly(action, payload)
        return {}
