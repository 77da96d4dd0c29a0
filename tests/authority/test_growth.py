"""A running deployment grows from one cell into several, by the commands alone and with no config edited."""

import json
import re

import pytest

from hushgrid.transport.membership import KEPT_FILE
from tests.authority.enrolled import COORDINATOR, Enrolled, hushgrid
from tests.support import eventually, free_broker, free_port

pytestmark = pytest.mark.processes(minutes=1)

HOST_KW = 10
AWAY_FROM_THE_START, AWAY_ONCE_IN_A_CELL = "host-5", "host-8"


def test_a_running_market_gains_cells_concentrators_and_brokers_and_loses_some(tmp_path):
    options = "--cell-hosts", 4, "--period-s", 4, "--min-share", 0.5
    with Enrolled(tmp_path, 6, *options, broker=True) as market:

        def change(line):
            market.enroll(line)
            if new := market.hand_out():
                market.start(*new)
            market.copy("directory.signed")

        def runners():
            return [cell["concentrator"] for cell in market.health()["cells"] if cell["hosts"]]

        market.start()
        market.await_fresh(6 * HOST_KW)
        market.stop(AWAY_FROM_THE_START)

        change("hosts --count 3 --homes 5")
        market.await_fresh(8 * HOST_KW)
        assert runners() == [None] * 3
        market.stop(AWAY_ONCE_IN_A_CELL)

        for _ in range(2):
            change(f"concentrator --address 127.0.0.1:{free_port()}")
        eventually(lambda: runners() == [None, 0, 1])
        market.await_fresh(7 * HOST_KW)

        status = hushgrid("status", market.machine(COORDINATOR) / "node.toml")[1]
        assert re.search(r"cells +3 with hosts.*\nconcentrators +2 up", status), status

        kept, replaced = free_broker(), free_broker()
        change(f"brokers {kept} {replaced}")
        eventually(lambda: len(market.health()["cells"]) == 5)
        market.await_fresh(7 * HOST_KW)

        market.stop("broker-2")
        market.machine("broker-2").rename(tmp_path / "lost")
        change(f"brokers --pair 1 {kept} {free_broker()}")
        market.start(AWAY_FROM_THE_START, AWAY_ONCE_IN_A_CELL)
        market.await_fresh(9 * HOST_KW)
        market.stop("broker-1")
        market.await_fresh(9 * HOST_KW)

        change("revoke concentrator-0")
        eventually(lambda: runners() == [None, 1, 1])
        market.await_fresh(9 * HOST_KW)
        change("retire concentrator-0 concentrator-1")
        eventually(lambda: runners() == [None] * 3)
        market.await_fresh(9 * HOST_KW)

        out = tmp_path / "ledger.jsonl"
        assert hushgrid("ledger", "export", market.machine(COORDINATOR) / "node.toml", "--out", out)[0] == 0
    records = [json.loads(line) for line in out.read_text().splitlines()]
    for record in records:
        if record["status"] == "fresh":
            assert abs(record["homes_kw"] - 2 * record["homes"]) < 0.1
            assert abs(record["price"] - record["homes_kw"]) < 0.5
    assert not any("Traceback" in log.read_text() for log in tmp_path.glob("machines/*/log"))


def test_a_leader_that_never_heard_where_the_cells_have_moved_learns_it_from_the_auditor(tmp_path):
    """As a successor must, if the directory was copied only to a leader that then died."""
    with Enrolled(tmp_path, 5, "--cell-hosts", 2, "--period-s", 3, broker=True) as market:
        market.start()
        market.await_fresh(5 * HOST_KW)
        given = market.machine(COORDINATOR) / "directory.signed"
        old, cells = given.read_bytes(), len(market.health()["cells"])
        market.enroll(f"brokers {free_broker()}")
        market.start(*market.hand_out())
        market.copy("directory.signed")
        eventually(lambda: len(market.health()["cells"]) > cells)
        market.await_fresh(5 * HOST_KW)

        market.stop(COORDINATOR)
        given.write_bytes(old)
        (market.config(COORDINATOR).data_dir / KEPT_FILE).unlink()
        market.start(COORDINATOR)
        market.await_fresh(5 * HOST_KW)
