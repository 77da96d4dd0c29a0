"""A restarted home bid a known 0 kW and yet was counted, so an operator could pad a set with such homes."""

import shutil

from tests.findings.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.support import eventually, free_port

HOME = "host-5"


def test_a_home_with_no_readings_is_left_out_and_says_why(tmp_path):
    with Enrolled(tmp_path, 5, "--period-s", 2) as enrolled:
        enrolled.enroll(f"host --address 127.0.0.1:{free_port()} --homes 1")
        enrolled.copy("directory.signed", COORDINATOR)
        enrolled.start()
        config = shutil.copytree(enrolled.grid / "nodes" / HOME, enrolled.machine(HOME)) / "home.toml"
        config.write_text(
            f'host = "node.toml"\n[mqtt]\nport = {free_port()}\n[devices.base]\nfallback_kw = 7\n'
        )
        enrolled.run(HOME, "home", "home.toml")
        eventually(lambda: "left out: no device has reported" in hushgrid("home", config, "--status")[1])
        for _ in range(2):
            enrolled.await_fresh(50)
        assert "sits out" in (enrolled.machine(HOME) / "log").read_text()
