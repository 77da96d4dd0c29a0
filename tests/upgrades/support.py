"""The board's side of updates, by its commands."""

import contextlib

from hushgrid.cli.broker import find_server
from hushgrid.updates.installations import Installations
from hushgrid.updates.mirror import Mirror
from tests.authority.enrolled import hushgrid
from tests.upgrades.releases import NEXT_RELEASE, web_server


class Releases:
    def __init__(self, folder, *options):
        self.folder, self.public = folder, folder / "public"
        self.do("init", *options)

    def do(self, *words):
        code, printed = hushgrid("release", self.folder, *words)
        assert code == 0, printed
        return printed

    def give(self, wheels, share=1):
        self.do("add", wheels)
        self.do("plan", wheels.name, "--share", share)


@contextlib.contextmanager
def published(board, *options):
    """Yields a new folder of releases that is on the web, and that the board's charter names."""
    releases = Releases(board.grid.with_name("releases"), *options)
    with web_server(releases.public) as releases.url:
        board.enroll(f"updates {releases.url} --releases {releases.folder}")
        yield releases


def box_status(board, name):
    return hushgrid("box", "host", board.machine(name) / "node.toml", "--status")[1]


def install_for_servers(folder, updates):
    """Returns the Python of the next release, from the web server, with a NATS server beside it."""
    installations, mirror = Installations(folder, "coordinator"), Mirror(folder / "trust", updates)
    python = installations.python(installations.install(mirror, mirror.plan(), NEXT_RELEASE))
    python.with_name("nats-server").symlink_to(find_server())
    return str(python)
