"""How many homes a fresh interval needs by default, and what fewer cost in privacy.

The figures are a week's gains for an honest operator, as docs/threat-model.md has them.
"""

import ipaddress
from collections.abc import Sequence
from contextlib import suppress

from hushgrid.fleet.fleet import PRIVATE_HOMES
from hushgrid.system.addresses import parse_address

TRIAL_HOMES = 100


def usual_min_homes(auditors: Sequence[str]) -> int:
    """An auditor that the board places on the operator's own machine hides nothing, so that is a trial."""
    return TRIAL_HOMES if auditors and all(map(_is_on_this_machine, auditors)) else PRIVATE_HOMES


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


def _is_on_this_machine(address: str) -> bool:
    with suppress(ValueError):
        host = parse_address(address)[0]
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    return False
