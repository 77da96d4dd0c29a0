"""The `check` column, by which a gateway shows that each agent's bid is whole and is for this interval."""

import re
import zlib
from collections.abc import Mapping, Sequence
from itertools import islice, product
from string import digits

CHECK = "check"
NUMBERS = ("p_max_kw", "p_min_kw", "price_lo", "price_hi")
CHECKED = ("interval", "agent", "device", *NUMBERS)

_TRACEABLE = re.compile("[0-9]{6,10}")
"""A shorter check would be found in too many other lines."""
_MOST_TRACED = 16
_MOST_DIGITS = 10

_Bid = tuple[str, str]
"""An interval and an agent, as they are written."""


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


def odd_checks(cells: Mapping[str, Sequence[str]], failing: Sequence[int]) -> list[str]:
    """Returns the first few checks of the failing bids whose rows do not all have the same."""
    by_bid: dict[_Bid, set[str]] = {}
    for row in failing:
        by_bid.setdefault((cells["interval"][row], cells["agent"][row]), set()).add(cells[CHECK][row])
    odd = (check for checks in by_bid.values() if len(checks) > 1 for check in sorted(checks))
    return list(islice(filter(_TRACEABLE.fullmatch, odd), _MOST_TRACED))


def strays(cells: Mapping[str, Sequence[str]], failing: Sequence[int]) -> list[int]:
    """Returns the failing rows whose checks show that damage has given them another agent or interval."""
    by_check: dict[str, list[int]] = {}
    for row in failing:
        by_check.setdefault(cells[CHECK][row], []).append(row)
    found, odd = [], odd_checks(cells, failing)
    for check, rows in by_check.items():
        bids = {row: (cells["interval"][row], cells["agent"][row]) for row in rows}
        own = {name: [cells[name][row] for row in rows] for name in (*CHECKED, CHECK)}
        origins = named if len(named := {*bids.values()}) == 2 else set()
        if len(rows) == 1 and check in odd:
            origins = _one_digit_from(bids[rows[0]])
        for interval, agent in origins:
            if all(matching(own | {"interval": [interval] * len(rows), "agent": [agent] * len(rows)})):
                found += [row for row in rows if bids[row] != (interval, agent)]
    return found


def _one_digit_from(bid: _Bid) -> set[_Bid]:
    def near(number: str) -> list[str]:
        places = range(min(len(number), _MOST_DIGITS))
        return [number[:at] + digit + number[at + 1 :] for at in places for digit in digits]

    interval, agent = bid
    return {*product(near(interval), [agent]), *product([interval], near(agent))}
