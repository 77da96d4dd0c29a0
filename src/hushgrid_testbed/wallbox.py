"""A simulated OCPP 1.6 charger. It is built on the `ocpp` library, and shares no code with what it tests."""

import asyncio
import datetime
import threading
import time
from typing import Any

from ocpp.routing import after, on
from ocpp.v16 import ChargePoint, call, call_result
from websockets import Subprotocol, WebSocketException
from websockets.asyncio.client import connect
from websockets.headers import build_authorization_basic


class Wallbox:
    """A 32 A charger with a car plugged in. It obeys its profile while that is valid, else runs flat out."""

    DEFAULT_AMPS = 32.0

    def __init__(self, port: int, charger_id: str, password: str) -> None:
        self.profile: dict[str, Any] | None = None
        self.accepts_profiles = True
        self.status = "Charging"
        self.register_wh = 50_000.0
        self.keeps_its_transaction = self.has_begun = False
        """Otherwise it begins a new one each time it connects."""
        self._url = f"ws://127.0.0.1:{port}/{charger_id}"
        self._id, self._authorization = charger_id, build_authorization_basic(charger_id, password)
        self._closed = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._run()), daemon=True)

    def __enter__(self) -> "Wallbox":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()
        self._thread.join(30)

    def amps(self, wall_s: float | None = None) -> float:
        limit_amps = self.limit_amps(wall_s or time.time())
        return self.DEFAULT_AMPS if limit_amps is None else limit_amps

    def limit_amps(self, wall_s: float) -> float | None:
        if (profile := self.profile) is None:
            return None
        schedule = profile["charging_schedule"]
        into_s = wall_s - datetime.datetime.fromisoformat(schedule["start_schedule"]).timestamp()
        begun = [
            period for period in schedule["charging_schedule_period"] if period["start_period"] <= into_s
        ]
        return float(begun[-1]["limit"]) if begun and into_s < schedule["duration"] else None

    async def _run(self) -> None:
        headers = {"Authorization": self._authorization}
        while not self._closed.is_set():
            try:
                async with (
                    connect(
                        self._url,
                        subprotocols=[Subprotocol("ocpp1.6")],
                        additional_headers=headers,
                        proxy=None,
                    ) as link,
                    asyncio.TaskGroup() as tasks,
                ):
                    point = _ChargePoint(self, self._id, link)
                    listening = tasks.create_task(point.start())
                    await point.charge(self._closed)
                    listening.cancel()
            except* (OSError, WebSocketException):
                await asyncio.sleep(0.2)


class _ChargePoint(ChargePoint):
    def __init__(self, box: Wallbox, charger_id: str, link: object) -> None:
        super().__init__(charger_id, link)
        self._box = box
        self._told: str | None = None

    async def charge(self, closed: threading.Event) -> None:
        box, now = self._box, datetime.datetime.now(datetime.UTC).isoformat()
        assert (await self.call(call.BootNotification("box", "tests"))).status == "Accepted"
        assert (await self.call(call.Authorize("tag"))).id_tag_info["status"] == "Accepted"
        if not (box.keeps_its_transaction and box.has_begun):
            await self.call(call.StartTransaction(1, "tag", int(box.register_wh), now), suppress=False)
            box.has_begun = True
        while not closed.is_set():
            if box.status != self._told:
                self._told = box.status
                await self.call(call.StatusNotification(1, "NoError", self._told), suppress=False)
            power_w = box.amps() * 230 if box.status == "Charging" else 0.0
            box.register_wh += power_w * 0.2 / 3600
            samples = [
                {"value": f"{box.register_wh:.0f}"},
                {"value": f"{power_w / 1000:.3f}", "measurand": "Power.Active.Import", "unit": "kW"},
            ]
            await self.call(
                call.MeterValues(1, [{"timestamp": now, "sampled_value": samples}]), suppress=False
            )
            await asyncio.sleep(0.2)

    @on("SetChargingProfile")
    def on_set_profile(self, connector_id: int, cs_charging_profiles: dict[str, Any]) -> object:
        if not self._box.accepts_profiles:
            return call_result.SetChargingProfile("Rejected")
        self._box.profile = cs_charging_profiles
        return call_result.SetChargingProfile("Accepted")

    @on("ClearChargingProfile")
    def on_clear_profile(self, id: int) -> object:
        known = self._box.profile is not None and self._box.profile["charging_profile_id"] == id
        if known:
            self._box.profile = None
        return call_result.ClearChargingProfile("Accepted" if known else "Unknown")

    @on("GetCompositeSchedule")
    def on_get_schedule(self, **_: object) -> object:
        return call_result.GetCompositeSchedule("Rejected")

    @on("GetConfiguration")
    def on_get_configuration(self, key: list[str]) -> object:
        return call_result.GetConfiguration(unknown_key=key)

    @on("ChangeConfiguration")
    def on_configure(self, **_: object) -> object:
        return call_result.ChangeConfiguration("NotSupported")

    @on("TriggerMessage")
    def on_trigger(self, **_: object) -> object:
        return call_result.TriggerMessage("Accepted")

    @after("TriggerMessage")
    def after_trigger(self, **_: object) -> None:
        self._told = None
