"""The `check` column, by which a gateway shows that each agent's bid is whole and is for this interval."""

import zlib
from collections.abc import Mapping, Sequence

CHECK = "check"
NUMBERS = ("p_max_kw", "p_min_kw", "price_lo", "price_hi")
CHECKED = ("interval", "agent", "device", *NUMBERS)


def checks_of(cells: Mapping[str, Sequence[str]]) -> list[int]:
    """Returns each row's check: the CRC-32 of all the rows that have its interval and agent.

    A row counts as its `CHECKED` cells, as they are written, with commas between and a line feed after.
    The rows are sorted, so neither their order nor that of the file's columns matters.
    """
    bids = list(map(",".join, zip(cells["interval"], cells["agent"], strict=True)))
    texts = list(map(",".join, zip(*(cells[name] for name in CHECKED), strict=True)))
    checks: dict[str, int] = {}
    for row in sorted(range(len(texts)), key=texts.__getitem__):
        checks[bids[row]] = zlib.crc32(f"{texts[row]}\n".encode(), checks.get(bids[row], 0))
    return [checks[bid] for bid in bids]


def matching(cells: Mapping[str, Sequence[str]]) -> list[bool]:
    """Returns, by row, whether its check is right, and written as a program writes it."""
    return [str(check) == cell for check, cell in zip(checks_of(cells), cells[CHECK], strict=True)]


def strays(cells: Mapping[str, Sequence[str]], failing: Sequence[int]) -> list[int]:
    """Returns the failing rows whose checks show that damage has given them another agent or interval."""
    by_check: dict[str, list[int]] = {}
    for row in failing:
        by_check.setdefault(cells[CHECK][row], []).append(row)
    found = []
    for rows in by_check.values():
        bids = {row: (cells["interval"][row], cells["agent"][row]) for row in rows}
        own = {name: [cells[name][row] for row in rows] for name in (*CHECKED, CHECK)}
        for interval, agent in named if len(named := {*bids.values()}) == 2 else ():
            if all(matching(own | {"interval": [interval] * len(rows), "agent": [agent] * len(rows)})):
                found += [row for row in rows if bids[row] != (interval, agent)]
    return found
