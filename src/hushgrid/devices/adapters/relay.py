"""The one relay of a water heater. No I/O.

Without a command it is closed, so that the tank follows its own thermostat and nobody has a cold shower.
"""

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.adapters.settings import RelayConfig
from hushgrid.devices.models.model import runs_at
from hushgrid.devices.models.water_heater import WaterHeater


class Relay:
    state_topics = ()

    def __init__(self, config: RelayConfig, port: Port) -> None:
        self._config = config
        self._port = port
        self.told_at: dict[str, float] = {}

    def hear(self, topic: str, payload: bytes, now_s: float) -> None:
        """It listens to nothing, since the heater's power shows what the relay does."""

    def messages(self, now_s: float, wall_s: float) -> dict[str, str]:
        config, heater, command = self._config, self._port.model, self._port.command
        assert isinstance(heater, WaterHeater)
        is_open = command and wall_s < command.valid_until and not runs_at(command.setpoint_kw, heater.max_kw)
        return {config.topic: config.open if is_open else config.closed}
