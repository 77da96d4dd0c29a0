"""Looking back on the console: zooming, swiping, choosing a day and downloading."""

import csv
import datetime
import time

import pytest
from selenium.webdriver import ActionChains

from benchmarks.console_opening import write_fleet
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import CellHealth
from hushgrid.protocol.messages import HostHealth
from tests.console.browser import open_browser
from tests.console.support import Site
from tests.pages.support import LAPTOP, PHONE, Screen
from tests.support import eventually


@pytest.mark.processes
def test_an_operator_looks_back_over_a_fleet_of_800_cells(tmp_path):
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 299 * 300))
    site.commit(300)
    cells = [CellHealth(cell, cell % 2, 2500, 100 if cell == 9 else 2500, 0) for cell in range(800)]
    sites = {"sites": ["north", "south"], "cell_sites": [0, 1] * 400}
    write_fleet(site, 8)  # so that the directory has some hosts of cell 0
    gone = [HostHealth(0, 1, "gone")]
    site.report_cells(cells=cells, listed=gone, cell_pairs=[0] * 800, clearing_s={299: 2.75}, **sites)
    with open_browser() as browser, site.served():
        link = site.http.link(site.secrets["operator"])
        laptop = Screen(browser, "about:blank", LAPTOP)
        with laptop.blocking("*plotly*"):
            browser.get(link)
            laptop.shows("body", "The charts could not be loaded", "Fresh", "intervals 12 to 299")
            assert not laptop.text("#alarms")
        laptop.until(
            lambda: laptop.count("#clearing-chart .point") and "could not" not in laptop.text("#when")
        )

        laptop.shows("#hosts", "Site north 1,000,000 of 1,000,000", "Site south 997,600 of 1,000,000")
        assert laptop.count("#hosts button") == 800 and "host 77" not in laptop.text()
        laptop.click("#hosts button.gone")
        laptop.shows("#chosen", "cell 9: 100 up, 0 slow, 2,400 gone")

        browser.execute_cdp_cmd(
            "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)}
        )
        laptop.click("#csv")
        eventually((saved := tmp_path / "intervals-12-299.csv").exists)
        rows = eventually(lambda: list(csv.DictReader(saved.read_text().splitlines())))
        gate = datetime.datetime.fromisoformat([*rows[-1].values()][1]).timestamp()
        assert (len(rows), rows[-1]["clearing_s"]) == (288, "2.75") and abs(
            gate - site.timetable.gate_at(299)
        ) < 1

        reaching_the_newest = {
            "xaxis.range[0]": [*rows[-20].values()][1],
            "xaxis.range[1]": "2999-01-01 00:00",
        }
        laptop.run("Plotly.relayout('price-chart', arguments[0])", reaching_the_newest)
        laptop.shows("#shown", "intervals 280 to 299")
        site.commit()
        laptop.shows("#next-gate", "Interval 301")
        assert "intervals 280 to 299" in laptop.text("#shown")
        chart = browser.find_element("id", "price-chart")
        laptop.until(
            lambda: (
                "13 to 300" in laptop.text("#shown") or ActionChains(browser).double_click(chart).perform()
            )
        )
        site.commit()
        laptop.shows("#shown", "intervals 14 to 301")

        laptop.run("day.value = '2001-01-01'; day.dispatchEvent(new Event('change'))")
        laptop.shows("#when", "No record is from that day")

        laptop.click("#generators tr:nth-child(3) button")
        browser.switch_to.alert.accept()
        laptop.shows("#generators tr:nth-child(3)", "generator 5002", "Bring back")
        laptop.look("console")

        phone = Screen(browser, link, PHONE)
        phone.until(lambda: phone.count("#clearing-chart .point"))
        cells_shown = "return [...hosts.querySelectorAll('button')].filter((each) => each.offsetWidth).length"
        assert phone.run(cells_shown) == 1 and phone.is_in_sight("#reminders")
        phone.shows("#reminders", "Hosts not connected: 2,400")
        phone.click("#all-cells")
        assert phone.run(cells_shown) == 800
        phone.click("#hosts [title='cell 0']")
        phone.shows("#chosen", "host 0: left out; is not connected", "host 7: left out")
        before = phone.run(
            "document.getElementById('price-chart').scrollIntoView({block: 'center'}); return scrollY"
        )
        for kind, y in ("touchStart", 440), *(("touchMove", 440 - 20 * step) for step in range(1, 9)):
            browser.execute_cdp_cmd(
                "Input.dispatchTouchEvent", {"type": kind, "touchPoints": [{"x": 200, "y": y}]}
            )
        phone.until(lambda: phone.run("return scrollY") > before + 100)
