"""What a gate needs to know of the records before the last. Any leader can work it out from the ledger."""

from typing import NamedTuple, Self

from msgspec.structs import replace

from hushgrid.market.connection import LastSchedule
from hushgrid.market.reliefs import Relief, Reliefs

RECORDS = 12
"""A leader that takes over reads so many."""


class Past(NamedTuple):
    schedule: LastSchedule | None = None
    """That of the newest fresh record."""
    reliefs: tuple[Reliefs, ...] = ()
    """Those of the newest records, oldest first. A step that met a stale interval is left out."""

    def after(self, schedule: LastSchedule | None, reliefs: Reliefs) -> Self:
        """Takes in the next record. It has no `schedule` if it is stale."""
        earlier = [*self.reliefs[1 - RECORDS :]]
        if earlier and schedule is None:
            earlier[-1] = tuple(replace(each, step_kw=None) for each in earlier[-1])
        if schedule and (last := self.schedule):
            schedule = replace(schedule, earlier_homes=(last.homes, *last.earlier_homes[:1]))
        return self._replace(schedule=schedule or self.schedule, reliefs=(*earlier, reliefs))

    def before_the_last(self, relief: Relief) -> list[Relief]:
        """Returns that relief as each record but the newest had it."""
        return [each for listed in self.reliefs[:-1] for each in listed if each.first == relief.first]


NO_PAST = Past()
