"""Bids with a `check` column, and `hushgrid bids seal`: no damage gives an agent another bid."""

import csv
import time
import zlib
from pathlib import Path

import numpy as np
import pytest
from msgspec import structs

from hushgrid.cli.host import _equipment
from hushgrid.market.timetable import Timetable
from hushgrid.services.host import bid_table
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.transport.config import write_config
from tests.authority.enrolled import BID_HEADER, Enrolled, hushgrid
from tests.support import eventually

AGENTS = np.array([20, 21, 22], np.int32)
BASE = [f"{agent},base,5,5,0,0" for agent in AGENTS]
CARS = ["20,car,7,0,20,120", "21,car,7.5,0,20,120"]


def seal(folder, rows, *options, header=BID_HEADER):
    (path := folder / "bids.csv").write_text("\n".join([header, *rows, ""]))
    assert hushgrid("bids", "seal", path, *(options or ("--interval", 3, "--intervals", 1))) == (0, "")
    return path.read_text()


def taken(folder, data=None, interval=3, unchecked=False):
    """The rows of each agent that takes part."""
    if data is not None:
        (folder / "bids.csv").write_bytes(data.encode() if isinstance(data, str) else data)
    bids = FileGateway(folder, unchecked=unchecked).bids(interval, AGENTS)
    numbers = np.column_stack([bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi]).tolist()
    rows = [[bids.names[device], *row] for device, row in zip(bids.device, numbers, strict=True)]
    return {
        agent: sorted(rows[at] for at in np.flatnonzero(bids.agent == agent))
        for agent in np.setdiff1d(AGENTS, bids.unsound_agents()).tolist()
    }


def problems(folder):
    return (folder / "problems.txt").read_text()


def damaged(data):
    for at in range(len(data)):
        yield data[:at]
        yield data[:at] + data[at + 1 :]
        for size, filler in (8, b"\0"), (32, b"\0"), (32, b"\xff"):
            yield data[:at] + filler * len(data[at : at + size]) + data[at + size :]
        for bit in range(8):
            yield data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :]


@pytest.mark.slow
def test_no_cut_lost_byte_flipped_bit_or_blank_block_gives_a_wrong_bid(tmp_path):
    whole = seal(tmp_path, BASE + CARS).encode()
    true = taken(tmp_path)
    assert true[21] == [["base", 5, 5, 0, 0], ["car", 7.5, 0, 20, 120]] and len(true) == 3
    some_went_on = 0
    for data in damaged(whole):
        found = taken(tmp_path, data)
        assert all(rows == true[agent] for agent, rows in found.items()), data
        assert len(found) == 3 or problems(tmp_path)
        some_went_on += 0 < len(found) < 3
    assert some_went_on > 1000


def test_the_pages_example_has_the_checks_that_its_words_give(tmp_path):
    page = (Path(__file__).parents[2] / "docs/file-gateway.md").read_text()
    example = next(block for block in page.split("\n\n") if block.startswith("    interval,"))
    header, *rows = csv.reader(line.strip() for line in example.splitlines())
    for row in rows:
        own = sorted(",".join(other[:7]) + "\n" for other in rows if other[:2] == row[:2])
        assert int(row[7]) == zlib.crc32("".join(own).encode())
    (tmp_path / "bids.csv").write_text("".join(",".join(row) + "\n" for row in (header, *rows)))
    assert not len(FileGateway(tmp_path).bids(2016, np.array([0, 300], np.int32)).unsound_agents())


def test_the_loss_of_a_row_that_no_earlier_file_had_shows_every_time(tmp_path):
    seal(tmp_path, BASE)
    assert list(taken(tmp_path)) == [20, 21, 22]
    for _ in range(3):
        *kept, _ = seal(tmp_path, BASE + CARS).splitlines(keepends=True)
        assert list(taken(tmp_path, "".join(kept))) == [20, 22]
        assert "agent 21 is left out: its rows do not match their check" in problems(tmp_path)


def test_a_row_that_is_dropped_on_purpose_costs_nothing(tmp_path):
    for rows in BASE + CARS, BASE:
        seal(tmp_path, rows)
        assert list(taken(tmp_path)) == [20, 21, 22]


@pytest.mark.parametrize("cell", ["", "x", "2x0"])
def test_a_row_with_no_agent_costs_no_other_home_its_place(tmp_path, cell):
    whole = seal(tmp_path, BASE + CARS)
    assert list(taken(tmp_path, whole.replace(",20,car", f",{cell},car"))) == [21, 22]
    assert f"row 3: it is ignored: agent is {cell!r}" in problems(tmp_path)


def test_a_line_that_swallows_a_row_costs_only_the_two_agents(tmp_path):
    whole = seal(tmp_path, BASE + CARS)
    assert list(taken(tmp_path, whole.replace("\n3,20,car", "3,20,car"))) == [21]


