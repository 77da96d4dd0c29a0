"""What a node must say about itself. No I/O."""

import re
from collections.abc import Iterator

from hushgrid_testbed.chaos.history import History

_STARTS_WITHIN_S = 10.0
_HIDES_DAMAGE = ("wipe", "rollback", "full")  # a coordinator's log is on its full disk
_OBJECTION = re.compile(r"the record of interval \d+ is refused")


def damage_reported(history: History) -> Iterator[str]:
    """A node that starts from a damaged file names it in its log."""
    for struck in history.struck:
        others = [other.blow for other in history.during(struck.at, struck.until + _STARTS_WITHIN_S)]
        for name, files in struck.damaged.items():
            if any(blow.kind in _HIDES_DAMAGE and name in blow.victims for blow in others):
                continue
            logged = "\n".join(history.errors.get(name, []))
            for file in files:
                if not re.search(rf"\b{re.escape(file)}\b", logged):
                    yield f"{name} never reported that {file} was damaged"


def no_false_alarm(history: History, wrong_own_price: list[int]) -> Iterator[str]:
    """A campaign's coordinators are honest."""
    for name, errors in history.errors.items():
        yield from (f"{name}: {error}" for error in errors if _OBJECTION.match(error))
    for interval in wrong_own_price:
        yield f"a device worked out a wrong price in interval {interval}"
