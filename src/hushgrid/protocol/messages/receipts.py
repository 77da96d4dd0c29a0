"""The hosts' word that their agents have acted, and the auditor's check of it: see `protocol.receipts`."""

from typing import Annotated

import msgspec

from hushgrid.protocol.messages.fields import BaseMessage, ByAgent, Count, Hash


class Receipts(msgspec.Struct, frozen=True, array_like=True):
    agents: ByAgent = b""
    """int32, by their numbers in the whole fleet."""
    codes: ByAgent = b""
    """Eight bytes for each."""
    bundled: ByAgent = b""
    """int32 runs of further agents."""
    xor: Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)] = 0
    """Of their codes."""


class CheckReceipts(BaseMessage, frozen=True, tag="CheckReceipts"):
    """From the leader to a replica. It opens nothing, so it is not logged."""

    nonce: int
    cell: Count
    record_hash: Hash
    receipts: Receipts


class ReceiptsChecked(BaseMessage, frozen=True, tag="ReceiptsChecked"):
    nonce: int
    cell: Count
    false: ByAgent
    """int32: the agents whose receipts are false."""
    bundle_holds: bool = False