def test_a_fault_in_the_hosts_memory_while_it_reads_the_file_shows_too(tmp_path, monkeypatch):
    seal(tmp_path, BASE + CARS)
    lines_of = bid_table.lines_of
    monkeypatch.setattr(bid_table, "lines_of", lambda data: lines_of(data.replace(b"7.5", b"3.5")))
    assert list(taken(tmp_path)) == [20, 22]


def test_damaged_rows_set_no_limits_for_a_held_setpoint(tmp_path):
    (tmp_path / "bids.csv").write_text(seal(tmp_path, BASE + CARS).replace("7.5,0", "7.5,4"))
    bids = FileGateway(tmp_path).bids(3, AGENTS)
    assert np.isnan(bids.physical_limits_kw[bids.agent == 21]).all()


def test_sealed_bids_count_only_in_their_own_intervals(tmp_path):
    seal(tmp_path, BASE, "--interval", 3, "--intervals", 2)
    assert [len(taken(tmp_path, interval=n)) for n in (2, 3, 4, 5)] == [0, 3, 3, 0]
    assert "no rows for interval 5" in problems(tmp_path)


@pytest.mark.parametrize("last", ["", "end\n"])
def test_a_file_with_no_checks_is_refused_by_name_unless_the_config_says_so(tmp_path, caplog, last):
    assert not taken(tmp_path, "\n".join([BID_HEADER, *BASE, last]))
    for said in problems(tmp_path), caplog.text:
        assert "it has no check column" in said and "hushgrid bids seal" in said and "unchecked" in said
    assert np.isnan(FileGateway(tmp_path).bids(3, AGENTS).physical_limits_kw).all()
    assert len(taken(tmp_path, unchecked=True)) == 3


def test_checks_that_a_file_has_count_although_it_needs_none(tmp_path):
    assert list(taken(tmp_path, seal(tmp_path, BASE + CARS).replace("7.5", "3.5"), unchecked=True)) == [
        20,
        22,
    ]


def test_checks_need_an_interval(tmp_path):
    assert not taken(tmp_path, f"{BID_HEADER},check\n20,base,5,5,0,0,1\n")
    assert "column interval is missing" in problems(tmp_path)


def test_checks_outlast_another_order_separator_and_line_break(tmp_path):
    header, *rows = (line.split(",")[::-1] for line in seal(tmp_path, BASE + CARS).splitlines())
    true = taken(tmp_path)
    assert taken(tmp_path, "\r\n".join("; ".join(row) for row in [header, *rows[::-1]])) == true


def test_sealing_keeps_a_spreadsheets_numbers_and_notes_and_can_be_repeated(tmp_path):
    rows = [f'{agent};heat, pump;2,5;0;20;40;"a;b"' for agent in AGENTS]
    whole = seal(tmp_path, rows, header="Bids\n\nAgent;Device;P max (kW);P min (kW);Price lo;Price hi;Note")
    assert taken(tmp_path)[22] == [["heat, pump", 2.5, 0, 20, 40]] and whole.count('"a;b"') == 3
    (tmp_path / "bids.csv").write_text(whole.replace("2,5", "3,5"))
    assert hushgrid("bids", "seal", tmp_path / "bids.csv") == (0, "")
    assert taken(tmp_path)[22] == [["heat, pump", 3.5, 0, 20, 40]]


def test_with_a_hosts_config_bids_stand_from_the_gate_that_has_just_closed(tmp_path):
    timetable = Timetable(3600.0, time.time() - 7.5 * 3600)
    write_config(tmp_path / "node.toml", HostConfig(number=0, timetable=timetable, bids=Path("folder")))
    draft = seal(tmp_path, BASE, "--host", tmp_path / "node.toml")
    assert "check" not in draft
    assert [n for n in range(30) if taken(tmp_path / "folder", interval=n)] == list(range(7, 20))


@pytest.mark.parametrize(
    ("row", "options", "said"),
    [
        ("20,car,7,0,20,40", "", "give --host or --interval"),
        ("20,car,7,0,20,40", "--interval 3 --intervals 0", "from 1 up"),
        ("20,car,7,0,20,40", "--interval 3 --intervals 99999999", "too many"),
        ("20,car,7,0", "--interval 3", "it has 4 cells, and the header has 6 (line 3)"),
        (",car,7,0,20,40", "--interval 3", "agent is ''"),
    ],
)
def test_a_file_that_may_have_lost_rows_is_not_sealed(tmp_path, row, options, said):
    (path := tmp_path / "bids.csv").write_text(draft := f"{BID_HEADER}\n{BASE[0]}\n{row}\n")
    code, printed = hushgrid("bids", "seal", path, *options.split())
    assert code == 2 and said in printed and path.read_text() == draft


