"""What a charger has told us, turned into a car's readings. No I/O.

A session is one car's stay, and lasts across reconnections. We may not hear that a car has left, so anything
that could mean another car starts a new one. The car may get more than it asked for, never less. Our own
restart counts as a reconnection, and neither puts off the departure of a car that is still short,
unless the charger then shows that it has another. A transaction that ends under our limit of zero has been
*cut off*: the stay goes on, as if the charger had only suspended it. That is not so if a card has ended it.
"""

import math
import time

from hushgrid.devices.adapters.charger_clock import QUEUE_EMPTIED_S, ChargerClock
from hushgrid.devices.adapters.energy_count import NOTE_PREFIXES, EnergyCount, Moment
from hushgrid.devices.adapters.ocpp_fields import (
    CURRENT,
    ENERGY,
    OUTLET,
    POWER,
    Fields,
    Meter,
    measured,
    word,
)
from hushgrid.devices.adapters.port import Port, uptime
from hushgrid.devices.adapters.settings import ChargerConfig
from hushgrid.devices.adapters.time_share import TimeShare
from hushgrid.devices.choices import next_time
from hushgrid.devices.models.car import Car
from hushgrid.devices.models.model import METER_SLACK

OUT_OF_ORDER = {"Faulted", "Unavailable"}
IN_A_TRANSACTION = {"Charging", "SuspendedEV", "SuspendedEVSE"}
"""In any other status it draws nothing before a `StartTransaction`, which has a timestamp."""
_PLUGGED_IN = {"Preparing", *IN_A_TRANSACTION}
_BETWEEN_TRANSACTIONS = {"Available", "Reserved", "Preparing", "Finishing"}
_WAITING = {"Preparing", "Finishing"}
"""It has a car, and no transaction."""
STATUSES = {status.lower(): status for status in OUT_OF_ORDER | _PLUGGED_IN | _BETWEEN_TRANSACTIONS}
_LEAST_SPAN_S = 20.0
_SHORTEST_TRIP_S = 60.0
_POWER_KEPT_S = 60.0
_STANDBY_KW = 0.5
_NO_POWER_KW = 0.05
_RESUMING_S = 2.0
"""Its limit is sent again within that time. A cut for an earlier excess would stop it, again and again."""
_STOPS_WITHIN_S = 60.0
_CUT_OFF = "cut off"
_COUNTED_IN = "counted in"
"""Kept by the port: the transaction that its notes of the count are for."""
_NOTED_EVERY_KWH = 0.1
_OWNERS_REASONS = {"evdisconnected", "emergencystop", "unlockcommand", "remote"}


