"""Posts a scenario's meter readings and wholesale prices beside the ledger, as the console's API would.

Each gate waits for its reading, so that a run's answers do not depend on how quick this thread is.
"""

import threading
from contextlib import closing, suppress
from pathlib import Path

from hushgrid.ledger.location import LedgerConfig, open_reader
from hushgrid.ledger.notices import open_notices
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.files import replace_file
from hushgrid_testbed.scenario.grid import Meter

_POLL_S = 0.02


class GridMeter:
    def __init__(self, meter: Meter, intervals: int, ledger: LedgerConfig, metered: Path) -> None:
        """`metered` is kept at the newest interval that has its reading."""
        self.failure: Exception | None = None
        self._meter = meter
        self._intervals = intervals
        self._ledger = ledger
        self._metered = metered
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def start(self) -> None:
        self._thread.start()

    def close(self) -> None:
        self._stop.set()
        if self._thread.is_alive():
            self._thread.join()

    def _run(self) -> None:
        try:
            self._follow_the_ledger()
        except Exception as error:
            self.failure = error

    def _follow_the_ledger(self) -> None:
        meter, posted = self._meter, None
        with closing(open_reader(self._ledger)) as reader, closing(open_notices(self._ledger)) as notices:
            while meter.interval < self._intervals and not self._stop.wait(_POLL_S):
                with suppress(Unavailable):
                    if posted != meter.interval or not notices.notice("grid"):  # its disk may have been wiped
                        notices.change("grid", meter.post)
                        posted = meter.interval
                        replace_file(self._metered, str(posted).encode(), durable=False)
                    for record in reader.read(meter.interval, 1):
                        meter.follow(record)
