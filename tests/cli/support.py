"""For tests that run the commands: what each extra leaves uninstalled, and what a record gives a device."""

import tomllib
from collections.abc import Iterable
from functools import cache
from importlib import metadata
from pathlib import Path

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from hushgrid.market.bids import Bids

PROJECT = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
HOME = tuple(PROJECT["dependencies"])


def installed_by(requirements: Iterable[str]) -> set[str]:
    names = set()
    for requirement in map(Requirement, requirements):
        if requirement.marker is None or requirement.marker.evaluate({"extra": ""}):
            names.add(canonicalize_name(requirement.name))
            names |= installed_by(metadata.requires(requirement.name) or [])
    return names


@cache
def modules_beyond(requirements: tuple[str, ...]) -> list[str]:
    present = {"hushgrid", *installed_by(requirements)}
    owners = metadata.packages_distributions()
    return [module for module, names in owners.items() if present.isdisjoint(map(canonicalize_name, names))]


def committed_kw(bids: Bids, record: dict, device: str) -> float:
    own = bids.select(bids.device == bids.names.index(device))
    at_low, at_high = own.power_kw(record["price_lo"]).sum(), own.power_kw(record["price_hi"]).sum()
    return at_low + record["fill"] * (at_high - at_low)
