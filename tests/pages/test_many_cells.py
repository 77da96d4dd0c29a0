"""The console of a running fleet of 800 cells, at 390 and 1,280 px."""

import contextlib

import pytest

from tests.console.browser import open_browser
from tests.pages.many_cells import CELLS, SITES, ManyCells
from tests.pages.support import BothScreens

_CELLS_SHOWN = "return [...hosts.querySelectorAll('button')].filter((each) => each.offsetWidth).length"


def shows_that_all_is_well(console):
    console.shows("body[data-state=fresh] #hosts-note", "1,600 of 1,600 up, in 800 cells")
    console.shows("#hosts", *(f"Site {site}" for site in SITES))
    assert console.run(_CELLS_SHOWN) == [0, CELLS]


@pytest.mark.processes
def test_it_shows_sites_and_cells_first_and_hosts_on_request_while_the_servers_stop_and_start(tmp_path):
    with contextlib.ExitStack() as stack, open_browser() as browser:
        fleet = ManyCells(tmp_path, stack)
        console = BothScreens(browser, fleet.link)
        shows_that_all_is_well(console)
        assert console.count("#chosen p, #hosts i") == [0, 0]
        console.look_at_this_width("cells-well")

        fleet.stop_servers()
        fleet.stop_concentrators()
        console.shows("body.cut-off #alarms", "NO CONTACT", "What is shown is from")
        console.laptop.click("#hosts [title='cell 7']")
        console.laptop.shows("#chosen", "cell 7", "did not answer")
        console.look_at_this_width("cells-outage")

        fleet.start_servers()
        console.shows("#alarms", "CONCENTRATOR DOWN", "cells go unheard")
        console.shows("#hosts-note", "0 of 1,600 up")
        console.shows("#services", "0 of 800 up", "and 788 more")
        console.click("#hosts [title='cell 7']")
        console.shows("#chosen", "cell 7: 0 up, 0 slow, 2 gone", "is not connected")
        assert [text.count("is not connected") for text in console.text("#chosen")] == [2, 2]
        assert console.run(_CELLS_SHOWN) == [16 * len(SITES), CELLS]
        console.look_at_this_width("cells-unheard")

        console.shows("#state h2", "Interval ")  # until it has read the ledger, there is no number
        interval = console.laptop.text("#state h2")
        fleet.start_concentrators()
        console.drops("#state h2", interval)
        shows_that_all_is_well(console)
        console.drops("#chosen", "is not connected")
        console.phone.click("#all-cells")
        console.click("#hosts [title='cell 800']")
        console.shows("#chosen", "cell 800: 2 up", "concentrator", "host")
        console.look_at_this_width("cells-recovered")
        assert [line["message"] for line in browser.get_log("browser") if line["source"] != "network"] == []
    assert not any("Traceback" in log.read_text() for log in tmp_path.glob("machines/*/log"))
