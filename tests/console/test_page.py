"""The web page, in a real browser."""

import time
from pathlib import Path

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from hushgrid.market.controls import Controls
from hushgrid.market.event_rules import NO_EVENTS
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import CellHealth
from hushgrid.protocol.messages import PriceChecks, Releases
from tests.console.browser import open_browser
from tests.console.support import GRID, HOMES, Site, importing
from tests.pages.support import LAPTOP, Screen

pytestmark = pytest.mark.processes

_BUTTONS_SHOWN = """
const buttons = [...document.querySelectorAll("button")];
return buttons.filter((each) => each.offsetWidth).map((each) => each.innerText);
"""


def posted_controls(site: Site) -> Controls:
    return site.posted().controls_to_come(None, GRID.terms, 0, NO_EVENTS)


def test_an_operator_signs_in_and_watches_things_go_wrong(site: Site) -> None:
    site.commit(20, price=85.25)
    site.report(hosts=1000, states={7: "slow", 900: "gone"}, clearing_s={19: 2.75})
    with open_browser() as browser:
        with site.served():
            page = Screen(browser, site.http.url, LAPTOP)
            page.type("token", site.secrets["operator"] + "\n")
            page.has({"#generators-chart .point": 60, ".chart.js-plotly-plot": 5})
            page.until(lambda: not page.text("#alarms"))
            assert browser.current_url == f"{site.http.url}/"
            assert page.run("return document.cookie") == ""
            page.shows(".tiles", "Fresh", "85.25", "98.0%", "100 homes left out", "2.75 s")
            page.has({"#hosts i": 1000, "#hosts .gone": 1})
            page.shows("#hosts-in-trouble", "1 slow or silent: host 7")
            page.click("#verify")
            page.until(lambda: page.text("#verdict") == "20 records, chain intact")

            site.commit(reason="shortage", imbalance_kw=2500.0)
            page.has({"#stale tbody tr": 1, "#price-chart .shapelayer path": 1})
            page.shows("#alarms", "STALE", "by 2.5 MW")
            page.shows("#price", "held")
            assert "STALE" in browser.title

            site.commit()
            site.report(price_checks=PriceChecks(21, agreeing=30, unknown=70, holding={2: "wrong_price"}))
            page.shows("#alarms", "REFUSE THE RECORD", "NOT CHECKED")
            page.shows("#checks", "30.0%")
            page.shows("#state", "In doubt")
            site.report(leading=False, phase="following", problem="<img src=x>")
            page.shows("#clearing", "to commit")
            page.shows("#alarms", "<img src=x>")
            page.shows("#hosts-in-trouble", "Only the leader")
            site.report_cells(concentrators={0: True, 1: False})
            page.has({"#hosts button": 3, "#hosts .gone": 1})
            page.shows("#hosts-note", "2,503 of 4,008 up, in 3 cells")
            page.shows("#hosts-in-trouble", "1,500 gone")
            page.shows("#alarms", "CONCENTRATOR DOWN")
            page.shows("#coordinator", "1 of 2 up")
            site.report(cells=[CellHealth(0, None, 8, 8, 0, Releases({"0.3.0": 5, "0.4.0": 3}))])
            page.shows("#hosts-in-trouble", "releases: 5 on 0.3.0, 3 on 0.4.0")
            site.report(age_s=60)
            page.shows("#alarms", "COORDINATOR SILENT")
            page.has({"#hosts i": 0})

            loaded = page.run("return performance.getEntriesByType('resource').map(e => e.name)")
            assert loaded and all(name.startswith(site.http.url) for name in loaded)
            errors = [line["message"] for line in browser.get_log("browser") if "401" not in line["message"]]
            assert errors == [], "a script error, or something that the content security policy blocked"
        page.shows("#alarms", "NO CONTACT")
        site.report()
        with site.served():
            page.until(lambda: not page.text("#alarms") and page.count("#hosts i") == 8)


def test_an_operator_meets_a_spike_acknowledges_it_acts_and_looks_back(tmp_path: Path) -> None:
    """The charts' library is held back until the rest of the page is there, as on a slow line."""
    names = {"market": "Valley", f"generator-{HOMES}": "Mill <b>Lane", "north:7200": "North"}
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 599 * 300, intervals=600), names=names)
    site.commit(599, **importing(5000))
    site.commit(price=17500.0, outlooks=[SignedOutlook(600, 50.0, 20.0, "", (40,) * 24)], **importing(8250))
    with open_browser() as browser, site.served():
        page = Screen(browser, "about:blank", LAPTOP)

        def top_price() -> float:
            return page.run("return document.getElementById('price-chart').layout.yaxis.range[1]")

        with page.blocking("*plotly*"):
            browser.get(site.http.link(site.secrets["operator"]))
            page.shows("#shown", "intervals 312 to 599")
            page.shows("#generators", "Mill <b>Lane")
        page.until(lambda: page.text("#market") == "Valley")
        page.shows("#services", "North")
        page.shows("#import", "250.0 kW over the limit")
        page.shows("#import-chart", "target")
        page.has({"#forecast-chart .point": 24})
        page.shows("#price-chart", "17,500")
        assert top_price() < 150
        page.click("#whole-range")
        page.until(lambda: top_price() >= 17500)

        assert "OVER THE LIMIT" in browser.title
        page.click("#alarms button")
        page.until(lambda: not page.text("#alarms") and "the-operator" in page.text("#alarm-list"))
        page.shows("#reminders", "Over the limit")

        page.click("#generators button")
        browser.switch_to.alert.dismiss()
        for target_kw, outcome, said in (
            ("9000", "#outcome", "can't be above"),
            ("5500", "#changes", "to 5500"),
        ):
            page.type("target_kw", target_kw)
            page.click("#apply")
            browser.switch_to.alert.accept()
            page.shows(outcome, said)
        assert not posted_controls(site).generators_out
        page.click("#generators button")
        browser.switch_to.alert.accept()
        page.shows("#changes", "Mill <b>Lane out")
        controls = posted_controls(site)
        assert (controls.terms.target_kw, controls.generators_out) == (5500, (HOMES,))

        page.click("#earlier")
        page.shows("#shown", "intervals 24 to 311")
        drag = ActionChains(browser).click_and_hold(browser.find_element(By.ID, "price-chart"))
        drag.move_by_offset(20, 0).move_by_offset(20, 0).release().perform()
        page.shows("#shown", "intervals 1")
        page.click("#live")
        page.until(lambda: page.text("#shown").endswith("to 599"))

        browser.get(site.http.link(site.secrets["viewer"]))
        page.shows("#changes", "Mill <b>Lane out")
        assert not {"Apply", "Take out", "Bring back", "Acknowledge"} & {*page.run(_BUTTONS_SHOWN)}
        assert [line["message"] for line in browser.get_log("browser") if "400" not in line["message"]] == []
