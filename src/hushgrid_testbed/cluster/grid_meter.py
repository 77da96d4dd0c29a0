"""Posts a scenario's meter readings and wholesale prices beside the ledger, as the console's API would.

Each gate waits for its reading, so that a run's answers do not depend on how quick this thread is.
"""

import threading
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from hushgrid.ledger.location import open_reader
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.posts import Posts
from hushgrid.ledger.signer import Signer
from hushgrid.market.controls import Posted
from hushgrid.market.posts import posts_in
from hushgrid.protocol.ledger import Unavailable
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.files import replace_file
from hushgrid_testbed.scenario.grid import Meter

_POLL_S = 0.02


class GridMeter:
    def __init__(self, meter: Meter, intervals: int, coordinator: CoordinatorConfig, metered: Path) -> None:
        """`coordinator` signs the posts. `metered` is kept at the newest interval that has its reading."""
        self.failure: Exception | None = None
        self._meter = meter
        self._intervals = intervals
        self._config = coordinator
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
        meter, posted, ledger = self._meter, None, self._config.ledger
        with closing(open_reader(ledger)) as reader, closing(open_notices(ledger)) as notices:
            posts = Posts(self._config, notices, Signer.from_files(self._config))
            while meter.interval < self._intervals and not self._stop.wait(_POLL_S):
                with suppress(Unavailable):
                    if posted != meter.interval or not notices.notice("grid"):  # its disk may have been wiped
                        add_all(posts, Posted.from_bytes(meter.post(b"")))
                        posted = meter.interval
                        replace_file(self._metered, str(posted).encode(), durable=False)
                    for record in reader.read(meter.interval, 1):
                        meter.follow(record)


def add_all(posts: Posts, new: Posted) -> None:
    """Posts the prices and the reading of one interval, and lets earlier prices be forgotten."""
    for post in posts_in(new):
        dated = replace(post, next_interval=post.prices[0].first) if post.prices else post
        posts.add(lambda _: dated)  # noqa: B023
