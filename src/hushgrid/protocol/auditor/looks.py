"""The rules for a *look*: a quick pass over a few cells, which only places a large fleet's window of prices.

1. A fleet of 50,000 homes or more may have one look an interval, before any other set is opened.
2. The interval's token draws a tenth of the cells, so the operator can't aim at a home. The set holds three
   quarters of the homes of those cells, and no other home. Any generator may be in it. After an interval that
   has had the `low_share`, that share of them will do.
3. It is opened at 13 prices at most, which count apart from the other openings, and never exactly.
4. Its homes have the whole fleet's blur. They are weighed up to stand for the fleet, and so is that blur.

A look's set need not hold the homes of a later set, and counts towards no budget or census.
journal/design/the-look.md says why that is safe.
"""

import hashlib
from collections.abc import Sequence

import numpy as np

from hushgrid.fleet.fleet import LOW_SHARE, Fleet
from hushgrid.market.units import Flags
from hushgrid.proof import Row
from hushgrid.protocol.auditor import budgets, rules
from hushgrid.protocol.auditor.log import Entry, IntervalLog, Looked, LookFixed
from hushgrid.protocol.messages import AskLook
from hushgrid.protocol.record import pack_flags

FEWEST_HOMES = budgets.MOST_HOMES
"""In a smaller fleet, looks would need a budget."""
MAX_OPENINGS = 13
ONE_CELL_IN = 10
_LEAST_SHARE = 0.75


def is_open(log: IntervalLog, fleet: Fleet) -> bool:
    """Rule 1. Returns whether a look may yet be fixed."""
    return fleet.home_count >= FEWEST_HOMES and not (log.look or log.sets or log.has_refused_a_set)


def drawn_cells(fleet: Fleet, token: bytes) -> list[int]:
    """Rule 2. A tenth of all tokens draw each cell that has a home. The lot also rounds their count."""

    def lot(name: bytes) -> int:
        return int.from_bytes(hashlib.sha256(b"hushgrid look\0" + token + name).digest())

    cells = [cell for cell in fleet.cells if fleet.cell(cell).home_count]
    count = (len(cells) + lot(b"") % ONE_CELL_IN) // ONE_CELL_IN
    return sorted(sorted(cells, key=lambda cell: lot(cell.to_bytes(4)))[:count])


def least_share(log: IntervalLog) -> float:
    """Rule 2. So no more looks have the low share than passes do."""
    return LOW_SHARE if log.interval - 1 in log.begun.spent.low_share else _LEAST_SHARE


def fewest_homes(fleet: Fleet, cells: Sequence[int], share: float) -> int:
    """Rule 2. Returns how many homes a look at these cells must hold."""
    return max(1, int(np.ceil(share * sum(fleet.cell(cell).home_count for cell in cells))))


def open_columns(log: IntervalLog, fleet: Fleet, request: AskLook, participants: Flags) -> list[Entry]:
    """Returns the entries that must be logged before the answer, or raises `Refused`. A repeat needs none."""
    announce, looked_at = request.announce, log.looked_at
    name = announce.digest, request.participants, request.stands_for
    if (look := log.look) and (look.digest, look.participants, look.stands_for) != name:
        raise rules.Refused("second_set")
    prices = sorted({announce.probes[column] for column in request.columns}.difference(looked_at))
    if not prices:
        return []
    rules.check_not_countersigned(log)
    for price in prices:
        rules.check_on_the_grid(fleet, price)
    if log.sets or len(looked_at) + len(prices) > MAX_OPENINGS or not (look or is_open(log, fleet)):
        raise rules.Refused("too_many_openings")
    opened = Looked(log.interval, tuple(prices))
    return [opened] if look else [_fixed(log, fleet, request, participants), opened]


def _fixed(log: IntervalLog, fleet: Fleet, request: AskLook, participants: Flags) -> LookFixed:
    """Rule 2."""
    if (participants & ~fleet.active).any():
        raise rules.Refused("not_enrolled")
    cells = drawn_cells(fleet, log.begun.token)
    drawn = {cell: fleet.cell(cell).agent_numbers[fleet.cell(cell).homes] for cell in cells}
    inside = {cell: int(np.count_nonzero(participants[own])) for cell, own in drawn.items()}
    if (homes := int(np.count_nonzero(participants & fleet.homes))) > sum(inside.values()):
        raise rules.Refused("not_drawn")
    if homes < fewest_homes(fleet, cells, least_share(log)):
        raise rules.Refused("too_few_homes")
    if not homes <= request.stands_for <= fleet.home_count:
        raise rules.Refused("malformed")  # a lighter weight would blur the generators less
    left_out = np.zeros_like(participants)
    for own in (own for cell, own in drawn.items() if inside[cell]):
        left_out[own] = ~participants[own]
    return LookFixed(
        interval=log.interval,
        digest=request.announce.digest,
        participants=request.participants,
        left_out=pack_flags(left_out),
        missing_cells=tuple(cell for cell in cells if not inside[cell]),
        homes=homes,
        stands_for=request.stands_for,
    )


def weighed(rows: Sequence[Row], column: int, homes: int, stands_for: int) -> int:
    """Rule 4. Returns `homes` times the fleet's total, as the homes' row and then the generators' show it."""
    return stands_for * rows[0].cell(column) + homes * sum(row.cell(column) for row in rows[1:])


def blurred(
    secret: bytes, fleet: Fleet, request: AskLook, participants: Flags, seals: Sequence[Row]
) -> list[int]:
    """Rule 4. Returns the answer for each column. No pass has the same blurs, whatever it announces."""
    homes, weight = int(np.count_nonzero(participants & fleet.homes)), request.stands_for
    return [
        weighed(seals, column, homes, weight)
        + rules.blur(secret + b"look", fleet, request.announce, participants, column, weight)
        for column in request.columns
    ]
