"""The homes that have yet to run, as a leader needs to know them."""

from functools import lru_cache
from typing import NamedTuple

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.log import Newest


class Newcomers(NamedTuple):
    homes: int
    hosts: list[int]
    """Those of the sample whose word a new leader can do without."""


def newcomers(fleet: Fleet, newest: Newest) -> Newcomers:
    """A log that may be an old copy excuses no host, since any may have started since."""
    found = _newcomers(fleet, newest.log.begun.counted if newest.log else b"")
    return found if newest.end.is_whole else found._replace(hosts=[])


@lru_cache(maxsize=1)  # each renewal of a term asks
def _newcomers(fleet: Fleet, counted: bytes) -> Newcomers:
    is_new = rules.new_homes(fleet, counted)
    hosts = [host for host in fleet.sample if is_new[fleet.agents_of(host)].all()] if is_new.any() else []
    return Newcomers(int(is_new.sum()), hosts)
