"""Every server is at a site. A deployment of several sites must go on when any one of them is lost."""

import re
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import NamedTuple

from hushgrid.system.errors import BadInput

FIRST_SITE = "main"


class Group(NamedTuple):
    """Servers that stand in for each other."""

    title: str
    servers: Sequence[str]
    needed: int = 1


def parse_site(text: str) -> str:
    if not re.fullmatch(r"[a-z0-9][a-z0-9-]{0,31}", text):
        raise BadInput(f"{text!r} is not a site's name: use up to 32 small letters, digits and hyphens")
    return text


def placed(groups: Sequence[Group], known: Mapping[str, str]) -> dict[str, str]:
    """Returns the site of every server. With only one site, those that have none are there too."""
    names = [name for group in groups for name in group.servers]
    sites = sorted({known[name] for name in names if name in known})
    if len(sites) <= 1:
        return dict.fromkeys(names, sites[0] if sites else FIRST_SITE)
    if unplaced := [name for name in names if name not in known]:
        raise BadInput(
            f"nothing was signed. There are several sites ({', '.join(sites)}), so these need one too: "
            f"{', '.join(unplaced)}. Give a new server --site, and place any other with `sites`"
        )
    return {name: known[name] for name in names}


def stops(groups: Sequence[Group], site_of: Mapping[str, str], revoked: Container[str]) -> Iterator[str]:
    """Says which sites the market could not do without, if it has several."""
    sites = sorted({site_of.get(name, FIRST_SITE) for group in groups for name in group.servers})
    for title, servers, needed in groups if len(sites) > 1 else ():
        for site in sites:
            left = sum(site_of[name] != site and name not in revoked for name in servers)
            if servers and left < needed:
                yield f"without {site}, {left} of {title} would be left, where it takes {needed}"
