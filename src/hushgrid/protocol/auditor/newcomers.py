"""The homes that have yet to run, as a leader needs to know them."""

from functools import lru_cache
from typing import NamedTuple

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.log import IntervalLog, Newest


class Newcomers(NamedTuple):
    homes: int
    hosts: list[int]
    """Those of the sample whose word a new leader can do without."""


def newcomers(fleet: Fleet, newest: Newest, started_in: int | None = None) -> Newcomers:
    """A log that may lack a record excuses no host, since any may have started and hold that record.

    `started_in` is the interval in which a lone auditor started. If that has its record, none can be lacking.
    """
    found = _newcomers(fleet, newest.log.begun.counted if newest.log else b"")
    has_missed_no_gate = started_in is not None and 0 <= started_in < newest.end.proved.next_interval
    is_whole = newest.end.is_whole or (has_missed_no_gate and not newest.end.unproved)
    return found if is_whole else found._replace(hosts=[])


def homes_yet_to_run(fleet: Fleet, log: IntervalLog) -> int:
    return _newcomers(fleet, log.begun.counted).homes


@lru_cache(maxsize=1)  # each renewal of a term asks
def _newcomers(fleet: Fleet, counted: bytes) -> Newcomers:
    is_new = rules.new_homes(fleet, counted)
    hosts = [host for host in fleet.sample if is_new[fleet.agents_of(host)].all()] if is_new.any() else []
    return Newcomers(int(is_new.sum()), hosts)
