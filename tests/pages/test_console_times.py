"""The console's panel that says where an interval's time went."""

import pytest
from selenium.webdriver import Keys

from tests.console.browser import open_browser
from tests.console.support import Site, a_stall, stored_times
from tests.pages.support import LAPTOP, Screen


@pytest.mark.processes
def test_an_operator_finds_why_the_slowest_interval_was_slow(tmp_path):
    site = Site(tmp_path, names={"host-77": "<b>Mill Lane</b>"})
    site.commit(3)
    for interval, stall_s in enumerate([0.2, 1.3, 0.1]):
        stored_times(site).add(a_stall(interval, stall_s))
    with open_browser() as browser, site.served():
        laptop = Screen(browser, site.http.link(site.secrets["operator"]), LAPTOP)
        laptop.shows("#times", "interval 2 took 0.90 s", "openings (5)")
        laptop.shows("#shown", "intervals 0 to 2")
        stored_times(site).add(a_stall(site.commit().interval, 0.3))
        laptop.shows("#times", "interval 3 took 1.10 s")
        laptop.click("#times-slowest")
        laptop.shows("#why", "Cell 3 waited 1.30 s for the bid of <b>Mill Lane</b>")
        laptop.look("times")
        browser.find_element("id", "times-of").send_keys("0", Keys.ENTER)
        laptop.shows("#times", "No times are kept of interval 10")
        laptop.click("#times-newest")
        laptop.shows("#times", "interval 3 took 1.10 s")
