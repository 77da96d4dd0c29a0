"""The three pages of a real deployment, at 390 and 1,280 px. `benchmarks.screenshots` keeps the pictures."""

import pytest

from tests.console.browser import open_browser
from tests.pages.cooperative import running
from tests.pages.tour import Tour


@pytest.mark.processes
def test_each_page_says_what_its_reader_needs_while_the_servers_stop_and_start(tmp_path):
    with running(tmp_path) as cooperative, open_browser() as browser:
        tour = Tour(cooperative, browser)
        tour.sign_in()
        tour.go_on_from_calm()
        assert [line["message"] for line in browser.get_log("browser") if line["source"] != "network"] == []
    assert not any("Traceback" in log.read_text() for log in tmp_path.glob("machines/*/log"))
