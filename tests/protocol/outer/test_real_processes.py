"""Real processes, of which some run another release."""

import httpx
import pytest

from hushgrid.fleet.fleet import PROTOCOL
from hushgrid.system.release import RELEASE
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.devices.support import listening
from tests.support import eventually, free_port

pytestmark = pytest.mark.processes

HOME = """
host = "node.toml"
mqtt.port = {mqtt}
page.listen = "127.0.0.1:{page}"
page.password = "a long password"
devices.base.preset = "evcc"
"""


def release(number, *spoken):
    """Returns Python's arguments for the command line of a release that speaks these protocols."""
    return "-c", (
        f"import hushgrid.system.release as release; release.RELEASE = {number!r}\n"
        f"import hushgrid.protocol.releases as releases; releases.SPOKEN = {spoken}\n"
        "from hushgrid.cli.main import main\n"
        "main()"
    )


def test_status_counts_releases_and_a_host_of_another_pass_sits_out_until_it_goes_back(tmp_path):
    with Enrolled(tmp_path, 4, "--period-s", 4, "--deadline-s", 3, broker=True) as grid:

        def status():
            return hushgrid("status", grid.machine(COORDINATOR) / "node.toml")[1]

        grid.start("broker-0", "auditor-0", COORDINATOR, "host-0", "host-1")
        grid.run("host-2", "host", "node.toml", program=release("98.0.0", PROTOCOL, PROTOCOL + 1))
        grid.run("host-3", "host", "node.toml", program=release("99.0.0", PROTOCOL + 1))
        expected = f"2 on {RELEASE}", "1 on 98.0.0", "1 on 99.0.0", "unlike 1 of its hosts"
        eventually(lambda: all(map(status().__contains__, expected)))
        grid.await_fresh(30)
        assert (
            "sits out: its software, release 99.0.0, is too new"
            in (grid.machine("host-3") / "log").read_text()
        )
        grid.stop("host-3")
        grid.start("host-3")
        grid.await_fresh(40)
        eventually(lambda: f"3 on {RELEASE}, 1 on 98.0.0\n" in status() and "sit out" not in status())


def test_a_home_that_is_too_old_says_so_in_its_log_its_status_and_its_page(tmp_path):
    with Enrolled(tmp_path, 1, broker=True) as grid:
        grid.enroll("host --homes 1")
        grid.hand_out()
        port, config = free_port(), grid.machine("host-1") / "home.toml"
        config.write_text(HOME.format(page=port, mqtt=free_port()))
        grid.run("host-1", "home", "home.toml", program=release("0.0.1", PROTOCOL - 1))
        words = f"release 0.0.1, is too old for its cell, which bids by protocol {PROTOCOL}. Upgrade hushgrid"
        eventually(lambda: words in hushgrid("home", config, "--status")[1] and listening(port))
        url = f"http://127.0.0.1:{port}"
        with httpx.Client(base_url=url, headers={"Origin": url}, trust_env=False) as browser:
            browser.post("/sign-in", data={"password": "a long password"})
            assert words in browser.get("/").text
        assert f"this host sits out: its software, {words}" in (config.parent / "log").read_text()
