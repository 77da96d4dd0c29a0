"""Starts a small real deployment with a joined home, and keeps pictures of each page in its main states.

    python -m benchmarks.screenshots FOLDER [--stay]

Each is named PAGE-STATE-WIDTH.png. An interval lasts 3 s here, so an "hour" of the forecast lasts 36 s.
"""

import argparse
import contextlib
import signal
import sys
import tempfile
from pathlib import Path

from tests.console.browser import open_browser
from tests.pages.cooperative import running
from tests.pages.tour import Tour


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--stay", action="store_true", help="break nothing, and run until stopped")
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the nodes are stopped too
    with tempfile.TemporaryDirectory() as scratch, running(Path(scratch)) as cooperative:
        print(f"The console:       {cooperative.console_url}/?token={cooperative.token}")
        print(f"The home's page:   {cooperative.home_url} (password {cooperative.password})")
        print(f"The members' page: {cooperative.members_url}\nThe nodes' folders: {scratch}", flush=True)
        if arguments.stay:
            with contextlib.suppress(KeyboardInterrupt):
                signal.pause()
            return
        with open_browser() as browser:
            tour = Tour(cooperative, browser, arguments.folder)
            tour.sign_in()
            tour.home.shows("#market", "Expected price")
            tour.go_on_from_calm()
    print(f"{len([*arguments.folder.glob('*.png')])} pictures are in {arguments.folder}")


if __name__ == "__main__":
    main()