def test_a_bad_number_is_sealed_with_a_warning_and_costs_only_its_agent(tmp_path):
    (path := tmp_path / "bids.csv").write_text("\n".join([BID_HEADER, *BASE, "21,car,lots,0,20,40"]))
    code, printed = hushgrid("bids", "seal", path, "--interval", 3)
    assert code == 0 and "p_max_kw is 'lots', not a number (line 5)" in printed
    assert list(taken(tmp_path)) == [20, 22]


def test_only_the_hosts_config_lets_a_file_with_no_checks_in(tmp_path):
    with Enrolled(tmp_path, 2) as market:
        config, membership = market.config("host-1"), market.membership("host-1")
        agents = membership.fleet.agents_of(1)
        for unchecked, left_out in (True, 0), (False, len(agents)):
            gateway = _equipment(structs.replace(config, unchecked=unchecked), membership)
            assert len(gateway.bids(0, agents).unsound_agents()) == left_out
    assert not HostConfig(number=0, timetable=config.timetable).unchecked


@pytest.mark.processes
def test_a_running_market_takes_a_padded_end_and_a_seal_and_no_flipped_bit(tmp_path):
    def replace(text):
        (folder / "new").write_text(text)
        (folder / "new").rename(folder / "bids.csv")

    with Enrolled(tmp_path, 2, "--period-s", 2) as market:
        folder, draft = market.machine("host-1") / "bids", tmp_path / "draft.csv"
        first = (folder / "bids.csv").read_text()
        market.start("auditor-0", "coordinator-0", "host-0", "host-1")
        replace(first.replace(",2,2,", ",3,3,") + "end,,,,,\n")
        market.await_fresh(25)

        draft.write_text(first.replace(",2,2,", ",5,5,"))
        assert (
            hushgrid("bids", "seal", draft, "--host", folder.with_name("node.toml"), "--intervals", 200)[0]
            == 0
        )
        market.await_fresh(35)

        replace((folder / "bids.csv").read_text().replace(",6,base,5,", ",6,base,7,"))
        market.await_fresh(30)
        eventually(lambda: "agent 6 is left out: its rows do not match" in problems(folder))


@pytest.mark.parametrize("damage", ["3;21;base;0.800", "3;20;base;0,800", "4;21;base;0,800"])
def test_one_damaged_row_costs_only_its_own_agent_and_interval(tmp_path, damage):
    rows = [f"{agent};{row}" for agent in AGENTS for row in ("base;0,800;0,800;0;0", "car;3,680;0;100;120")]
    whole = seal(tmp_path, rows, "--interval", 3, "--intervals", 2, header=BID_HEADER.replace(",", ";"))
    true = taken(tmp_path)
    assert taken(tmp_path, whole.replace("3;21;base;0,800", damage)) == {20: true[20], 22: true[22]}
    assert taken(tmp_path, interval=4) == true


@pytest.mark.parametrize("is_sealed", [False, True])
def test_one_row_that_is_typed_with_a_point_among_commas_costs_only_its_own_agent(tmp_path, is_sealed):
    rows = [f"3;{agent};{row}" for agent in AGENTS for row in ("base;0,800;0,800;0;0", "car;3,680;0;100;120")]
    rows[2] = rows[2].replace("0,800", "0.800")
    header = "interval;" + BID_HEADER.replace(",", ";")
    if is_sealed:  # as the manual tells a gateway to
        lines = [f"{row.replace(';', ',')}\n".encode() for row in rows]
        checks = [zlib.crc32(b"".join(sorted(lines[at : at + 2]))) for at in range(0, len(rows), 2)]
        header, rows = f"{header};check", [f"{row};{checks[at // 2]}" for at, row in enumerate(rows)]
    bids = taken(tmp_path, "\n".join([header, *rows, ""]), unchecked=not is_sealed)
    assert {20, 22} <= bids.keys()
    assert all(bid == [["base", 0.8, 0.8, 0, 0], ["car", 3.68, 0, 100, 120]] for bid in bids.values())


def test_damage_to_the_only_row_that_shows_the_decimal_mark_turns_no_thousands_into_decimals(tmp_path):
    rows = ["20\tunit\t0\t-2.000\t60\t70", "21\tbase\t0,5\t0,5\t0\t0"]
    (path := tmp_path / "bids.csv").write_text("\n".join([BID_HEADER.replace(",", "\t"), *rows, ""]))
    assert hushgrid("bids", "seal", path, "--interval", 3, "--intervals", 1)[0] == 0
    assert taken(tmp_path, path.read_text().replace("base", "bask")) == {}


@pytest.mark.parametrize("damage", ["3,20,base", "4,22,base"])
def test_a_bids_only_row_that_strays_into_another_bid_costs_that_nothing(tmp_path, damage):
    whole = seal(tmp_path, BASE + CARS, "--interval", 3, "--intervals", 2)
    true = taken(tmp_path)
    assert taken(tmp_path, whole.replace("3,22,base", damage)) == {20: true[20], 21: true[21]}
    assert taken(tmp_path, interval=4) == true
