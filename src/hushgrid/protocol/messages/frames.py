"""A message as the bytes of one frame: the MessagePack array `[number, [tag, field, ...]]`.

The number of a pass's frame is the protocol that last changed those frames. That of every other frame is
`OUTER`, for ever.
"""

from typing import get_args

import msgspec

from hushgrid.protocol.messages.clocks import AskClock, Clock
from hushgrid.protocol.messages.commit import AskTime, AuditReply, AuditRequest, EndTerm, Time
from hushgrid.protocol.messages.fields import Count, Malformed, OtherVersion
from hushgrid.protocol.messages.openings import AskSeals, Proofs, Seals, Workers
from hushgrid.protocol.messages.orders import CellStates, Orders
from hushgrid.protocol.messages.outer import OuterFromHosts, OuterMessage
from hushgrid.protocol.messages.passes import PassFromHosts, PassMessage, Prepare
from hushgrid.protocol.messages.receipts import CheckReceipts, ReceiptsChecked
from hushgrid.protocol.messages.steps import AskSteps, Steps
from hushgrid.protocol.messages.units import Units
from hushgrid.system.later_additions import Tagged, decode_known

OUTER = 10
IN_A_PASS = 10
BetweenServers = (
    Orders
    | CellStates
    | AskTime
    | Time
    | EndTerm
    | AuditRequest
    | AuditReply
    | CheckReceipts
    | ReceiptsChecked
    | Proofs
    | AskSeals
    | Seals
    | Workers
)
"""Servers upgrade one at a time, so these keep the rules of `outer` too."""
Message = OuterMessage | BetweenServers | PassMessage | AskSteps | Steps | AskClock | Clock | Units
SentByHosts = OuterFromHosts | PassFromHosts | Steps | AskClock | Clock | Units
"""None of these takes much more memory than its bytes. Some of the operator's do."""

_NUMBERS_BY_KIND = {kind: IN_A_PASS if issubclass(kind, PassMessage) else OUTER for kind in get_args(Message)}
"""The number that its frames start with."""
_NUMBERS = {kind.__struct_config__.tag: number for kind, number in _NUMBERS_BY_KIND.items()}
_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[tuple[int, Message]] = msgspec.msgpack.Decoder(tuple[Count, Message])
_hosts_decoder: msgspec.msgpack.Decoder[tuple[int, Message]] = msgspec.msgpack.Decoder(
    tuple[Count, SentByHosts]
)
_servers_decoder: msgspec.msgpack.Decoder[tuple[int, Message]] = msgspec.msgpack.Decoder(
    tuple[Count, BetweenServers]
)
_start_decoder = msgspec.msgpack.Decoder(tuple[Count, Tagged])
_UNREADABLE = msgspec.DecodeError, UnicodeDecodeError, RecursionError


def encode(message: Message) -> bytes:
    if type(message) is Prepare and not message.follows:  # 0.3.1 refuses the last two fields
        return _encoder.encode((IN_A_PASS, ("Prepare", *msgspec.structs.astuple(message)[:-2])))
    return _encoder.encode((_NUMBERS_BY_KIND[type(message)], message))


def decode(frame: bytes | bytearray | memoryview, *, from_a_host: bool = False) -> Message:
    """Raises `OtherVersion` for a frame that is to be skipped, and `Malformed` for one that is rubbish.

    Arrays in the result point into `frame`, so it must not be reused.
    `from_a_host`, a kind that no host sends is refused by its name, before any of it is built.
    """
    try:
        number, message = _hosts_decoder.decode(frame) if from_a_host else _from_a_server(frame)
    except _UNREADABLE as error:
        _check_known(*_start_of(frame))
        raise Malformed(str(error)) from error
    if _NUMBERS_BY_KIND[type(message)] != number:
        _check_known(number, message.__struct_config__.tag)
    return message


def _from_a_server(frame: bytes | bytearray | memoryview) -> tuple[int, Message]:
    """A message between servers may hold others, and one of an unknown kind must not spoil the rest."""
    try:
        return _decoder.decode(frame)
    except msgspec.ValidationError:
        return decode_known(_servers_decoder, frame)


def _start_of(frame: bytes | bytearray | memoryview) -> tuple[int, str]:
    try:
        number, message = _start_decoder.decode(frame)
    except _UNREADABLE as error:
        raise Malformed(str(error)) from error
    return number, message.tag


def _check_known(number: int, tag: str | int | None) -> None:
    if _NUMBERS.get(tag) != number:
        raise OtherVersion(f"this release knows no {tag!r} of version {number}")
