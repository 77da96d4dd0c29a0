"""A scenario whose tables are CSV."""

import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario.grid import sample_grid
from hushgrid_testbed.scenario.scenario import Settings, load_scenario, write_scenario

HEADER = "interval,agent,device,p_max_kw,p_min_kw,price_lo,price_hi\n"


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "scenario.toml").write_text("intervals = 1\nprice_floor = 0.0\nprice_cap = 100.0\n")
    (tmp_path / "agents.csv").write_text("\ufeffagent,role,import_kw\r\n0,home,\r\n1,generator,\r\n")
    (tmp_path / "bids.csv").write_text(HEADER + "0,0,NA,1,1,0,0\n0,1,7,0,-2.5,10,20\n")
    return tmp_path


def test_a_spreadsheet_s_files_load(folder):
    scenario = load_scenario(folder)
    assert scenario.generator.tolist() == [False, True] and not scenario.has_envelopes
    assert (scenario.bids(0).names, scenario.bids(0).p_min_kw.tolist()) == (("NA", "7"), [1, -2.5])


def test_so_do_those_of_a_german_one_and_a_scenario_with_a_byte_order_mark(folder):
    before = load_scenario(folder).bids(0).to_bytes()
    (folder / "scenario.toml").write_text((folder / "scenario.toml").read_text(), "utf-8-sig")
    (folder / "agents.csv").write_text("Agent\tRole\n0\tHome\n\n1\tGenerator\n")
    bids = (folder / "bids.csv").read_text().replace(",", ";").replace(".", ",").upper()
    (folder / "bids.csv").write_text(f"Gebote;;;;;;\n{bids};;;;;;\n")
    scenario = load_scenario(folder)
    assert scenario.generator.tolist() == [False, True] and scenario.bids(0).to_bytes() == before


def test_every_table_means_the_same_as_in_parquet(tmp_path):
    bids = [
        Bids.from_rows([Row(agent, "base", 0.1 * n, -1 / 3, 0, n) for agent in range(3)]) for n in range(2)
    ]
    grid = sample_grid(3, 2, 17, 0)
    grid.other_kw[1] = np.nan
    settings = Settings(intervals=2, price_floor=0.0, price_cap=100.0)
    placed = np.array([0, 1, 1]), np.array([[0, 1], [1, 0]]), np.array([[1, np.inf, np.inf]] * 2)
    write_scenario(tmp_path, settings, np.array([False, False, True]), bids, *placed, grid)
    before = load_scenario(tmp_path)
    for path in list(tmp_path.glob("*.parquet")):
        pyarrow.csv.write_csv(pq.read_table(path), path.with_suffix(".csv"))
        path.unlink()
    after = load_scenario(tmp_path)
    for name in ("generator", "host", "links", "envelopes_kw"):
        np.testing.assert_array_equal(getattr(after, name), getattr(before, name))
    np.testing.assert_array_equal(after.grid[1:3], before.grid[1:3])
    assert [each.to_bytes() for each in after.each_interval()] == [each.to_bytes() for each in bids]


@pytest.mark.parametrize(
    ("name", "text", "said"),
    [
        (
            "bids.csv",
            HEADER + "0,0,a,1,1,0,0\n0,1,a,1,2,0,0\n",
            r"bids.csv row 1: p_min_kw 2.0 is above.*line 3",
        ),
        ("bids.csv", HEADER + "0,0,a,1,1,0,0\n0,1,a,1 kW,1,0,0\n", "bids.csv line 3: p_max_kw is '1 kW'"),
        ("bids.csv", HEADER + "0,0.5,a,1,1,0,0\n", "row 0: agent is 0.5"),
        ("bids.csv", HEADER + "0,0,,1,1,0,0\n", "row 0: device is null"),
        ("bids.csv", HEADER + "0,0,a,1,1\n", "line 2: it has 5 cells, and the header has 7"),
        ("bids.csv", HEADER.replace("interval", "n"), "line 1: column interval is missing"),
        ("bids.csv", "", "the file is empty"),
        ("agents.parquet", "", "agents.csv is there too"),
    ],
)
def test_a_mistake_is_refused_by_file_and_row(folder, name, text, said):
    (folder / name).write_text(text)
    with pytest.raises(BadInput, match=said):
        load_scenario(folder).bids(0)