class ChargingSession:
    def __init__(self, config: ChargerConfig, port: Port) -> None:
        self.status: str | None = None
        self._status_since = math.inf
        self.time_share = TimeShare()
        self.clock = ChargerClock()
        self.unanswered: set[str] = set()
        """The actions that the charger has not answered, since it was last set up to the end."""
        assert isinstance(port.model, Car)
        self._config, self._port, self._car = config, port, port.model
        self._has_car = self._is_unplugged = self._is_at_zero = False
        self.tells_its_status = True
        """It is false for a charger that did not when it was asked."""
        self.is_alone = False
        """The charger has said that it has no other connector."""
        self.must_be_left_on = False
        """Its car is away, and at a limit of zero the next would bring no new status."""
        self.resumed_at = -math.inf
        """The uptime at which it last went on charging, after it was suspended."""
        self.is_restarting = False
        """We have asked for a transaction in place of the one that was cut off."""
        self._held_from = math.inf
        """The uptime from which our limit is zero."""
        self._lifted_at = uptime() if "transaction" in port.kept else -math.inf
        """When a limit with a zero in it was last replaced. A restart may have ended one."""
        self._started_by = ""
        """The tag of its transaction, if that was seen to start."""
        self._card = "", -math.inf
        """The last tag that was shown in this transaction, and when."""
        self._has_watched_it_wait = False
        """The connection has lasted since its transaction was cut off, so no car has come or gone unheard."""
        self._connected_at = self._newest_stamp_s = -math.inf
        self._metered: tuple[float, float] | None = None
        """The charger's time, and the power that it gave then."""
        self._full_kw = port.ranges["power_kw"][1] / METER_SLACK
        self._allowed_kw = self._full_kw
        self._average_kw: float | None = None
        self._is_metered = False
        """Since its status last changed."""
        self._drew_at = -math.inf
        """Since then too: the uptime at which its power and its register last showed that it draws."""
        self._span_start: tuple[float, float] | None = None
        """The charger's time, and the energy delivered by then."""
        self._departure = port.departure or config.departure
        self._leaves_at = port.kept.get("leaves_at", 0.0)
        self._transaction = port.kept.get("transaction")
        self._count = EnergyCount(config.energy_kwh, self._full_kw, Moment(uptime(), math.inf), 0.0)
        self._noted: object = None
        """How far the count had come when the port was last given notes of it."""
        is_the_same = self._transaction is not None and self._transaction == port.kept.get(_COUNTED_IN)
        if is_the_same or self.is_cut_off:
            self._count.go_on_from(port.kept)
        else:
            self._forget_the_count()

    @property
    def transaction(self) -> int | None:
        return None if self._transaction is None else int(self._transaction)

    @property
    def is_held(self) -> bool:
        return uptime() >= self._held_from

    @property
    def is_cut_off(self) -> bool:
        return _CUT_OFF in self._port.kept

    def hold(self, after_s: float) -> None:
        """Call with each limit, before it is sent. It turns to zero after so long."""
        if self._held_from < math.inf:
            self._lifted_at = uptime()
        self._held_from = uptime() + after_s

    def is_in(self, transaction: int | None) -> bool:
        return transaction is not None and transaction == self._transaction

    def allow(self, amps: float) -> None:
        """Sets the current that it is taken to draw while it charges, until its meter shows what it does."""
        self._allowed_kw = float(amps * self._car.kw_per_amp)

    def _start_afresh(self, at_s: float = math.inf, meter_start_kwh: float = 0.0) -> None:
        self._port.kept.pop(_CUT_OFF, None)
        self._forget_the_stay()
        self._count_afresh(at_s, meter_start_kwh)

    @property
    def _is_short(self) -> bool:
        return self._count.delivered_kwh(surely=True) < self._config.energy_kwh

    def _keep_the_stay(self) -> None:
        """Each change is written to disk, so the count is noted in steps."""
        kept = self._port.kept
        kept["leaves_at"] = self._leaves_at
        if self._transaction is None:
            kept.pop("transaction", None)
        else:
            kept["transaction"] = kept[_COUNTED_IN] = self._transaction
        notes = self._count.notes()
        progress = self._count.delivered_kwh(surely=True) // _NOTED_EVERY_KWH, self._is_short, len(notes)
        if progress != self._noted:
            kept.update(notes)
            self._noted = progress

    def _forget_the_stay(self) -> None:
        for key in "leaves_at", "transaction":
            self._port.kept.pop(key, None)

    def _forget_the_count(self) -> None:
        for key in list(self._port.kept):  # in place, since other threads keep other keys
            if key.startswith(NOTE_PREFIXES):
                del self._port.kept[key]
        self._noted = None

    def _count_afresh(self, at_s: float = math.inf, meter_start_kwh: float = 0.0) -> None:
        if not self._is_short:
            self._forget_the_stay()
        self._forget_the_count()
        self._leaves_at = 0.0
        self._transaction = self._port.kept.get("transaction")
        since = Moment(uptime(), at_s)
        self._count = EnergyCount(self._config.energy_kwh, self._full_kw, since, meter_start_kwh)
        self._span_start = None

    def connect(self, wall_s: float) -> None:
        """A charger does not repeat the statuses that we missed, and may have lost its other messages."""
        self.clock.connect()
        self._connected_at = uptime()
        self._has_watched_it_wait = False
        self.must_be_left_on &= self._is_at_zero  # a car may have come, and a limit of zero brings a status
        if 0 < self._leaves_at <= wall_s:
            self._count_afresh()

    def hear_status(self, status: str, says_unplugged: bool, wall_s: float) -> None:
        """Some keep their transaction while the car is away, and only add a note to their status."""
        if status in _WAITING and self._transaction is not None and self._may_be_cut_off():
            self._cut_off()
        if status in _WAITING and self.is_cut_off:
            if status == "Preparing" and not (self.is_restarting or self._has_watched_it_wait):
                self._count_afresh()
            status = "SuspendedEVSE"
        self._is_at_zero = is_at_zero = says_unplugged and status == "SuspendedEVSE"
        self._is_unplugged = (says_unplugged and status == "SuspendedEV") or (
            is_at_zero and self._is_unplugged
        )
        self.must_be_left_on = self._is_unplugged and (is_at_zero or self.must_be_left_on)
        if self._is_unplugged or is_at_zero:
            self.set_status("Available", wall_s)
        if not self._is_unplugged:  # at zero, the next car may have come with no new status
            self.set_status(status, wall_s)

    def set_status(self, status: str, wall_s: float) -> None:
        if status != self.status:
            self._span_start = self._average_kw = self._metered = None
            self._is_metered = False
            self._drew_at = -math.inf
            if status in _BETWEEN_TRANSACTIONS:
                self._start_afresh()
            elif status in _PLUGGED_IN and self._may_have_been_away(wall_s):
                self._count_afresh()
            self._status_since = wall_s
            if status == "Charging" and self.status in IN_A_TRANSACTION:
                self.resumed_at = uptime()
        self.status = status
        self._has_car = status in _PLUGGED_IN
        self._set_departure(wall_s)

    def _may_have_been_away(self, wall_s: float) -> bool:
        """A charger may keep its transaction while the car is unplugged, and only say `SuspendedEV`.

        It says the same of a pause. So the count stands while it is of use to the car, or the pause is brief.
        """
        if self.status != "SuspendedEV":
            return False
        has_had_all = not self._port.latest("needed_kwh")
        was_long = wall_s - self._status_since >= _SHORTEST_TRIP_S
        return 0 < self._leaves_at <= wall_s or (has_had_all and was_long)

    def start_transaction(self, transaction: int, meter_start_kwh: float, at_s: float, tag: str = "") -> None:
        self._started_by, self._card = tag, ("", -math.inf)
        if not (self._port.kept.pop(_CUT_OFF, None) and self.is_restarting):
            self._start_afresh(at_s, meter_start_kwh)
        self._transaction, self.is_restarting = transaction, False
        self._has_car = True

    def hear_a_card(self, tag: str) -> None:
        self._card = tag, uptime()

    def _is_by_card(self, tag: str) -> bool:
        """Says so of a stop. A charger that stops by itself may name the tag that began the transaction."""
        shown, at = self._card
        is_just_shown = uptime() - at < _STOPS_WITHIN_S and (tag == shown or (self.is_alone and not tag))
        return is_just_shown or bool(tag and self._started_by and tag != self._started_by)

    def stop_transaction(self, transaction: int | None, reason: str = "", tag: str = "") -> None:
        """It may be another connector's."""
        if self.is_in(transaction):
            is_its_owners = reason in _OWNERS_REASONS or (reason in ("", "local") and self._is_by_card(tag))
            if not is_its_owners and (self.is_cut_off or self._may_be_cut_off()):
                self._cut_off()
                self._transaction = None
            else:
                self._start_afresh()
            if is_its_owners:  # from its queue, no status may follow that shows this
                self._port.report("needed_kwh", 0.0)
        self._has_car = self.status in _PLUGGED_IN

    def _cut_off(self) -> None:
        self._port.kept[_CUT_OFF] = 1.0
        self._has_watched_it_wait = uptime() > self._connected_at + QUEUE_EMPTIED_S

    def _may_be_cut_off(self) -> bool:
        """Any limit with a zero in it counts, since the charger's clock may come to that before ours.

        So does one that was lifted lately, since a charger takes a while to end its transaction.
        """
        return self._is_short and (self._held_from < math.inf or uptime() < self._lifted_at + _STOPS_WITHIN_S)

    def read_register(self, register_kwh: float, meter: Meter = OUTLET, at_s: float | None = None) -> None:
        if self._has_car:
            now = Moment(uptime(), time.time() if at_s is None else at_s)
            self._count.read(register_kwh, meter, now, self.status == "Charging", self.is_alone)

    def read_meter(self, samples: list[Fields], at_s: float, transaction: int | None = None) -> None:
        """`at_s` is by the charger's clock."""
        is_closing = any(word(sample, "context") == "transaction.end" for sample in samples)
        if is_closing and not self.is_in(transaction):  # they may come after the next has begun
            return
        if transaction is not None and transaction > 0:  # chargers put 0 or -1 for none
            if self._transaction not in (None, transaction):
                self._start_afresh()
            self._transaction = transaction
        registers_kwh = measured(samples, ENERGY)
        if self._is_from_the_queue(registers_kwh, at_s):
            return
        self._newest_stamp_s = at_s
        before_kwh, was_metered = self._count.delivered_kwh(), self._is_metered
        if (power_kw := self._sampled_kw(samples)) is not None:
            if self.status is None and not self.tells_its_status and power_kw > _STANDBY_KW:
                self.set_status("Charging", time.time())
            self._count.read_power(power_kw, Moment(uptime(), at_s))
            is_put_right = uptime() - self.resumed_at < _RESUMING_S and power_kw > self._allowed_kw
            self._metered = None if is_put_right else (at_s, power_kw)
        for meter, register_kwh in registers_kwh.items():
            self.read_register(register_kwh, meter, at_s)
        if power_kw is None and not registers_kwh:
            return
        self._is_metered = True
        if self.status == "Charging" and registers_kwh:
            self._average(self._count.delivered_kwh(), at_s)
        if power_kw and was_metered and self._count.delivered_kwh() > before_kwh:
            self._drew_at = uptime()
        if self._is_drawing() and (self.status == "Charging" or power_kw is not None):
            self._port.report("power_kw", self._power_kw(at_s))

    def _is_from_the_queue(self, registers_kwh: dict[Meter, float], at_s: float) -> bool:
        """A charger that is back may give its present reading first, and then those that it had kept."""
        if not registers_kwh:
            return at_s < self._newest_stamp_s and uptime() < self._connected_at + QUEUE_EMPTIED_S
        return all(self._count.has_passed(kwh, meter, at_s) for meter, kwh in registers_kwh.items())

    def _sampled_kw(self, samples: list[Fields]) -> float | None:
        """The currents stand in for a power that is missing, or is far less than they show."""
        phases = self._car.phases
        amps = measured(samples, CURRENT)
        by_current_kw = sum(each * (1 if meter.phase else phases) for meter, each in amps.items())
        by_current_kw *= float(self._car.volts) / 1000
        if not (powers_kw := measured(samples, POWER)):
            return max(0.0, by_current_kw) if amps else None
        power_kw = sum(powers_kw.values())
        if power_kw > 100 * self._full_kw:  # watts that it calls kilowatts
            power_kw /= 1000
        is_belied = max(10 * power_kw, _STANDBY_KW) < by_current_kw <= METER_SLACK * self._full_kw
        return by_current_kw if is_belied else max(0.0, power_kw)

    def _is_drawing(self) -> bool:
        """A status may be wrong, and a power may be frozen. So it takes a register to overrule a status."""
        return self.status in ("Charging", None) or uptime() - self._drew_at <= _POWER_KEPT_S

    def _power_kw(self, at_s: float) -> float:
        """Power and energy may come in separate messages. A charger may stop giving power, or give 0."""
        if self._metered is not None and abs(at_s - self._metered[0]) <= _POWER_KEPT_S:
            is_belied = self._metered[1] < _NO_POWER_KW and (self._average_kw or 0.0) > _STANDBY_KW
            if self.is_held or not is_belied:
                return self._metered[1]
        return self._allowed_kw if self._average_kw is None else self._average_kw

    def _set_departure(self, wall_s: float) -> None:
        """Never later than the next, since the clock may have been fast when the car came."""
        if (departure := self._port.departure or self._config.departure) != self._departure:
            self._departure, self._leaves_at = departure, 0.0
            self._port.kept.pop("leaves_at", None)
        if self._has_car:
            noted_at = self._leaves_at or self._port.kept.get("leaves_at", math.inf)
            self._leaves_at = min(noted_at, next_time(self._departure, wall_s))

    def _average(self, delivered_kwh: float, at_s: float) -> None:
        """A register may count in coarse steps, so that a short span shows more than the charger can give."""
        if self._span_start is not None:
            from_s, from_kwh = self._span_start
            if at_s - from_s >= _LEAST_SPAN_S:
                self._average_kw = min(3600 * (delivered_kwh - from_kwh) / (at_s - from_s), self._full_kw)
            elif at_s >= from_s:
                return
        self._span_start = at_s, delivered_kwh

    def report(self, wall_s: float) -> None:
        """Call often while connected. A charger speaks only of changes, so its silence means none."""
        if self.status is None:
            return
        self._set_departure(wall_s)
        needed_kwh = (
            self._config.energy_kwh - self._count.delivered_kwh(surely=True) if self._has_car else 0.0
        )
        if self._has_car:
            self._keep_the_stay()
        if self.status not in OUT_OF_ORDER:  # which does not say whether the car has left
            self._port.report("needed_kwh", max(0.0, needed_kwh))
        self._port.report("leaves_in_h", max(0.0, self._leaves_at - wall_s) / 3600)
        if not self._is_drawing():
            self._port.report("power_kw", 0.0)
        elif not self._is_metered:
            self._port.report("power_kw", self._allowed_kw)
