"""The order to go on without witnesses. It is written to the auditor's log, which no coordinator can do."""

from contextlib import closing

from hushgrid.ledger.audit.location import open_audit_log
from hushgrid.protocol.auditor.commit import with_override
from hushgrid.protocol.auditor.rules import Refused
from hushgrid.protocol.ledger import Conflict
from hushgrid.services.auditor.config import AuditorConfig

_NOBODY_WAITS = "no leader is waiting: start the auditor and a coordinator first; nothing was changed"


def give_override(config: AuditorConfig, first_given_up: int) -> int | None:
    """Returns the coordinator that will go on. Raises `Conflict` or `Unavailable` if nothing was changed."""
    with closing(open_audit_log(config.log, config.number, config.timetable)) as audit_log:
        if (newest := audit_log.peek()) is None or newest.end.holder is None:
            raise Conflict(_NOBODY_WAITS)
        try:
            audit_log.append(newest, [], with_override(newest.end, first_given_up))
        except Refused:
            raise Conflict(
                f"the next interval is {newest.end.next_interval}, not {first_given_up}; nothing was changed"
            ) from None
        return newest.end.holder
