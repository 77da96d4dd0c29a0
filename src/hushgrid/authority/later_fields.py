"""Keeps what an earlier release would drop from the directory, in a place that it leaves alone.

If the board goes back to such a release, that signs each part without the fields that it does not know.
This release puts them back when it next signs.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from hushgrid.authority.hosts import Hosts
from hushgrid.authority.notes import IndexNotes
from hushgrid.authority.servers import Servers
from hushgrid.authority.storage import Store
from hushgrid.fleet.directory.charter import Charter
from hushgrid.fleet.directory.parts import SIGNATURE_BYTES, pack, unpack

_COLUMNS = "number", "substation", "enrolled_at", "retired_at"


class _Kept(msgspec.Struct, frozen=True):
    version: int
    """The last that this release signed."""
    charter: Charter
    notes: IndexNotes


def keep(store: Store, servers: Servers, hosts: Hosts, cells: Iterable[int]) -> None:
    """Call it once a version is signed. Only these `cells` have changed since the last call."""
    if (kept := _kept(store)) is None or kept.version + 1 != servers.index.version:
        cells = range(len(hosts.cells))
        store.rows("delete from later_columns")
    for cell in cells:
        agents = hosts.cells[cell].agents
        packed = msgspec.msgpack.encode([pack(agents[name]) for name in _COLUMNS])
        store.rows("replace into later_columns values(?, ?, ?)", cell, len(agents), packed)
    store.note(
        "later_fields", msgspec.msgpack.encode(_Kept(servers.index.version, servers.charter, servers.notes))
    )
    store.note("key_placed_at", None)


def put_back(store: Store, servers: Servers, hosts: Hosts) -> None:
    """It does nothing unless an earlier release has signed since `keep`."""
    if (kept := _kept(store)) is None or kept.version >= servers.index.version:
        return
    signed_charter = store.part(servers.index.charter) or b""
    servers.change_charter(**_beyond(signed_charter[SIGNATURE_BYTES:], kept.charter))
    servers.change_notes(**_beyond(servers.index.notes, kept.notes))
    # Only 0.3.1 notes that fact. A later release knows of substations, so it may have meant to end one.
    names = _COLUMNS[1:] if store.fact("key_placed_at") else _COLUMNS[2:]
    by_agent = np.zeros((len(_COLUMNS), hosts.agent_numbers), np.int32)
    for size, packed in store.rows("select agents, columns from later_columns"):
        columns = np.array([unpack(each, size) for each in msgspec.msgpack.decode(packed)])
        columns = columns[:, columns[0] < hosts.agent_numbers]
        by_agent[:, columns[0]] = columns
    for cell in range(len(hosts.cells)):
        members = hosts.cells[cell]
        numbers = members.agents["number"]
        known = {name: by_agent[_COLUMNS.index(name), numbers] for name in names}
        own = {name: members.agents[name] for name in names}
        dropped = {name: np.where(own[name], own[name], known[name]) for name in names}
        if any((dropped[name] != own[name]).any() for name in names):
            hosts.cells[cell] = members.with_agents(numbers, **dropped)


def _kept(store: Store) -> _Kept | None:
    noted = store.fact("later_fields")
    return msgspec.msgpack.decode(noted, type=_Kept) if noted else None


def _beyond(encoded: bytes, kept: Charter | IndexNotes) -> dict[str, object]:
    """Returns the fields that are missing from the end of an encoded value."""
    known = len(msgspec.msgpack.decode(encoded, type=list[msgspec.Raw]))
    return {name: getattr(kept, name) for name in kept.__struct_fields__[known:]}
