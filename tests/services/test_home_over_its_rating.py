"""A home that is left out for its rating went on holding its last setpoint."""

import shutil

from tests.devices.support import MqttPeer, mosquitto
from tests.findings.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.support import eventually, free_port

HOME = "host-5"
METER, SETPOINT = "hushgrid/home/base/power_kw", "hushgrid/home/battery/setpoint"
READINGS = {METER: 1, "hushgrid/home/battery/power_kw": 0, "hushgrid/home/battery/soc_percent": 60}
DEVICES = "[devices.base]\n[devices.battery]\ncapacity_kwh = 13.5\nmax_kw = 5\n"


def test_a_home_over_its_rating_runs_on_its_own_defaults_until_it_is_within_it(tmp_path):
    port = free_port()
    with (
        Enrolled(tmp_path, 5, "--period-s", 2) as enrolled,
        mosquitto(tmp_path, port),
        MqttPeer(port, READINGS) as peer,
    ):
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 1 --rating-kw 10")
        enrolled.copy("directory.signed", COORDINATOR)
        enrolled.start()
        config = shutil.copytree(enrolled.grid / "nodes" / HOME, enrolled.machine(HOME)) / "home.toml"
        # With this, a held setpoint does not merely run out while we wait.
        node = config.with_name("node.toml")
        node.write_text(f"expire_after = 1000\n{node.read_text()}")
        config.write_text(f'host = "node.toml"\n[mqtt]\nport = {port}\n{DEVICES}')
        enrolled.run(HOME, "home", "home.toml")
        eventually(lambda: peer.last_json(SETPOINT).get("stale") is False)

        peer.readings[METER] = 8
        eventually(lambda: "beyond its rating" in hushgrid("home", config, "--status")[1])
        enrolled.await_fresh(50)
        eventually(lambda: peer.last_json(SETPOINT) == {"setpoint_kw": None})

        peer.readings[METER] = 1
        eventually(lambda: peer.last_json(SETPOINT).get("stale") is False)
