"""The console's page on a poor line, and under the pointer."""

import time

import pytest
from selenium.webdriver import ActionChains

from hushgrid.market.timetable import Timetable
from tests.console.browser import open_browser
from tests.console.support import Site
from tests.pages.support import LAPTOP, Screen

pytestmark = pytest.mark.processes
_BEHIND_A_DEAD_PROXY = """
window.realFetch = fetch;
window.fetch = async () => new Response("<html><h1>502 Bad Gateway</h1></html>", { status: 502 });
"""
_WAKES_ON_A_DEAD_LINE = """
const now = Date.now;
window.fetch = () => new Promise(() => {});
Date.now = () => now() + 3600000;
document.dispatchEvent(new Event("visibilitychange"));
return [document.body.matches(".cut-off"), document.querySelector("#state").innerText];
"""


@pytest.fixture(scope="module")
def console(tmp_path_factory):
    site = Site(tmp_path_factory.mktemp("site"), Timetable(3000.0, time.time() - 19.1 * 3000, 2400.0))
    site.commit(20)
    with open_browser() as browser, site.served():
        yield browser, site.http.link(site.secrets["operator"])


@pytest.fixture
def page(console):
    screen = Screen(*console, LAPTOP)
    screen.shows("#state", "Fresh")
    return screen


def test_a_proxys_error_is_named_and_not_shown_as_bad_json(page):
    page.run(_BEHIND_A_DEAD_PROXY)
    page.shows("#alarms", "NO CONTACT", "A proxy answered with status 502")
    page.run("window.fetch = realFetch")
    page.shows("#state", "Fresh")


def test_a_phone_that_wakes_on_a_dead_line_is_grey_at_once(page):
    is_grey, state = page.run(_WAKES_ON_A_DEAD_LINE)
    assert is_grey and "Unknown" in state


def test_a_chart_names_the_interval_under_the_pointer(page):
    def names_it():
        chart = page.browser.find_element("css selector", "#price-chart .nsewdrag")
        page.run("arguments[0].scrollIntoView({block: 'center'})", chart)
        ActionChains(page.browser).move_to_element(chart).move_by_offset(8, 0).perform()
        return "interval 10" in page.run(
            "return document.querySelector('#price-chart .hoverlayer').textContent"
        )

    page.until(names_it, "#price-chart")
