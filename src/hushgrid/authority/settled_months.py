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
    store = deployment.register.store
    store.note("settled_months", msgspec.msgpack.encode(_settled(deployment) | {name: month}))
    store.commit(deployment.authority_folder)


def note_before_a_change_of_zone(deployment: Deployment) -> str | None:
    """Puts them in the directory that has the new zone, so that no restore brings back the zone alone.

    Before the first zone it takes last month as settled in UTC, since release 0.3.0 noted none. It returns
    that month, unless the market is younger or has it noted.
    """
    servers, calendar, settled = deployment.register.servers, deployment.calendar, _settled(deployment)
    began_at = calendar.month(calendar.month_of(time.time())).starts_at
    name = calendar.month_of(began_at - 1)
    is_younger = not servers.charter.chain_number and deployment.settings.timetable.first_gate_at >= began_at
    if is_assumed := not (servers.charter.zone or is_younger or name in settled):
        settled[name] = calendar.month(name)
    servers.change_notes(settled_months=settled)
    return name if is_assumed else None


def _settled(deployment: Deployment) -> dict[str, Month]:
    noted = deployment.register.store.fact("settled_months")
    own = msgspec.msgpack.decode(noted, type=dict[str, Month]) if noted else {}
    return deployment.register.servers.notes.settled_months | own
