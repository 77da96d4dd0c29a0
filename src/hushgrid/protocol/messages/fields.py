"""The types of fields, each with the bound that a reader holds it to."""

from typing import Annotated, TypeVar

import msgspec

from hushgrid.fleet.directory import MAX_AGENTS

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
Price = Annotated[float, msgspec.Meta(ge=-2e9, le=2e9)]
# A list's length is checked before it is built: two bytes on the wire can become hundreds in memory.
Item = TypeVar("Item")
ByNumber = Annotated[dict[Count, Item], msgspec.Meta(max_length=1 << 20)]
Hosts = Annotated[list[Count], msgspec.Meta(max_length=1 << 20)]
Short = Annotated[bytes, msgspec.Meta(max_length=64)]
"""A digest, a signature or a token."""
Hash = Annotated[str, msgspec.Meta(max_length=64)]
Word = Annotated[str, msgspec.Meta(max_length=64, pattern=r"\A[A-Za-z0-9_.+-]*\Z")]
"""A reason, a state or a release. A reader shows one that it does not know, so it can't hold a sentence."""
# These grow with the fleet, so it is `transport.sizes` that holds them to what the directory allows.
ByAgent = Annotated[bytes, msgspec.Meta(max_length=8 * MAX_AGENTS)]
SetpointsCopy = Annotated[bytes, msgspec.Meta(max_length=1 << 28)]
RecordBody = Annotated[bytes, msgspec.Meta(max_length=MAX_AGENTS // 2)]


class Malformed(Exception):
    """Bytes that are not a message."""


class OtherVersion(Malformed):
    """A frame of a kind or a protocol that only another release knows. Nobody is blamed for it."""


class BaseMessage(msgspec.Struct, frozen=True, array_like=True):
    """Each kind names its own `tag`, which stays if the class is renamed. Unknown fields are skipped."""


Records = Annotated[list[RecordBody], msgspec.Meta(max_length=256)]
