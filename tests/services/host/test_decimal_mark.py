"""A file of bids has one decimal mark, whichever interval a host reads."""

import math

import pytest

from hushgrid.services.host.bid_table import read_table
from hushgrid.services.host.sealing import sealed

HEADER = "interval\tagent\tdevice\tp_max_kw\tp_min_kw\tprice_lo\tprice_hi\n"


@pytest.mark.parametrize(("cell", "power_kw"), [("-2.000", math.nan), ("-2,000", -2)])
@pytest.mark.parametrize("interval", [0, 1])
def test_another_intervals_row_shows_it(tmp_path, interval, cell, power_kw):
    path = tmp_path / "bids.csv"
    path.write_text(f"{HEADER}0\t5\tunit\t0\t{cell}\t60,5\t120\n1\t5\tunit\t0\t{cell}\t60\t120\n")
    path.write_bytes(sealed(path, None)[0])
    assert read_table(path, interval).bids.p_min_kw.tolist() == pytest.approx([power_kw], nan_ok=True)
