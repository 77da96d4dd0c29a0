"""Nobody bids without a row that damage to a CSV or Parquet file has taken, or with another's row."""

import struct

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pyarrow.parquet as pq
import pytest

from hushgrid.services.host import file_gateway
from hushgrid.services.host.bid_table import read_table
from hushgrid.services.host.file_gateway import FileGateway
from hushgrid.system.errors import BadInput
from tests.authority.enrolled import BID_HEADER

AGENTS = np.array([20, 21, 22, 23], np.int32)
DEVICES = ("base,5,5,0,0", "car,7,0,20,40")
ORDERS = {
    "by agent": [f"{agent},{device}" for agent in AGENTS for device in DEVICES],
    "by device": [f"{agent},{device}" for device in DEVICES for agent in AGENTS],
}


def read(folder, text):
    """What each agent that takes part would draw at a low price."""
    (folder / "bids.csv").write_text(text)
    bids = FileGateway(folder, unchecked=True).bids(3, AGENTS)
    taking_part = np.setdiff1d(AGENTS, bids.unsound_agents())
    return {int(agent): bids.power_kw(0)[bids.agent == agent].sum() for agent in taking_part}


def file_of(rows):
    return "\n".join([BID_HEADER, *rows, "end\n"])


@pytest.mark.parametrize("order", ORDERS)
def test_nobody_bids_without_a_row_that_a_lost_line_break_took(tmp_path, order):
    rows = ORDERS[order]
    for at in range(len(rows) - 1):
        drawn = read(tmp_path, file_of([*rows[:at], rows[at] + rows[at + 1], *rows[at + 2 :]]))
        assert set(drawn.values()) <= {12.0}
        assert "it may have swallowed another row" in (tmp_path / "problems.txt").read_text()


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("size", [1, 16, 17, 33, 50, 70])
def test_nobody_bids_without_a_row_that_a_block_of_zeros_took(tmp_path, order, size):
    whole = file_of(ORDERS[order])
    assert read(tmp_path, whole) == dict.fromkeys(AGENTS.tolist(), 12.0)
    for at in range(len(whole) - size):
        drawn = read(tmp_path, whole[:at] + "\0" * size + whole[at + size :])
        assert set(drawn.values()) <= {12.0}, at


def test_a_new_row_that_is_swallowed_far_from_its_agents_others_leaves_that_agent_out(tmp_path):
    rows = ORDERS["by device"][:4]
    read(tmp_path, file_of(rows))
    assert 20 not in read(tmp_path, file_of([*rows[:3], rows[3] + ORDERS["by device"][4]]))


def test_a_comma_in_a_name_still_costs_no_other_agent_its_place(tmp_path):
    rows = ORDERS["by agent"]
    assert list(read(tmp_path, file_of([rows[0], "20,my, car,7,0,20,40", *rows[2:]]))) == [21, 22, 23]


def parquet(folder, **changed):
    cells = zip(*(row.split(",") for row in ORDERS["by agent"]), strict=True)
    columns = {name: pa.array(column) for name, column in zip(BID_HEADER.split(","), cells, strict=True)}
    columns |= {name: change(columns[name]) for name, change in changed.items()}
    pq.write_table(pa.table(columns), folder / "bids.parquet")
    return FileGateway(folder, unchecked=True).bids(3, AGENTS)


@pytest.mark.parametrize("encode", [lambda a: a, pa.Array.dictionary_encode], ids=["plain", "dictionary"])
@pytest.mark.parametrize("name", ["agent", "device", "p_max_kw"])
def test_a_null_leaves_its_agent_out_and_gives_nobody_another_row(tmp_path, name, encode):
    bids = parquet(tmp_path, **{name: lambda column: encode(pa.array([None, *column.to_pylist()[1:]]))})
    assert bids.unsound_agents().tolist() == (AGENTS.tolist() if name == "agent" else [20])
    assert bids.agent[bids.agent != 20].tolist() == [21, 21, 22, 22, 23, 23]
    assert "row 0" in (tmp_path / "problems.txt").read_text()


@pytest.mark.parametrize("kind", [pa.binary(), pa.large_binary(), pa.large_string()], ids=str)
def test_names_that_are_bytes_are_read_as_text(tmp_path, kind):
    assert parquet(tmp_path, device=lambda column: column.cast(kind)).names[:2] == ("base", "car")


def test_a_parquet_page_that_fails_its_checksum_is_refused(tmp_path):
    path = tmp_path / "bids.parquet"
    row = {
        "agent": 0,
        "device": "heat",
        "p_max_kw": 3.0,
        "p_min_kw": 0.0,
        "price_lo": 200.0,
        "price_hi": 210.0,
    }
    pq.write_table(pa.Table.from_pylist([row]), path, write_page_checksum=True, compression="none")
    read_table(path)
    path.write_bytes(path.read_bytes().replace(struct.pack("<d", 3.0), struct.pack("<d", 6.0), 1))
    with pytest.raises(BadInput, match="checksum"):
        read_table(path)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("size", [1, 2, 3, 16, 17, 33, 50, 70])
def test_nobody_bids_without_a_row_that_erased_flash_took(tmp_path, order, size):
    whole = file_of(ORDERS[order]).encode()
    damaged = (whole[:at] + b"\xff" * size + whole[at + size :] for at in range(len(whole) - size))
    for data in (whole, *damaged):
        (tmp_path / "bids.csv").write_bytes(data)
        bids = FileGateway(tmp_path, unchecked=True).bids(3, AGENTS)
        for agent in np.setdiff1d(AGENTS, bids.unsound_agents()):
            assert bids.power_kw(0)[bids.agent == agent].sum() == 12, data


