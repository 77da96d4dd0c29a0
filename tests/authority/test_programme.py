"""The board's programme of peak events."""

import pytest

from hushgrid.market.events import Programme
from tests.authority.enrolled import AUDITOR, Enrolled, hushgrid


@pytest.mark.parametrize("hosts", [0, 40], ids=["one cell", "several"])
def test_the_auditor_gets_what_the_board_signs_and_a_wrong_programme_changes_nothing(tmp_path, hosts):
    site = Enrolled(tmp_path, 1, "--cell-hosts", 16, broker=True)
    if hosts:
        assert "cells" in site.enroll(f"hosts --count {hosts}")

    def signed() -> Programme | None:
        site.copy("directory.signed", AUDITOR)
        return site.membership(AUDITOR).fleet.programme

    assert "needs --premium and" in hushgrid("enroll", site.grid, "programme", "--premium", 400)[1]
    site.enroll("programme --premium 400 --events-a-month 5")
    site.enroll("programme --most-hours 3")
    for wrong, said in {
        "--premium 0.4": "per MWh",
        "--premium nan": "per MWh",
        "--most-hours 5": "from 1 to 4 hours",
        "--events-a-month 0": "from 1 to 31 events",
        "--end --most-hours 2": "no other option",
    }.items():
        code, printed = hushgrid("enroll", site.grid, "programme", *wrong.split())
        assert code == 2 and said in printed
    assert signed() == Programme(400.0, 5, 3)
    site.enroll("programme --end")
    assert signed() is None
