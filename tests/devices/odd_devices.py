"""A charger and SunSpec devices that can be made to do what public bug reports describe."""

import struct
import threading
import time

from tests.devices.chargers import PASSWORD, Box, dial


class Charger(Box):
    """A charger whose car takes `most_kw` at most. Keywords replace what is below."""

    boot_fields = first_samples = more_samples = ()
    unit, ignored_purpose, has_register = "A", None, True
    most_kw, least_kw = 2.3, 0
    """Below `least_kw` the car takes nothing."""
    shown_share = 1
    """Of its power, in its meter values."""
    is_metered_at_rest = True
    ends_at_zero = False
    """It then ends its transaction, and waits to be started."""
    forgets_limit_on_resuming = False

    def __init__(self, port, stack, name="garage", password=PASSWORD, **quirks):
        super().__init__(port, stack, dial=lambda port: dial(port, name, password))
        self.takes = lambda profile: profile["chargingSchedule"]["chargingRateUnit"] == self.unit
        vars(self).update(quirks)
        self._is_on, self._is_paused, self._forgotten = True, False, []
        self._stopped = threading.Event()
        thread = threading.Thread(target=self._run, daemon=True)
        thread.start()
        stack.callback(thread.join, 30)
        stack.callback(self._stopped.set)

    @property
    def power_kw(self):
        return self._limit_kw if self._is_on and self._limit_kw >= self.least_kw else 0

    @property
    def _limit_kw(self):
        obeyed = [each for each in self.profiles if each["chargingProfilePurpose"] != self.ignored_purpose]
        if not obeyed or time.time() > self._seconds(obeyed[-1]["validTo"]):
            return self.most_kw
        if any(obeyed[-1] is each for each in self._forgotten):
            return self.most_kw
        return min(self.most_kw, first_limit(obeyed[-1]) * (0.23 if self.unit == "A" else 0.001))

    def _answer(self, link, key, action, payload):
        if action == "ClearChargingProfile":
            self.profiles = [each for each in self.profiles if each["chargingProfileId"] != payload["id"]]
        elif action == "RemoteStartTransaction":
            self._is_on = True
        elif action == "SetChargingProfile" and self.forgets_limit_on_resuming and self._is_paused:
            self._forgotten += filter(first_limit, [payload["csChargingProfiles"]])
        super()._answer(link, key, action, payload)

    def _run(self):
        self.call(
            "BootNotification", chargePointVendor="any", chargePointModel="any", **dict(self.boot_fields)
        )
        register_wh, metered_at, self.transaction = 81_000, time.time(), None
        while not self._stopped.wait(0.3):
            power_kw, now = self.power_kw, time.time()
            register_wh, metered_at = register_wh + power_kw * (now - metered_at) / 3.6, now
            if self._is_on and self.transaction is None:
                self.start(round(register_wh))
            elif self._is_on and self.ends_at_zero and not self._limit_kw:
                self.stop(round(register_wh))
                self._is_on, self.transaction = False, None
                self.say("Finishing")
            elif self._is_on:
                self._report(power_kw, register_wh)

    def _report(self, power_kw, register_wh):
        self._is_paused = not power_kw
        self.say("Charging" if power_kw else "SuspendedEV" if self._limit_kw else "SuspendedEVSE")
        power = {"measurand": "Power.Active.Import", "value": f"{1000 * power_kw * self.shown_share:.0f}"}
        register = {"value": f"{register_wh * self.has_register:.1f}"}
        samples = [*self.first_samples, register, power, *self.more_samples]
        if power_kw or self.is_metered_at_rest:
            values = [{"timestamp": self.stamp(), "sampledValue": samples}]
            self.call("MeterValues", connectorId=1, transactionId=self.transaction, meterValue=values)


def first_limit(profile):
    return profile["chargingSchedule"]["chargingSchedulePeriod"][0]["limit"]


class _Line:
    """One of a simulated SunSpec device's connections, whose answers go through `send(line, answer)`."""

    def __init__(self, connection, send):
        self.connection, self.opened_at, self.answers, self._send = connection, time.monotonic(), [], send

    def __getattr__(self, name):
        return getattr(self.connection, name)

    def sendall(self, answer):
        self.answers.append(answer)
        self._send(self, answer)


def _rewire(device, send):
    device._server.RequestHandlerClass = lambda connection, *_: device._serve(_Line(connection, send))
    return device


def slow_to_wake(device):
    """It hangs up on a request that comes in a connection's first second."""

    def send(line, answer):
        if time.monotonic() - line.opened_at < 1:
            raise OSError
        line.connection.sendall(answer)

    return _rewire(device, send)


def with_silent_units(device, units):
    """It answers as every unit but those that are in `units` at the time."""

    def send(line, answer):
        if answer[6] not in units:
            line.connection.sendall(answer)

    return _rewire(device, send)


def hanging_up_once_at(device, model):
    """In place of its first answer with that model's header."""
    start = device._starts[model]
    headers = [bytes(device._registers[start : start + 4])]

    def send(line, answer):
        if answer[9:] in headers:
            headers.clear()
            raise OSError
        line.connection.sendall(answer)

    return _rewire(device, send)


def falling_behind(device, after):
    """Once, after so many answers on a connection, it gives each request the answer to the one before."""
    behind = []

    def send(line, answer):
        if len(line.answers) > after and not behind:
            behind.append(line)
        line.connection.sendall(line.answers[-2] if line in behind else answer)

    return _rewire(device, send)


def move_models(device):
    """As new firmware does, whose first model is a register longer. No connection is lost."""
    with device._lock:
        end = sorted(device._starts.values())[1]
        device._registers[end:end] = bytes(2)
        struct.pack_into(">H", device._registers, device._starts[1] + 2, 67)
        device._starts = {model: start + 2 * (start >= end) for model, start in device._starts.items()}