def test_another_encoding_in_a_column_that_is_not_read_still_costs_nothing(tmp_path):
    header, *rows, _ = file_of(ORDERS["by agent"]).split()
    lines = [f"{header},street", *(f"{row},{'é' * 30}" for row in rows), "end\n"]
    (tmp_path / "bids.csv").write_text("\n".join(lines), encoding="latin-1")
    assert not len(FileGateway(tmp_path, unchecked=True).bids(3, AGENTS).unsound_agents())


in_both_formats = pytest.mark.parametrize("parquet", [False, True], ids=["csv", "parquet"])


def bids_with(folder, more_columns, parquet):
    rows = "".join(f"3,{agent},base,5,5,0,0,0,0\n" for agent in AGENTS)
    (path := folder / "bids.csv").write_text(f"interval,{BID_HEADER},{more_columns}\n{rows}")
    if parquet:
        pyarrow.parquet.write_table(pyarrow.csv.read_csv(path), folder / "bids.parquet")
        path.unlink()
    return FileGateway(folder, unchecked=True).bids(3, AGENTS)


@in_both_formats
@pytest.mark.parametrize("name", ["interval", *BID_HEADER.split(",")])
def test_a_column_that_comes_twice_is_refused_by_name(tmp_path, name, parquet):
    assert bids_with(tmp_path, f"{name},note", parquet).unsound_agents().tolist() == AGENTS.tolist()
    assert f"column {name} comes twice" in (tmp_path / "problems.txt").read_text()


@in_both_formats
def test_one_that_is_not_read_costs_nothing(tmp_path, parquet):
    assert not len(bids_with(tmp_path, "note,note", parquet).unsound_agents())


@pytest.mark.parametrize("column", ["agent", "device", "p_max_kw", "price_hi"])
@pytest.mark.parametrize("is_parquet", [False, True])
def test_a_bit_that_flips_in_memory_once_the_file_is_parsed_is_not_cleared(
    tmp_path, monkeypatch, column, is_parquet
):
    def read_and_flip(*arguments):
        table = read_table(*arguments)
        cell = getattr(table.bids, column)[1:2].view(np.uint8)
        cell[6 if len(cell) == 8 else 0] ^= 1
        return table

    assert len(read(tmp_path, file_of(ORDERS["by agent"]).removesuffix("end\n"))) == len(AGENTS)
    if is_parquet:
        pq.write_table(pyarrow.csv.read_csv(tmp_path / "bids.csv"), tmp_path / "bids.parquet")
        (tmp_path / "bids.csv").unlink()
    monkeypatch.setattr(file_gateway, "read_table", read_and_flip)
    assert FileGateway(tmp_path, unchecked=True).bids(3, AGENTS).unsound_agents().tolist() == AGENTS.tolist()
    assert "Test this machine's memory" in (tmp_path / "problems.txt").read_text()


def test_a_flipped_digit_in_a_file_with_no_checks_gives_nobody_another_bid(tmp_path):
    (tmp_path / "bids.csv").write_text(file_of(ORDERS["by agent"]).replace("21,car,7", "21,car,3"))
    assert FileGateway(tmp_path).bids(3, AGENTS).unsound_agents().tolist() == AGENTS.tolist()


def as_parquet(folder, **options):
    text = file_of(ORDERS["by agent"]).removesuffix("end\n")
    table = pyarrow.csv.read_csv(pa.BufferReader(text.encode()))
    pq.write_table(table.append_column("interval", [[3] * len(table)]), folder / "bids.parquet", **options)
    return folder / "bids.parquet"


@pytest.mark.parametrize("has_checksums", [False, True])
@pytest.mark.parametrize(
    "options", [{}, {"use_dictionary": False}, {"data_page_version": "2.0"}, {"row_group_size": 3}], ids=str
)
def test_parquet_is_refused_by_name_unless_its_pages_have_checksums(tmp_path, options, has_checksums):
    as_parquet(tmp_path, write_page_checksum=has_checksums, **options)
    assert len(FileGateway(tmp_path).bids(3, AGENTS).unsound_agents()) == (0 if has_checksums else 4)
    assert has_checksums or "its pages have no checksums" in (tmp_path / "problems.txt").read_text()


def test_parquet_that_names_no_intervals_is_refused_although_its_pages_have_checksums(tmp_path):
    table = pq.read_table(path := as_parquet(tmp_path)).drop_columns("interval")
    pq.write_table(table, path, write_page_checksum=True)
    assert len(FileGateway(tmp_path).bids(3, AGENTS).unsound_agents()) == 4
    assert "column interval is missing" in (tmp_path / "problems.txt").read_text()


def test_no_flipped_bit_in_a_parquet_footer_changes_a_bid(tmp_path):
    whole = (path := as_parquet(tmp_path, write_page_checksum=True, store_schema=False)).read_bytes()
    right, refused = read_table(path), 0
    for at in range(len(whole) - 8 - int.from_bytes(whole[-8:-4], "little"), len(whole)):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 8]) + whole[at + 1 :])
        try:
            table = read_table(path)
        except BadInput:
            refused += 1
        else:
            assert table.intervals is None or table.bids.to_bytes() == right.bids.to_bytes()
    assert refused > 100
