"""Times the console's opening in Chromium, on a year's ledger of a large fleet.

    python -m benchmarks.console_opening [--homes 2000000] [--days 365] [--pictures FOLDER]

The console is the real process, on SQLite. Its coordinator is not run: the signed records, the directory and
the report are made up. To spare the disk, only the first and the last week leave out 2% of the homes, and
the other days 0.1%. A year then takes about 1.3 GB in the temporary folder.
"""

import argparse
import json
import os
import sqlite3
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.directory import Signer
from hushgrid.fleet.directory.files import write_directory
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import CellHealth
from hushgrid.protocol.messages import HostHealth, Releases
from tests.console.browser import open_browser
from tests.console.support import AUTHORITY, Site, importing, signed
from tests.pages.support import LAPTOP, PHONE, Screen
from tests.records import with_lists

DAY = 288
RUNS = 3
_WATCH = """
window.shownAt = {};
setInterval(() => {
  const note = (part, isShown) => isShown && (shownAt[part] ??= Math.round(performance.now()));
  note("figures_ms", document.querySelector("#state strong")?.textContent === "Fresh");
  note("cells_ms", document.querySelector("#hosts button"));
  note("charts_ms", document.querySelector("#clearing-chart .point"));
}, 10);
"""


def write_ledger(site: Site, homes: int, intervals: int) -> None:
    lot, first = np.random.default_rng(), site.commit(**importing(5000))

    def leaving_out(share: float):
        absent, idle = np.split(lot.choice(homes, round(1.1 * share * homes), False), [round(share * homes)])
        counted = replace(first, homes=homes - len(absent), homes_enrolled=homes, packed_leaves=b"")
        return with_lists(counted, absent, idle, np.arange(homes))

    heavy, light = ([leaving_out(share) for _ in range(12)] for share in (0.02, 0.001))
    record = first
    with closing(sqlite3.connect(site.ledger_file)) as database:
        for interval in range(1, intervals):
            like = (light if 7 * DAY < interval < intervals - 7 * DAY else heavy)[interval % 12]
            at, price = (
                site.timetable.gate_at(interval),
                float(80 + 30 * np.sin(interval / 46) + lot.normal()),
            )
            fields = {"gate_closed_at": at, "committed_at": at + 4, "price": price, "prev_hash": record.hash}
            record = signed(replace(like, interval=interval, **fields))
            database.execute("INSERT INTO records VALUES (?, ?, ?)", (interval, record.body, record.hash))
            if interval % (10 * DAY) == 0:
                database.commit()
        database.commit()


def write_fleet(site: Site, homes: int) -> None:
    signer, listed = Signer(homes), site.board().directory().charter
    keys = {name: getattr(listed, name) for name in ("coordinators", "record_keys", "auditor")}
    signer.authority, signer.charter, signer.index = AUTHORITY, replace(signer.charter, **keys), b""
    signer.sign(signer.cells)
    write_directory(site.config.directory, signer.index, signer.parts.get, durable=False)
    cells, troubled = [], []
    for number, (roll, *_) in enumerate(signer.cells):
        up = round(len(roll.hosts) * (0.3 if number % 197 == 9 else 0.9 if number % 61 == 5 else 0.985))
        cells.append(CellHealth(number, number % 30, len(roll.hosts), up, 3, Releases({"0.3.0": up})))
        troubled += [HostHealth(host, 1, "gone") for host in roll.hosts[:8].tolist()]
    by_cell = [number % 3 for number in range(len(cells))]
    site.report_cells(
        listed=troubled,
        cells=cells,
        concentrators=dict.fromkeys(range(30), True),
        cell_pairs=[number % 2 for number in by_cell],
        sites=["north", "south", "west"],
        cell_sites=by_cell,
    )


def opened(site: Site, width: int, pictures: Path | None) -> dict:
    """In a new browser, so that nothing is cached."""
    with open_browser() as browser:
        screen = Screen(browser, "about:blank", width, pictures)
        browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": _WATCH})
        browser.get(site.http.link(site.secrets["operator"]))
        screen.until(lambda: len(screen.run("return shownAt")) == 3)
        figures = {"width": width} | screen.run("return shownAt")
        screen.click("#hosts .gone")
        screen.shows("#chosen", "left out")
        asked = (
            "return performance.getEntriesByType('resource').find((each) => each.name.endsWith('missing'))"
        )
        figures["a_cells_hosts_ms"] = round(screen.run(asked)["duration"])
        screen.look("console-large-fleet")
        return figures | {"load": round(os.getloadavg()[0])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=2_000_000)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--pictures", type=Path, metavar="FOLDER")
    arguments = parser.parse_args()
    intervals = arguments.days * DAY
    with tempfile.TemporaryDirectory() as folder:
        site = Site(Path(folder), Timetable(first_gate_at=time.time() - 300 * intervals, intervals=intervals))
        write_ledger(site, arguments.homes, intervals)
        write_fleet(site, arguments.homes)
        print(json.dumps({"records": intervals, "ledger_mb": site.ledger_file.stat().st_size // 10**6}))
        began = time.monotonic()
        with site.served():
            print(json.dumps({"process_answers_after_s": round(time.monotonic() - began, 2)}))
            print(json.dumps({"at_the_start": opened(site, LAPTOP, None)}))
            for width in (PHONE, LAPTOP) * RUNS:
                print(json.dumps(opened(site, width, arguments.pictures)), flush=True)


if __name__ == "__main__":
    main()
