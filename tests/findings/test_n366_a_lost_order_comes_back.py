"""N366: an order that was lost before its gate took effect when an old backup was restored, however late."""

import time

import pytest

from tests.console.support import HOMES, Site
from tests.console.test_controls_after_a_loss import FIRST, OUT, SECOND, alarms, gate, post
from tests.findings.test_n162_moved_posts import back_up, restore, sites

__all__ = ["sites"]


def restore_after(records: int, old: Site, new: Site) -> None:
    """The backup holds a pending order. So many more records, which don't list it, come from hosts."""
    post(old, (FIRST, OUT))
    backup = back_up(old)
    later = [old.commit() for _ in range(records)]
    restore(backup, new)
    for record in later:
        new.ledger.append(record)


@pytest.mark.parametrize("records", [0, 1])
def test_a_pending_order_moves_with_the_ledger(sites, records):
    """The first of those records may have had its gate before the order was made."""
    restore_after(records, *sites)
    assert gate(sites[1]).generators_out == (HOMES,)


def test_an_order_that_the_chain_has_left_behind_stays_lost(sites):
    _, new = sites
    restore_after(2, *sites)
    assert new.client(new.board()).get("/api/controls").json()["generators_out"] == []
    assert gate(new) is None
    post(new, (SECOND, OUT))
    assert gate(new).generators_out == (HOMES + 1,)
    post(new, (FIRST, OUT))
    assert gate(new).generators_out == (HOMES, HOMES + 1) and "control_failed" not in alarms(new)


def test_nor_does_a_later_backup_bring_it_back(sites, tmp_path):
    restore_after(2, *sites)
    (tmp_path / "c").mkdir()
    third = Site(tmp_path / "c", sites[1].timetable)
    restore(back_up(sites[1]), third)
    assert gate(third) is None


def test_a_console_reports_an_order_that_the_chain_has_left_behind(sites):
    restore_after(2, *sites)
    assert "lost: generator" in alarms(sites[1])["control_failed"]


def catch_up(site: Site) -> None:
    """Until the ledger has a record of every gate that has closed."""
    while site.ledger.head().interval < site.timetable.interval_at(time.time()):
        site.commit()


@pytest.mark.parametrize("records", [2, 3])
def test_a_store_that_is_put_back_whole_does_not_bring_it_back(sites, records):
    site, _ = sites
    catch_up(site)
    post(site, (FIRST, OUT))
    snapshot = site.ledger.notice("grid")
    site.ledger.post(b"", "grid")
    assert [gate(site) for _ in range(records)] == [None] * records
    site.ledger.post(snapshot, "grid")  # and hosts supply those records
    assert gate(site) is None
    assert "lost: generator" in alarms(site)["control_failed"]


def test_an_order_that_is_made_while_the_ledger_lacks_its_newest_records_waits_for_them(sites):
    site, _ = sites
    post(site, (FIRST, OUT))
    catch_up(site)
    assert gate(site).generators_out == (HOMES,)


def test_one_that_a_slow_clock_dates_before_the_gate_that_is_clearing_waits_for_the_next(sites, monkeypatch):
    site, _ = sites
    catch_up(site)
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda real=time.time: real() - 3600)
        post(site, (FIRST, OUT))
    site.commit()
    assert gate(site).generators_out == (HOMES,)
