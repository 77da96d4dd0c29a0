"""A message as the bytes of one frame."""

import re

import msgspec

from hushgrid.protocol.messages.commit import (
    AskTime,
    AuditReply,
    AuditRequest,
    EndTerm,
    Time,
)
from hushgrid.protocol.messages.fields import (
    Malformed,
    OtherVersion,
)
from hushgrid.protocol.messages.orders import (
    CellStates,
    Orders,
)
from hushgrid.protocol.messages.outer import (
    Acted,
    AskHead,
    Commit,
    Hello,
    NewDirectory,
    Ping,
    Summon,
)
from hushgrid.protocol.messages.passes import (
    CellRatios,
    Hurry,
    Ratio,
    Refusal,
    Reply,
    Request,
    Shares,
)

VERSION = 10
"""Every frame starts with it. Nodes of different versions do not talk to each other."""
Message = (
    Request | Reply | Hurry | Refusal | Shares | Ratio | CellRatios | Orders | CellStates
    | Summon | Hello | NewDirectory | Commit | Acted | Ping
    | AskTime | Time | EndTerm | AuditRequest | AuditReply
)  # fmt: skip
SentByHosts = Reply | Refusal | Shares | Ratio | Hello | Acted | Ping | NewDirectory | AskHead
"""None of these takes much more memory than its bytes. Some of the operator's do."""

_PREFIX = msgspec.msgpack.encode((VERSION, None))[:-1]
_ANY_VERSION = re.compile(rb"\x92[\x00-\x7f]|[\x91-\x9f][\xa4-\xac][A-Z]")  # version 1 began with a name
_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[tuple[int, Message]] = msgspec.msgpack.Decoder(tuple[int, Message])
_hosts_decoder: msgspec.msgpack.Decoder[tuple[int, Message]] = msgspec.msgpack.Decoder(
    tuple[int, SentByHosts]
)


def encode(message: Message) -> bytes:
    return _encoder.encode((VERSION, message))


def decode(frame: bytes | bytearray | memoryview, *, from_a_host: bool = False) -> Message:
    """Arrays in the result point into `frame`, so it must not be reused.

    `from_a_host`, a kind that no host sends is refused by its name, before any of it is built.
    """
    if frame[: len(_PREFIX)] != _PREFIX:
        raise (OtherVersion if _ANY_VERSION.match(frame) else Malformed)(f"it is not of version {VERSION}")
    try:
        return (_hosts_decoder if from_a_host else _decoder).decode(frame)[1]
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(str(error)) from error
