"""A column that a bid file has twice (N452), and a device that `told` names twice (N453)."""

from dataclasses import replace

import pyarrow.csv
import pyarrow.parquet
import pytest

from hushgrid.services.host.file_gateway import FileGateway
from tests.findings.enrolled import BID_HEADER
from tests.findings.test_n350_to_n352_other_peoples_data import AGENTS, TOLD, told

in_both_formats = pytest.mark.parametrize("parquet", [False, True], ids=["csv", "parquet"])


def bids_with(folder, more_columns, parquet):
    rows = "".join(f"3,{agent},base,5,5,0,0,0,0\n" for agent in AGENTS)
    (path := folder / "bids.csv").write_text(f"interval,{BID_HEADER},{more_columns}\n{rows}")
    if parquet:
        pyarrow.parquet.write_table(pyarrow.csv.read_csv(path), folder / "bids.parquet")
        path.unlink()
    return FileGateway(folder).bids(3, AGENTS)


@in_both_formats
@pytest.mark.parametrize("name", ["interval", *BID_HEADER.split(",")])
def test_n452_a_column_that_comes_twice_is_refused_by_name(tmp_path, name, parquet):
    assert bids_with(tmp_path, f"{name},note", parquet).unsound_agents().tolist() == AGENTS.tolist()
    assert f"column {name} comes twice" in (tmp_path / "problems.txt").read_text()


@in_both_formats
def test_n452_one_that_is_not_read_costs_nothing(tmp_path, parquet):
    assert not len(bids_with(tmp_path, "note,note", parquet).unsound_agents())


@pytest.mark.parametrize("twice", [{}, {"names": ("car", "car"), "device": [0, 1]}])
def test_n453_an_answer_that_names_a_device_twice_is_refused(twice):
    with pytest.raises(ValueError, match="only one row"):
        told(replace(TOLD, agent=[31, 31], **twice))
