"""Scenarios load whatever their order and types, and malformed ones are refused by file and row."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid.market.bids import Bids
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario import bid_file
from hushgrid_testbed.scenario.generate import Recipe, generate, sample_bids
from hushgrid_testbed.scenario.placement import place_agents
from hushgrid_testbed.scenario.scenario import load_scenario

TOML = 'name = "small"\nintervals = 3\nprice_floor = -1000\nprice_cap = 17500.0\n'
Files = dict[str, Any]
Change = Callable[[Files], object]


def small() -> Files:
    """Agent 2 and interval 1 have no rows, and host 1 has no agents."""
    return {
        "toml": TOML,
        "agents": {"agent": [3, 0, 2, 1], "role": ["generator", *["home"] * 3], "host": [3, 0, 2, 0]},
        "bids": {
            "interval": [2, 0, 0, 2, 0],
            "agent": [0, 3, 1, 3, 1],
            "device": ["base", "unit", "battery", "unit", "battery"],
            "p_max_kw": [1.0, 0.0, 5.0, 0.0, 0.0],
            "p_min_kw": [1.0, -50.0, 0.0, -50.0, -5.0],
            "price_lo": [0.0, 35.0, 20.0, 35.0, 120.0],
            "price_hi": [0.0, 48.0, 40.0, 48.0, 200.0],
        },
        "links": {"src": [0, 2, 3, 3, 3], "dst": [2, 3, 0, 0, 3]},
    }


def write(folder: Path, files: Files) -> Path:
    for name, content in files.items():
        if name == "toml":
            (folder / "scenario.toml").write_text(content)
        elif isinstance(content, bytes):
            (folder / f"{name}.parquet").write_bytes(content)
        else:
            pq.write_table(pa.table(content), folder / f"{name}.parquet", row_group_size=2)
    return folder


def rows(bids: Bids) -> list[tuple[Any, ...]]:
    names = [bids.names[device] for device in bids.device]
    return sorted(
        zip(bids.agent, names, bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi, strict=True)
    )


def cell(file: str, column: str, row: int, value: object) -> Change:
    return lambda files: files[file][column].__setitem__(row, value)


def column(file: str, name: str, values: object) -> Change:
    return lambda files: files[file].update({name: values})


def toml(old: str, new: str) -> Change:
    return lambda files: files.update(toml=TOML.replace(old, new))


def fault(line: str) -> Change:
    return lambda files: files.update(toml=f"{TOML}[faults]\n{line}\n")


MALFORMED: list[tuple[Change, str]] = [
    (cell("bids", "p_max_kw", 3, math.nan), "bids.parquet row 3: p_max_kw is nan"),
    (cell("bids", "price_hi", 4, math.inf), "bids.parquet row 4: price_hi is inf"),
    (cell("bids", "p_min_kw", 2, None), "bids.parquet row 2: p_min_kw is null"),
    (cell("bids", "device", 1, None), "bids.parquet row 1: device is null"),
    (cell("bids", "interval", 3, None), "bids.parquet row 3: interval is null"),
    (cell("bids", "p_min_kw", 2, 6.0), "bids.parquet row 2: p_min_kw 6.0 is above p_max_kw"),
    (cell("bids", "price_lo", 4, 201.0), "bids.parquet row 4: price_lo 201.0 is above price_hi"),
    (cell("bids", "agent", 3, 4), "bids.parquet row 3: unknown agent 4"),
    (cell("bids", "agent", 0, -1), "bids.parquet row 0: unknown agent -1"),
    (cell("bids", "agent", 2, 2**32 + 1), "bids.parquet row 2: agent is 4294967297"),
    (cell("bids", "agent", 2, 1.5), "bids.parquet row 2: agent is 1.5"),
    (cell("bids", "interval", 4, 3), "bids.parquet row 4: unknown interval 3"),
    (cell("bids", "interval", 4, -1), "bids.parquet row 4: unknown interval -1"),
    (cell("bids", "p_min_kw", 3, -1e308), "bids.parquet row 3: in interval 2 agent 3.*fixed-point"),
    (
        column("bids", "p_max_kw", [1, 0, 6e6, 0, 7e6]),
        "bids.parquet row 4: in interval 0 agent 1.*fixed-point",
    ),
    (lambda files: files["bids"].pop("price_lo"), "bids.parquet: column price_lo .* is missing"),
    (column("bids", "p_max_kw", list("12345")), "bids.parquet: column p_max_kw is string"),
    (column("bids", "device", [1, 2, 3, 4, 5]), "bids.parquet: column device is int64"),
    (lambda files: files.pop("bids"), "bids.parquet: no such file"),
    (lambda files: files.update(bids=b"interval,agent\n"), "bids.parquet: not a readable Parquet file"),
    (cell("agents", "agent", 3, 0), "agents.parquet row 3: agent 0 is listed twice"),
    (cell("agents", "agent", 2, 7), "agents.parquet row 2: agent is 7.* 2 is missing"),
    (cell("agents", "role", 2, "farm"), "agents.parquet row 2: role is 'farm'"),
    (cell("agents", "host", 1, -1), "agents.parquet row 1: host is -1"),
    (cell("agents", "host", 3, None), "agents.parquet row 3: host is null"),
    (lambda files: files["agents"].pop("role"), "agents.parquet: column role .* is missing"),
    (lambda files: files.update(agents={"agent": [], "role": []}), "agents.parquet: there are no agents"),
    (lambda files: files["agents"].pop("host"), "links.parquet: links need a host column"),
    (cell("links", "dst", 3, 4), "links.parquet row 3: unknown host"),
    (cell("links", "dst", 1, 0), "links.parquet: the hosts are not strongly connected"),
    (lambda files: files.update(links={"src": [0, 1, 2, 3], "dst": [1, 2, 3, 0]}), "not strongly connected"),
    (lambda files: files.update(links={"src": [], "dst": []}), "not strongly connected"),
    (lambda files: files.pop("toml"), "scenario.toml: No such file"),
    (toml("= 3", "= "), "scenario.toml: .*line 2"),
    (toml("= 3", "= 0"), "scenario.toml: intervals is 0"),
    (toml("= 3", '= "3"'), "scenario.toml: .*intervals"),
    (toml("intervals = 3", ""), "scenario.toml: .*intervals"),
    (toml("name", "title"), "scenario.toml: .*title"),
    (toml("17500.0", "nan"), "scenario.toml: price_cap is nan"),
    (toml("17500.0", "-2000"), "scenario.toml: price_floor .* must be below price_cap"),
    (fault("loss = 1.5"), "scenario.toml: .*loss"),
    (fault("agent_churn = nan"), "scenario.toml: .*agent_churn"),
    (fault("delay_ms = -1"), "scenario.toml: .*delay_ms"),
    (fault("slow_hosts = 5"), "scenario.toml: slow_hosts is 5"),
    (fault("liars = 4"), "scenario.toml: liars is 4, but there are 3 homes"),
    (fault("lie_kw = nan"), "scenario.toml: lie_kw is nan"),
    (fault('churn_over = "day"'), "scenario.toml: .*churn_over"),
    (fault("slow_disks = 0.1"), "scenario.toml: slow_disks .* --field"),
    (fault("thin_lines = 2"), "scenario.toml: thin_lines is 2"),
    (column("agents", "rating_kw", [50, 1, -1, 5]), "agents.parquet row 2: rating_kw is -1"),
    (
        column("agents", "rating_kw", [50, 1, 1, 4.9]),
        "agents.parquet: agent 1 has a rating_kw of 4.9, and bids 5",
    ),
    (fault("churn = 0.1"), "scenario.toml: .*churn"),
]


@pytest.mark.parametrize(("change", "message"), MALFORMED, ids=[message for _, message in MALFORMED])
def test_a_malformed_scenario_is_refused(tmp_path: Path, change: Change, message: str) -> None:
    change(files := small())
    with pytest.raises(BadInput, match=message):
        scenario = load_scenario(write(tmp_path, files))
        place_agents(scenario, None)
        list(scenario.each_interval())
        assert len(scenario.rating_kw)


def test_a_bid_may_sit_on_its_rating_and_a_missing_rating_is_a_round_one_that_fits(tmp_path: Path) -> None:
    files = small()
    files["agents"]["rating_kw"] = [None, None, 0.0, 5.0]
    files["bids"]["p_min_kw"][3] = -250.0
    assert load_scenario(write(tmp_path, files)).rating_kw.tolist() == [
        100,
        5,
        pytest.approx(0, abs=1e-5),
        400,
    ]


def test_a_fleet_beyond_the_fixed_point_range_is_refused(tmp_path: Path) -> None:
    agent, power_kw = np.arange(50_000), np.full(50_000, 9e6)
    files = write(tmp_path, {"toml": TOML})
    pq.write_table(pa.table({"agent": agent, "role": ["home"] * len(agent)}), files / "agents.parquet")
    bids = {"interval": 0 * agent + 1, "agent": agent, "device": ["base"] * len(agent)}
    bids |= dict.fromkeys(["p_max_kw", "p_min_kw", "price_lo", "price_hi"], power_kw)
    pq.write_table(pa.table(bids), files / "bids.parquet")
    with pytest.raises(BadInput, match=r"bids.parquet row 0: in interval 1 all agents' rows"):
        list(load_scenario(files).each_interval())


@pytest.mark.parametrize("text", [pa.string(), pa.large_string(), pa.dictionary(pa.int8(), pa.string())])
def test_any_order_and_any_lossless_type_loads(tmp_path: Path, text: pa.DataType) -> None:
    files = small()
    files["agents"]["role"] = pa.array(files["agents"]["role"], text)
    for name, kind in {
        "device": text,
        "agent": pa.uint8(),
        "p_max_kw": pa.float32(),
        "price_lo": pa.int64(),
    }.items():
        files["bids"][name] = pa.array(files["bids"][name]).cast(kind)
    scenario = load_scenario(write(tmp_path, files))
    assert scenario.generator.tolist() == [False, False, False, True]
    assert place_agents(scenario, 4).tolist() == [0, 0, 2, 3]
    assert scenario.links is not None and scenario.links.tolist() == [[0, 2], [2, 3], [3, 0]]
    unit = (3, "unit", 0, -50, 35, 48)
    expected = [
        [(1, "battery", 0, -5, 120, 200), (1, "battery", 5, 0, 20, 40), unit],
        [],
        [(0, "base", 1, 1, 0, 0), unit],
    ]
    assert [rows(bids) for bids in scenario.each_interval()] == expected
    assert [rows(scenario.bids(interval)) for interval in range(3)] == expected


def test_a_shuffled_file_larger_than_a_window_loads(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    recipe = Recipe(homes=200, intervals=9)
    generate(tmp_path, recipe)
    table = pq.read_table(tmp_path / "bids.parquet")
    shuffled = table.take(np.random.default_rng(0).permutation(len(table)))
    pq.write_table(shuffled, tmp_path / "bids.parquet", row_group_size=1000)
    monkeypatch.setattr(bid_file, "WINDOW_ROWS", len(table) // 4)
    assert list(map(rows, load_scenario(tmp_path).each_interval())) == list(map(rows, sample_bids(recipe)))


def test_hosts_that_disagree_with_the_host_column_are_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match=r"--hosts 3 disagrees .*agents.parquet"):
        place_agents(load_scenario(write(tmp_path, small())), 3)


def test_agents_and_generators_are_both_spread_evenly(tmp_path: Path) -> None:
    generate(tmp_path, Recipe(homes=103, generators=20, intervals=1))
    scenario = load_scenario(tmp_path)
    host = place_agents(scenario, 10)
    assert set(np.bincount(host)) == {12, 13}
    assert np.bincount(host[scenario.generator]).tolist() == [2] * 10
    assert sorted(place_agents(scenario, 1000)) == list(range(123))
