"""A pretend battery and charger for docs/walkthrough.md. Prints what they do, each time that it changes.

python -m hushgrid_testbed.pretend_home BROKER_PORT OCPP_PORT CHARGER_ID PASSWORD
"""

import sys
import time

from hushgrid_testbed.mqtt_peer import MqttPeer
from hushgrid_testbed.wallbox import Wallbox

_TOPIC = "hushgrid/home"
_CAPACITY_KWH = 13.5
_STEP_S = 0.1


def _battery_setpoint_kw(broker: MqttPeer) -> float | None:
    """The three rules for a device: we are online, there is a setpoint, and it is still valid."""
    command = broker.last_json(f"{_TOPIC}/battery/setpoint")
    if broker.last(f"{_TOPIC}/availability") != b"online" or command.get("setpoint_kw") is None:
        return None
    return command["setpoint_kw"] if time.time() < command["valid_until"] else None


def main(broker_port: str, ocpp_port: str, charger_id: str, password: str) -> None:
    soc_percent, said = 50.0, ""
    with MqttPeer(int(broker_port)) as broker, Wallbox(int(ocpp_port), charger_id, password) as box:
        while True:
            setpoint_kw, limit_amps = _battery_setpoint_kw(broker), box.limit_amps(time.time())
            soc_percent += 100 * (setpoint_kw or 0.0) * _STEP_S / 3600 / _CAPACITY_KWH
            broker.readings[f"{_TOPIC}/battery/soc_percent"] = soc_percent
            broker.readings[f"{_TOPIC}/battery/power_kw"] = setpoint_kw or 0.0
            battery = "on its own" if setpoint_kw is None else f"follows {setpoint_kw:+.3f} kW"
            charger = "on its own" if limit_amps is None else f"follows {limit_amps:.1f} A"
            if (line := f"battery {battery}, charger {charger}") != said:
                print(said := line, flush=True)
            time.sleep(_STEP_S)


if __name__ == "__main__":
    main(*sys.argv[1:])
