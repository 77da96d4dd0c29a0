"""Whether the cells' totals may be opened. It is one pure function, and nothing else leads to an opening.

A set of homes is fixed by its first opening, even a blurred one. So whatever is unknown is an objection, and
at the deadline the record is stale. No timer is among the evidence.
"""

from collections.abc import Collection
from typing import Literal, NamedTuple

from hushgrid.protocol.cell.doubt import MAY_BE_LEFT_OUT, add_up, allowance_of, wait_for
from hushgrid.protocol.messages import Doubts

Standing = Literal["whole", "unanswered", "in_doubt", "false", "in_an_outage"]
"""A cell is *whole* if it has no doubts but those that the leader adds up. See `outages` for the last."""
Objection = Literal["deadline", "too_few_homes", "too_little_cover", "no_certificate"]
"""Each is the reason that a stale record would give."""


class CellEvidence(NamedTuple):
    standing: Standing
    has_generators: bool
    homes: int
    """In its total."""
    without_cover: int
    doubts: Doubts = Doubts()


def objection(cells: Collection[CellEvidence], fewest_homes: int, among: int) -> Objection | None:
    """Takes every cell that has an agent to take part, and the fleet's homes.

    Returns None if their totals may be opened.
    """
    standings = {cell.standing for cell in cells}
    lacks_generators = any(cell.has_generators and cell.standing == "in_an_outage" for cell in cells)
    if "unanswered" in standings or lacks_generators:
        return "deadline"
    homes, without_cover = sum(cell.homes for cell in cells), sum(cell.without_cover for cell in cells)
    if homes + without_cover >= fewest_homes and without_cover > MAY_BE_LEFT_OUT * (homes + without_cover):
        return "too_little_cover"
    if "false" in standings:
        return "no_certificate"
    if homes < fewest_homes:
        return "too_few_homes"
    doubts, allowance = add_up(cell.doubts for cell in cells), allowance_of(among)
    could_matter = wait_for(doubts, allowance) != "short" or doubts.back > allowance.few
    return "deadline" if "in_doubt" in standings or could_matter else None
