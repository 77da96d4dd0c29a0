"""Remembers where settled months began and ended, so that a change of zone pays each hour exactly once."""

import time
from datetime import date, timedelta

import msgspec

from hushgrid.authority.deployment import Deployment
from hushgrid.system.calendar import Month


def to_settle(deployment: Deployment, name: str) -> Month:
    """Returns the cooperative's month, as it and its neighbours have been settled."""
    settled, own, first = (
        _settled(deployment),
        deployment.calendar.month(name),
        date.fromisoformat(f"{name}-01"),
    )
    own = settled.get(name, own)
    before, after = (settled.get(f"{first + timedelta(days):%Y-%m}") for days in (-1, 31))
    return Month(before.ends_at if before else own.starts_at, after.starts_at if after else own.ends_at)


def note_settled(deployment: Deployment, name: str, month: Month) -> None:
    _note(deployment, name, month)
    deployment.register.store.commit(deployment.authority_folder)


def note_the_last_without_a_zone(deployment: Deployment) -> str | None:
    """Before the first zone is signed, takes last month as settled in UTC, since release 0.3.0 noted none.

    Returns that month, unless the market is younger or has it noted.
    """
    charter, calendar = deployment.register.servers.charter, deployment.calendar
    began_at = calendar.month(calendar.month_of(time.time())).starts_at
    name = calendar.month_of(began_at - 1)
    is_younger = not charter.chain_number and deployment.settings.timetable.first_gate_at >= began_at
    if charter.zone or is_younger or name in _settled(deployment):
        return None
    _note(deployment, name, calendar.month(name))
    return name


def _note(deployment: Deployment, name: str, month: Month) -> None:
    noted = msgspec.msgpack.encode(_settled(deployment) | {name: month})
    deployment.register.store.note("settled_months", noted)


def _settled(deployment: Deployment) -> dict[str, Month]:
    noted = deployment.register.store.fact("settled_months")
    return msgspec.msgpack.decode(noted, type=dict[str, Month]) if noted else {}
