"""Where the config says `unchecked`, a bid that is missing, cut in a row or too long is left out."""

import numpy as np
import pytest

from hushgrid.market.bids import MAX_ROWS, Bids, Row
from hushgrid.market.timetable import Timetable
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.services.host.timed_equipment import TimedEquipment
from tests.authority.enrolled import BID_HEADER
from tests.services.host.one_street import BASE, EMPTY_BATTERY, HOME, UNIT, Street

AGENTS = np.array([4, 7, 8, 9], np.int32)
ROWS = ["4,base,1,1,0,0", "7,base,2,2,0,0", "7,battery,5,0,20,400", "8,base,3,3,0,0", "9,base,4,4,0,0"]


def read(folder, text):
    """Who is left out, and what the gateway is told."""
    (folder / "bids.csv").write_text(text)
    left_out = FileGateway(folder, unchecked=True).bids(3, AGENTS).unsound_agents().tolist()
    return left_out, (folder / "problems.txt").read_text() if left_out else ""


def file_of(rows):
    return "\n".join([BID_HEADER, *rows, ""])


def test_a_header_alone_leaves_everyone_out(tmp_path):
    left_out, said = read(tmp_path, file_of([]))
    assert left_out == AGENTS.tolist() and "it has no rows" in said


def test_an_agent_with_no_rows_is_left_out_alone(tmp_path):
    left_out, said = read(tmp_path, file_of(ROWS[1:]))
    assert left_out == [4] and "agent 4 is left out: it has no rows" in said


@pytest.mark.parametrize("rows", [ROWS, [*ROWS[:2], *ROWS[3:], ROWS[2]]], ids=["by agent", "by device"])
def test_a_file_that_is_cut_within_a_row_gives_nobody_another_bid(tmp_path, rows):
    whole = file_of(rows)
    read(tmp_path, whole)
    true = FileGateway(tmp_path, unchecked=True).bids(3, AGENTS)
    for end in (end for end in range(len(whole)) if not whole[:end].endswith("\n")):
        left_out, said = read(tmp_path, whole[:end])
        bids = FileGateway(tmp_path, unchecked=True).bids(3, AGENTS)
        assert said
        for agent in set(AGENTS.tolist()) - set(left_out):
            assert (
                bids.power_kw(30)[bids.agent == agent].sum() == true.power_kw(30)[true.agent == agent].sum()
            )


CAR = "9,car,7,0,20,40"


def test_rows_that_are_dropped_on_purpose_cost_nothing(tmp_path):
    for rows in [*ROWS, CAR, "end"], [*ROWS, CAR], ROWS:
        assert read(tmp_path, file_of(rows))[0] == []


def test_a_newcomer_that_has_no_rows_yet_costs_nobody_else(tmp_path):
    (tmp_path / "bids.csv").write_text(file_of(ROWS[:-1]))
    FileGateway(tmp_path, unchecked=True).bids(3, AGENTS[:-1])
    assert read(tmp_path, file_of(ROWS[:-1]))[0] == [9]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with no check, nothing says whose the row is")
def test_a_row_with_no_agent_costs_no_other_home_its_place(tmp_path):
    assert read(tmp_path, file_of(ROWS).replace("7,battery", ",battery"))[0] == [7]


@pytest.mark.parametrize(
    "rows",
    [
        pytest.param([*ROWS[:2], "7x,battery,5,0,20,40", *ROWS[3:]], id="its number shows"),
        pytest.param([*ROWS[:2], ",car,7,0,20,40", *ROWS[2:]], id="among those of one agent"),
        pytest.param([*ROWS[:2], ",battery,5,0,20,40", *ROWS[3:]], id="between two agents"),
        pytest.param([*ROWS[:2], "7,bat\ntery,5,0,20,40", *ROWS[3:]], id="a line break in a name"),
        pytest.param([*ROWS, '7,"my\nnew\ncar",5,0,20,40'], id="two, in no order"),
        pytest.param([*ROWS[:2], "7,battery", "x,car,7,0", *ROWS[3:]], id="two rows that are short"),
        pytest.param([*ROWS, ",battery,5,0,20,40"], id="at the end"),
        pytest.param([*ROWS, ",car,7,0,20,40", "4,car,7,0,20,40"], id="in no order"),
    ],
)
def test_no_agent_bids_on_without_a_row_that_may_be_its_own(tmp_path, rows):
    left_out, said = read(tmp_path, file_of(rows))
    assert left_out == AGENTS.tolist() and "not a whole number" in said.splitlines()[0]


def test_since_either_neighbours_file_gives_the_same_one_when_it_loses_that_cell(tmp_path):
    """So whichever of the two is let in, one of the files gives it a bid that it did not make."""
    damaged, power_kw = set(), []
    for owner in (7, 8):
        whole = file_of([*ROWS[:2], f"{owner},battery,5,0,20,400", *ROWS[3:]])
        assert read(tmp_path, whole + "end\n")[0] == []
        bids = FileGateway(tmp_path, unchecked=True).bids(3, AGENTS)
        power_kw.append([bids.power_kw(0)[bids.agent == agent].sum() for agent in (7, 8)])
        damaged.add(whole.replace(f"{owner},battery", ",battery"))
    assert len(damaged) == 1 and power_kw == [[7, 3], [2, 8]]


def test_a_bid_that_other_equipment_omits_is_not_taken_as_zero():
    class Equipment:
        def bids(self, _interval, _agents):
            return Bids.from_rows(Row(agent, "base", 1, 1, 0, 0) for agent in (4, 8, 100))

    bids = TimedEquipment(Equipment(), Timetable()).bids(3, AGENTS)
    assert (sorted(bids.agent.tolist()), bids.unsound_agents().tolist()) == (AGENTS.tolist(), [7, 9])


@pytest.mark.parametrize(("count", "left_out"), [(MAX_ROWS, []), (MAX_ROWS + 1, [HOME]), (50_000, [HOME])])
def test_a_bid_of_too_many_rows_is_never_worked_out_and_costs_nobody_else(monkeypatch, count, left_out):
    street = Street(monkeypatch)
    street.play_through(0)
    slices = [Row(HOME, "car", 5 / (count - 2), 0, at / 1000, at / 1000 + 1) for at in range(count - 2)]
    street.rows = [UNIT, BASE, EMPTY_BATTERY, *slices]
    street.play_through(1)
    record = street.cluster.ledger.records[1]
    assert (record.status, record.left_out.tolist()) == ("fresh", left_out)
    assert not left_out or street.told_kw(HOME) == {"base": 1, "battery": 0, "car": 5}


def test_the_gateway_reads_no_more_of_such_a_bid_than_shows_it_and_says_so(tmp_path):
    left_out, said = read(tmp_path, file_of([*ROWS, *["9,car,0.001,0,20,40"] * 50_000, "4,car,x,0,0,0"]))
    assert "row 4: agent 9 is left out: it has over 1,024 rows" in said
    assert left_out == [4] and "row 50005: agent 4 is left out" in said
    assert (FileGateway(tmp_path, unchecked=True).bids(3, AGENTS).agent == 9).sum() == MAX_ROWS + 1
