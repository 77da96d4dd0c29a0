"""What it costs in privacy if a fresh interval needs few homes.

The figures are a week's gains for an honest operator, as docs/threat-model.md has them.
"""

from hushgrid.fleet.fleet import PRIVATE_HOMES


def what_it_costs(min_homes: int, folder: object) -> str:
    """Returns what the board must know of that least number of homes, and how to change it."""
    command = f"hushgrid enroll {folder} rules --min-homes"
    if min_homes >= PRIVATE_HOMES:
        return f"That keeps each home's consumption private. To accept less in a smaller fleet: {command} N"
    return (
        f"With fewer than {PRIVATE_HOMES:,} homes, THE PROMISE OF PRIVACY IS NOT KEPT. "
        "At 200, a week of totals lets the operator guess the consumption of 4 more homes in 100, "
        "and the response to price of 39 more. "
        f"Tell the members (see docs/threat-model.md), or keep it with: {command} {PRIVATE_HOMES}"
    )
