"""An operator's posts at a `Site`, and what its coordinator and its console make of them."""

import time
from pathlib import Path

from hushgrid.market.controls import Controls
from tests.console.support import HOMES, Site, command

OUT, BACK = {"out": True}, {"out": False}
FIRST, SECOND = f"generators/{HOMES}", f"generators/{HOMES + 1}"


def post(site: Site, *orders: tuple[str, dict]) -> None:
    client = site.client(site.board())
    for path, body in orders:
        assert client.post(f"/api/controls/{path}", json=body).is_success


def post_price(site: Site, price: float, first_interval: int = 1) -> None:
    """For the twelve intervals from that one."""
    body = {"first_interval": first_interval, "per": "MWh", "prices": [price]}
    assert site.client(site.board()).post("/api/prices", json=body).is_success


def gate(site: Site) -> Controls:
    """Commits the next record, as a leader would."""
    return site.commit(controls=site.at_gate().controls).controls


def alarms(site: Site, board=None) -> dict[str, str]:
    board = board or site.board()
    site.refresh(board)
    return {problem.code: problem.message for problem in board.health.problems}


def back_up(site: Site) -> Path:
    out = site.ledger_file.with_name(f"{time.monotonic_ns()}.db")
    assert command("ledger", "backup", site.config_file, "--out", out) == 0
    return out


def restore(source: Path, site: Site) -> None:
    site.ledger.resign()
    assert command("ledger", "restore", source, "--into", site.config_file) == 0
    assert site.ledger.lead()
