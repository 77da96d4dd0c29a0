"""An inventory lists machines, with their sites and roles. docs/real-machines.md has its format."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import msgspec

from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput

Role = Literal["coordinator", "ledger", "workers", "cells", "homes"]


class _Group(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    addresses: list[str]
    roles: frozenset[Role]
    cores: Annotated[int, msgspec.Meta(ge=1)] = 1
    site: str = "main"


class _File(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    machines: list[_Group]


class Listed(NamedTuple):
    address: str
    roles: frozenset[Role]
    cores: int
    site: str


def read_inventory(path: Path) -> list[Listed]:
    groups = load_table(path, _File).machines
    listed = [Listed(at, group.roles, group.cores, group.site) for group in groups for at in group.addresses]
    if twice := [at for at, times in Counter(each.address for each in listed).items() if times > 1]:
        raise BadInput(f"{path} lists {twice[0]} twice: give a machine all its roles in one place")
    return listed


def with_role(listed: Sequence[Listed], role: Role, site: str | None = None) -> list[int]:
    """Returns their places in the inventory."""
    return [n for n, each in enumerate(listed) if role in each.roles and site in (None, each.site)]
