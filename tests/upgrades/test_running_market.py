"""Real boxes in a running market. benchmarks/field/upgrade.py is the first test's story at 2,500 homes."""

import contextlib
import random
import subprocess
import time

import pytest

from hushgrid.fleet.fleet import PROTOCOL
from hushgrid.ledger.location import open_reader
from hushgrid.system.release import RELEASE
from hushgrid.updates.installations import ORIGINAL
from tests.authority.enrolled import COORDINATOR, hushgrid
from tests.authority.joining import SERVICE, Board
from tests.support import eventually
from tests.upgrades.releases import (
    NEXT_PROTOCOL,
    NEXT_RELEASE,
    build_release,
)
from tests.upgrades.support import box_status, install_for_servers, published

pytestmark = pytest.mark.processes(minutes=3)

SERVERS = "broker-0", "auditor-0", COORDINATOR


class Market(Board):
    def records(self):
        with contextlib.closing(open_reader(self.config(COORDINATOR).ledger)) as reader:
            return reader.read(0, 1000)

    def next_record(self):
        count = len(self.records())
        return self.until(lambda: self.records()[count:])[0]

    def until(self, found):
        return eventually(found, meanwhile=lambda: time.sleep(0.2))

    def await_status(self, words):
        self.until(lambda: words in hushgrid("status", self.machine(COORDINATOR) / "node.toml")[1])

    def start_box(self, name):
        self.run(name, "box", "host", "node.toml", "--check-s", "2")

    def restart(self, name, python=None):
        self.terminate(name)
        role = name.split("-")[0]
        words = (role, "nats.conf" if role == "broker" else "node.toml")
        become = f"import os, sys; os.execv({python!r}, [{python!r}, '-m', 'hushgrid.cli', *sys.argv[1:]])"
        program = ("-c", become) if python else ("-m", "hushgrid.cli")
        self.run(name, *(("enroll", str(self.grid), "serve") if name == SERVICE else words), program=program)

    def switch(self, python, protocol, cells):
        """Returns the first record under that protocol."""
        command = [python, "-m", "hushgrid.cli", "enroll", self.grid, "protocol", str(protocol)]
        printed = subprocess.check_output([*command, "--cells", cells], text=True)
        first = int(printed.partition("switch at interval ")[2].partition(":")[0])
        return self.until(lambda: self.records()[first:])[0]


@contextlib.contextmanager
def market_of(folder, hosts, period_s):
    """No node has been told where releases are. The enrolment service passes that on."""
    options = "--cell-hosts", 2, "--period-s", period_s, "--min-share", 0.2, "--limit-kw", 1000
    with Market(folder, hosts, *options, broker=True, island=False) as market:
        for host in range(hosts):
            market.copy("directory.signed", f"host-{host}")
        market.start(*SERVERS)
        market.serve()
        with published(market) as market.releases:
            yield market


def test_a_fleet_goes_to_the_next_release_and_its_pass_and_back_with_no_stale_interval(tmp_path):
    with market_of(tmp_path, hosts=4, period_s=10) as market:
        for host in range(4):
            market.start_box(f"host-{host}")
        market.releases.do("add", build_release(tmp_path, NEXT_RELEASE))
        new = install_for_servers(tmp_path / "servers", market.register.servers.charter.updates)
        market.await_status(f"4 on {RELEASE}")
        first = market.until(lambda: (record := market.next_record()).homes == 20 and record)

        def move_all(python, share):
            order = random.Random(share).sample([*SERVERS, SERVICE, "boxes"], 5)
            for names in (order[:2], order[2:]):
                market.next_record()
                for name in names:
                    if name == "boxes":
                        market.releases.do("plan", NEXT_RELEASE, "--share", share)
                    else:
                        market.restart(name, python)
            market.await_status(f"4 on {NEXT_RELEASE if python else RELEASE}")

        move_all(new, 1)
        market.await_status(f"3 ready for {NEXT_PROTOCOL} (0 1 2)")
        for protocol, cells in ((NEXT_PROTOCOL, "1"), (NEXT_PROTOCOL, "all"), (PROTOCOL, "all")):
            assert market.switch(new, protocol, cells).homes == 20
        move_all(None, 0)
        assert market.next_record().homes == 20
        records = market.records()[first.interval :]
        assert {record.reason for record in records} == {None}
        assert not any(len(record.not_acted) for record in records[1:] if record.not_acted is not None)
        assert box_status(market, "host-1") == f"Running {ORIGINAL}.\n"


BROKEN = {
    "1.1": ("raise SyntaxError", "does not start (exit code 1: SyntaxError"),
    "1.2": ("Host.poll = None", "it stopped, with exit code 1"),
    "1.3": ("import time; Host.poll = lambda _: time.sleep(1e6)", "took part in none of 3 intervals"),
    "1.4": ("Host._prove = None", "took part in none of 3 intervals"),
}


def test_a_box_that_is_given_a_broken_release_is_back_in_the_market_within_five_intervals(tmp_path):
    with market_of(tmp_path, hosts=2, period_s=6) as market:
        market.start("host-0")
        market.start_box("host-1")
        market.await_status(f"2 on {RELEASE}")
        first = market.until(lambda: (record := market.next_record()).homes == 10 and record)
        for version, (line, cause) in BROKEN.items():
            market.releases.give(build_release(tmp_path, version, {"hushgrid/services/host/host.py": line}))
            expected = f"Running {ORIGINAL}", f" {version}-", cause
            market.until(lambda words=expected: _says_in_order(box_status(market, "host-1"), words))
            market.until(lambda: market.next_record().homes == 10)
        took_part = "".join("-x"[record.homes == 10] for record in market.records()[first.interval :])
    print(took_part)
    assert "--" in took_part and "-" * 5 not in took_part


def _says_in_order(text, words):
    places = [text.find(word) for word in words]
    return min(places) >= 0 and places == sorted(places)
