"""`hushgrid enroll DIR protocol`, with no market running."""

import shutil
from unittest import mock

import pytest

from hushgrid.authority.register import Register
from hushgrid.fleet.fleet import PROTOCOL
from hushgrid.system.errors import BadInput
from tests.authority.enrolled import Enrolled, hushgrid
from tests.support import eventually, free_port

NEXT = PROTOCOL + 1


@pytest.fixture
def board(tmp_path, monkeypatch):
    """Only the authority's own machine speaks the next protocol."""
    monkeypatch.setattr("hushgrid.protocol.releases.SPOKEN", (PROTOCOL, NEXT))
    with Enrolled(tmp_path, 1, "--cell-hosts", 4, "--period-s", 86_400, broker=True) as grid:
        grid.enroll("hosts --count 12")
        yield grid


def fleet_of(board):
    return Register.load(board.grid / "authority").directory.fleet


def spoken(board, interval):
    fleet = fleet_of(board)
    return [fleet.cell(cell).protocols.at(interval) for cell in fleet.cells]


def test_cells_are_switched_one_by_one_and_back_with_a_gate_of_notice(board):
    untouched = fleet_of(board).cell(1).version
    assert f"interval 1: 2.\nProtocol {PROTOCOL}: cells 0-1, 3" in board.enroll(f"protocol {NEXT} --cells 2")
    assert spoken(board, 0) == [PROTOCOL] * 4
    assert spoken(board, 1) == [PROTOCOL, PROTOCOL, NEXT, PROTOCOL]
    board.enroll(f"protocol {NEXT} --cells 0,2-3")
    assert spoken(board, 1) == [NEXT, PROTOCOL, NEXT, NEXT]
    assert fleet_of(board).cell(1).version == untouched
    board.enroll(f"protocol {PROTOCOL} --cells all")
    version = fleet_of(board).version
    assert spoken(board, 0) == spoken(board, 1) == [PROTOCOL] * 4
    assert f"Protocol {PROTOCOL}: cells 0-3" in board.enroll("protocol")
    assert fleet_of(board).version == version


def test_cells_that_are_founded_after_a_switch_speak_the_new_protocol(board):
    board.enroll(f"protocol {NEXT} --cells all")
    for count in (3, 3, 3, 8):
        board.enroll(f"hosts --count {count}")
    assert {*spoken(board, 1)} == {NEXT} and len(spoken(board, 1)) > 6


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (f"{NEXT + 1} --cells 1", "this machine runs release"),
        (f"{NEXT} --cells 1 4", "among cells 0-3"),
        (f"{NEXT} --cells 2-1", "among cells 0-3"),
        (f"{NEXT}", "both a protocol and --cells"),
        ("--cells 1", "both a protocol and --cells"),
    ],
)
def test_a_mistyped_switch_signs_nothing(board, words, cause):
    version = fleet_of(board).version
    code, printed = hushgrid("enroll", board.grid, "protocol", *words.split())
    assert code == 2 and cause in printed and fleet_of(board).version == version


@pytest.mark.processes
def test_no_cell_is_switched_to_a_protocol_that_the_auditor_does_not_speak(board):
    board.start("auditor-0")
    eventually(lambda: "Warning" not in board.enroll("protocol"))
    code, printed = hushgrid("enroll", board.grid, "protocol", NEXT, "--cells", 1)
    assert code == 2 and "auditor-0 runs release" in printed
    assert spoken(board, 1) == [PROTOCOL] * 4


ON_THE_NEXT_RELEASE = (
    "-c",
    (
        f"import sys, hushgrid.protocol.releases as releases; releases.SPOKEN = {PROTOCOL, NEXT}; "
        "from hushgrid.cli.main import main; sys.exit(main())"
    ),
)


@pytest.mark.processes
@pytest.mark.parametrize(
    ("server", "broker"), [("coordinator-0", True), ("coordinator-0", False), ("concentrator-0", True)]
)
def test_nor_to_one_that_a_server_of_the_operators_may_not_speak(tmp_path, monkeypatch, server, broker):
    def switch():
        return hushgrid("enroll", market.grid, "protocol", NEXT, "--cells", "all")

    def start(name, **how):
        def calls():
            lines = (market.machine("auditor-0") / "log").read_text().splitlines()
            return sum('"connected"' in line and name in line for line in lines)

        before = calls()
        market.run(name, name.split("-")[0], "node.toml", **how)
        eventually(lambda: calls() > before)

    monkeypatch.setattr("hushgrid.protocol.releases.SPOKEN", (PROTOCOL, NEXT))
    with Enrolled(tmp_path, 1, "--period-s", 86_400, broker=broker) as market:
        if server == "concentrator-0":
            market.enroll(f"concentrator --address 127.0.0.1:{free_port()}")
            market.hand_out()
        market.run("auditor-0", "auditor", "node.toml", program=ON_THE_NEXT_RELEASE)
        eventually(lambda: "using the log" in (market.machine("auditor-0") / "log").read_text())
        if server == "concentrator-0":
            start("coordinator-0", program=ON_THE_NEXT_RELEASE)
        assert f"nothing was signed, because {server} has not called" in switch()[1]
        start(server)
        assert f"nothing was signed, because {server}" in (said := switch()[1]) and str(NEXT) in said
        market.stop(server)
        assert f"nothing was signed, because {server} did not speak protocol {NEXT}" in switch()[1]
        assert spoken(market, 9) == [PROTOCOL]
        start(server, program=ON_THE_NEXT_RELEASE)
        assert switch()[0] == 0 and spoken(market, 9) == [NEXT]
        market.stop(server)
        market.enroll(f"protocol {PROTOCOL} --cells all")  # going back waits for nobody
        assert spoken(market, 9) == [PROTOCOL]


def test_a_market_that_has_kept_the_last_protocol_opens_but_no_server_starts_until_it_switches(board):
    def membership(name):
        shutil.copy(board.grid / "directory.signed", board.machine(name))
        return board.membership(name)

    with mock.patch("hushgrid.protocol.releases.SPOKEN", (PROTOCOL - 1, PROTOCOL)):
        board.enroll(f"protocol {PROTOCOL - 1} --cells 2")
    for server in ("auditor-0", "coordinator-0"):
        with pytest.raises(BadInput, match=f"speak protocol {PROTOCOL - 1}.*protocol {PROTOCOL} --cells all"):
            membership(server)
    assert f"Protocol {PROTOCOL}: cells 0-3" in board.enroll(f"protocol {PROTOCOL} --cells all")
    assert membership("auditor-0")
