"""An operator relieves a substation in the browser, while the leader dies and its ledger is restored."""

import contextlib
import csv
import shutil
import time
from datetime import datetime

import httpx
import pytest

from tests.authority.enrolled import COORDINATOR, Enrolled, give_standing_bids, output_of
from tests.console.browser import open_browser
from tests.console.support import answers, bearer
from tests.pages.cooperative import signed_in, start_with_a_console
from tests.support import PATIENCE_S, eventually, free_port

pytestmark = pytest.mark.processes

_OPTIONS = "--period-s 2 --limit-kw 1000 --wholesale-price 60 --zone UTC"


def town(folder) -> tuple[Enrolled, list[int]]:
    """Five of its homes are behind substation 7. Each draws 1 kW, and three want 4 kW more at this price."""
    market = Enrolled(folder, 1, *_OPTIONS.split(), island=False)
    market.enroll(f"host --address 127.0.0.1:{free_port()} --homes 45")
    homes = [*range(6, 51)]
    (folder / "behind.csv").write_text("agent,substation\n" + "".join(f"{home},7\n" for home in homes[:5]))
    market.enroll(f"substations {folder / 'behind.csv'}")
    market.hand_out()
    shutil.rmtree(market.machine("host-1") / "bids")
    config = market.machine("host-1") / "node.toml"
    config.write_text(config.read_text().replace("unchecked = true\n", ""))
    rows = [f"{home},base,1,1,0,0" for home in homes] + [f"{home},car,4,0,100,300" for home in homes[2:]]
    give_standing_bids(market.machine("host-1"), rows)
    for name in COORDINATOR, "auditor-0", "host-0":
        market.copy("directory.signed", name)
    return market, homes[:5]


def test_a_substation_is_held_to_its_limit_by_its_meter_through_a_restore(tmp_path):
    market, behind = town(tmp_path)
    with market, contextlib.ExitStack() as stack:
        url, token = start_with_a_console(market)
        api = stack.enter_context(
            httpx.Client(base_url=f"{url}/api", headers=bearer(token), timeout=PATIENCE_S)
        )
        page, config = (
            signed_in(stack.enter_context(open_browser()), url, token),
            market.machine(COORDINATOR) / "node.toml",
        )

        def is_metered_at(due_kw: float) -> bool:
            rows = [
                *csv.DictReader((market.machine("host-1") / "bids/setpoints.csv").read_text().splitlines())
            ]
            load_kw = sum(float(row["setpoint_kw"]) for row in rows if int(row["agent"]) in behind)
            api.post(
                "/meter/substations/7", json={"import_kw": load_kw, "interval": int(rows[0]["interval"])}
            )
            return rows[0]["stale_for"] == "0" and load_kw == pytest.approx(due_kw, rel=0.02)

        def confirm(label: str) -> None:
            page.press(label)
            page.browser.switch_to.alert.accept()

        page.shows("#call-relief", "substation 7, 5 homes")
        page.shows("#state", "Fresh")
        until = f"{datetime.fromtimestamp(time.time() + 90):%FT%T}"
        for name, value in ("substation", "7"), ("relief_until", until):
            page.run(f"document.forms['call-relief'].{name}.value = '{value}'")
        page.type("relief_kw", "11")
        confirm("Relieve")
        eventually(lambda: is_metered_at(11))
        page.shows("#relief-list", "limit 11 kW", "running now")
        page.press("Change limit")
        page.type("relief_kw", "14")
        confirm("Relieve")
        eventually(lambda: is_metered_at(14))
        confirm("End")
        page.shows("#relief-list", "ended")
        page.look("relief")

        api.post(
            "/reliefs", json={"substation": 7, "ends_at": time.time() + 90, "limit_kw": 8}
        ).raise_for_status()
        eventually(lambda: api.get("/reliefs").json()["reliefs"][0]["recorded"])
        output_of("ledger", "backup", config, "--out", backup := tmp_path / "backup.db")
        market.stop(COORDINATOR)
        eventually(lambda: not answers(url))
        shutil.rmtree(config.with_name("data"))
        config.with_name("data").mkdir()
        output_of("ledger", "restore", backup, "--into", config)
        market.start(COORDINATOR)
        eventually(lambda: answers(url) and is_metered_at(8))
