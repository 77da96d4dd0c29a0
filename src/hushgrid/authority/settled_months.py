"""Remembers where settled months began and ended, so that a change of zone pays each hour exactly once."""

from datetime import date, timedelta

import msgspec

from hushgrid.authority.deployment import Deployment
from hushgrid.system.calendar import Month


def to_settle(deployment: Deployment, name: str) -> Month:
    """Returns the cooperative's month, fitted to any neighbour that has been settled."""
    settled, own, first = (
        _settled(deployment),
        deployment.calendar.month(name),
        date.fromisoformat(f"{name}-01"),
    )
    before, after = (settled.get(f"{first + timedelta(days):%Y-%m}") for days in (-1, 31))
    return Month(before.ends_at if before else own.starts_at, after.starts_at if after else own.ends_at)


def note_settled(deployment: Deployment, name: str, month: Month) -> None:
    store = deployment.register.store
    store.note("settled_months", msgspec.msgpack.encode(_settled(deployment) | {name: month}))
    store.commit(deployment.authority_folder)


def _settled(deployment: Deployment) -> dict[str, Month]:
    noted = deployment.register.store.fact("settled_months")
    return msgspec.msgpack.decode(noted, type=dict[str, Month]) if noted else {}
