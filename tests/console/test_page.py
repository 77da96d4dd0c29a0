"""The web page, in a real browser."""

import time
from pathlib import Path

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from hushgrid.market.controls import Controls
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import CellHealth
from hushgrid.protocol.messages import PriceChecks, Releases
from tests.console.browser import open_browser
from tests.console.support import GRID, HOMES, Site, importing
from tests.support import eventually

pytestmark = pytest.mark.processes


def posted_controls(site: Site) -> Controls:
    return site.posted().controls_after(None, GRID.terms)


def test_an_operator_signs_in_and_watches_things_go_wrong(site: Site) -> None:
    site.commit(20, price=85.25)
    site.report(hosts=1000, states={7: "slow", 900: "gone"}, clearing_s={19: 2.75})
    with open_browser() as browser:

        def text(selector: str) -> str:
            return browser.execute_script(
                "return document.querySelector(arguments[0])?.innerText ?? ''", selector
            )

        def count(selector: str) -> int:
            return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)

        with site.served():
            browser.get(site.http.url)
            browser.find_element(By.NAME, "token").send_keys(site.secrets["operator"] + "\n")
            eventually(lambda: count("#generators-chart .point") == 60 and not text("#alarms"))
            assert browser.current_url == f"{site.http.url}/"
            assert browser.execute_script("return document.cookie") == ""
            shown = text(".tiles")
            assert all(part in shown for part in ("Fresh", "85.25", "98.0%", "100 homes left out", "2.75 s"))
            eventually(lambda: count(".chart.js-plotly-plot") == 5)
            assert (count("#hosts i"), count("#hosts .gone")) == (1000, 1)
            assert "1 slow or silent: host 7" in text("#hosts-in-trouble")
            browser.find_element(By.ID, "verify").click()
            eventually(lambda: text("#verdict") == "20 records, chain intact")

            site.commit(reason="shortage", imbalance_kw=2500.0)
            eventually(lambda: count("#stale tbody tr") == 1)
            assert "STALE" in text("#alarms") and "by 2.5 MW" in text("#alarms") and "STALE" in browser.title
            assert "held" in text("#price") and count("#price-chart .shapelayer path") == 1

            site.commit()
            site.report(price_checks=PriceChecks(21, agreeing=30, unknown=70, holding={2: "wrong_price"}))
            eventually(lambda: "REFUSE THE RECORD" in text("#alarms") and "NOT CHECKED" in text("#alarms"))
            assert "30.0%" in text("#checks") and "In doubt" in text("#state")
            site.report(leading=False, phase="following", problem="<img src=x>")
            eventually(lambda: "to commit" in text("#clearing") and "<img src=x>" in text("#alarms"))
            assert "Only the leader" in text("#hosts-in-trouble")
            site.report_cells(concentrators={0: True, 1: False})
            eventually(lambda: (count("#hosts button"), count("#hosts .gone")) == (3, 1))
            assert "2,503 of 4,008 up, in 3 cells" in text("#hosts-note")
            assert "1,500 gone" in text("#hosts-in-trouble")
            assert "CONCENTRATOR DOWN" in text("#alarms") and "1 of 2 up" in text("#coordinator")
            site.report(cells=[CellHealth(0, None, 8, 8, 0, Releases({"0.3.0": 5, "0.4.0": 3}))])
            eventually(lambda: "releases: 5 on 0.3.0, 3 on 0.4.0" in text("#hosts-in-trouble"))
            site.report(age_s=60)
            eventually(lambda: "COORDINATOR SILENT" in text("#alarms") and not count("#hosts i"))

            loaded = browser.execute_script(
                "return performance.getEntriesByType('resource').map(e => e.name)"
            )
            assert loaded and all(name.startswith(site.http.url) for name in loaded)
            errors = [line["message"] for line in browser.get_log("browser") if "401" not in line["message"]]
            assert errors == [], "a script error, or something that the content security policy blocked"
        eventually(lambda: "NO CONTACT" in text("#alarms"))
        site.report()
        with site.served():
            eventually(lambda: not text("#alarms") and count("#hosts i") == 8)


def test_an_operator_meets_a_spike_acknowledges_it_acts_and_looks_back(tmp_path: Path) -> None:
    names = {"market": "Valley", f"generator-{HOMES}": "Mill <b>Lane", "north:7200": "North"}
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 599 * 300, intervals=600), names=names)
    site.commit(599, **importing(5000))
    site.commit(price=17500.0, outlooks=[SignedOutlook(600, 50.0, 20.0, "", (40,) * 24)], **importing(8250))
    with open_browser() as browser, site.served():

        def text(selector: str) -> str:
            return browser.execute_script(
                "return document.querySelector(arguments[0])?.innerText ?? ''", selector
            )

        def click(selector: str) -> None:
            element = browser.find_element(By.CSS_SELECTOR, selector)
            browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", element)
            element.click()

        def top_price() -> float:
            return browser.execute_script(
                "return document.getElementById('price-chart').layout.yaxis.range[1]"
            )

        browser.get(site.http.link(site.secrets["operator"]))
        eventually(lambda: "intervals 312 to 599" in text("#shown") and "Mill <b>Lane" in text("#generators"))
        assert text("#market") == "Valley" and "North" in text("#services")
        assert "250.0 kW over the limit" in text("#import") and "target" in text("#import-chart")
        assert len(browser.find_elements(By.CSS_SELECTOR, "#forecast-chart .point")) == 24
        assert top_price() < 150 and "17,500" in text("#price-chart")
        click("#whole-range")
        eventually(lambda: top_price() >= 17500)

        assert "OVER THE LIMIT" in browser.title
        click("#alarms button")
        eventually(lambda: not text("#alarms") and "the-operator" in text("#alarm-list"))
        assert "Over the limit" in text("#reminders")

        click("#generators button")
        browser.switch_to.alert.dismiss()
        target = browser.find_element(By.NAME, "target_kw")
        for target_kw, outcome, said in (
            ("9000", "#outcome", "can't be above"),
            ("5500", "#changes", "to 5500"),
        ):
            target.clear()
            target.send_keys(target_kw)
            click("#apply")
            browser.switch_to.alert.accept()
            eventually(lambda outcome=outcome, said=said: said in text(outcome))
        assert not posted_controls(site).generators_out
        click("#generators button")
        browser.switch_to.alert.accept()
        eventually(lambda: "Mill <b>Lane out" in text("#changes"))
        controls = posted_controls(site)
        assert (controls.terms.target_kw, controls.generators_out) == (5500, (HOMES,))

        click("#earlier")
        eventually(lambda: "intervals 24 to 311" in text("#shown"))
        drag = ActionChains(browser).click_and_hold(browser.find_element(By.ID, "price-chart"))
        drag.move_by_offset(20, 0).move_by_offset(20, 0).release().perform()
        eventually(lambda: "intervals 1" in text("#shown"))
        click("#live")
        eventually(lambda: text("#shown").endswith("to 599"))

        browser.get(site.http.link(site.secrets["viewer"]))
        eventually(lambda: "Mill <b>Lane out" in text("#changes"))
        buttons = [each.text for each in browser.find_elements(By.TAG_NAME, "button") if each.is_displayed()]
        assert not {"Apply", "Take out", "Bring back", "Acknowledge"} & {*buttons}
        assert [line["message"] for line in browser.get_log("browser") if "400" not in line["message"]] == []
