"""The hosts' word that their agents have acted, and the auditor's check of it: see `protocol.receipts`."""

import msgspec

from hushgrid.protocol.messages.fields import BaseMessage, ByAgent, Count, Hash


class Receipts(msgspec.Struct, frozen=True, array_like=True):
    agents: ByAgent = b""
    """int32, by their numbers in the whole fleet."""
    codes: ByAgent = b""
    """Eight bytes for each."""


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
