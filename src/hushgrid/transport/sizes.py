"""The largest frame that one node may send another. Both ends work it out from the directory."""

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import most_in_neighbours
from hushgrid.fleet.names import Peer
from hushgrid.market.price_grid import price_grid
from hushgrid.proof.transcript import proof_bytes
from hushgrid.protocol.cell.copies import copy_sizes
from hushgrid.protocol.messages import HELLO_RECORDS_BYTES, widest_row_bytes
from hushgrid.protocol.receipts import RECEIPT_BYTES

SMALL_FIELDS_BYTES = 1 << 16

_SIGNATURE_BYTES = 2200  # with the longest certificate
_BYTES_A_NEIGHBOUR = 400  # a key, a seed and a commitment for an edge each way, and its number in a branch
_RECEIPTS_BYTES_AN_AGENT = 2 * RECEIPT_BYTES + 4  # for the newest record, and a late one with its number
_RECORD_BYTES_A_GENERATOR = 3 * 14  # its line, its offer and its step
_DIRECTORY_GROWTH = 2  # a host may pass on a newer directory than the coordinator's
_NEW_DIRECTORY_BYTES = 64 << 20  # a pilot's directory must be able to give way to a town's
_LARGEST_BYTES = 2**31 - 1


def largest_frame_bytes(fleet: Fleet, directory_bytes: int, sender: Peer, receiver: Peer) -> int:
    """`directory_bytes` is zero if the sender passes no directory to this receiver."""
    if fleet.host_cell is not None and sender.role == "host":
        fleet = fleet.cell(fleet.cell_of(sender.number))
    if fleet.part:
        if any(end.role == "host" and end.number not in fleet.own_host for end in (sender, receiver)):
            return SMALL_FIELDS_BYTES
        sender, receiver = (_in_cell(fleet, end) for end in (sender, receiver))
    if sender.role != "host":
        largest = _NEW_DIRECTORY_BYTES + 16 * fleet.agents  # also a batch of records, or of proofs
    elif receiver.role == "host":
        largest = widest_row_bytes(fleet.limits)
    else:
        agents = int(fleet.ever_on_host[sender.number])
        hello = HELLO_RECORDS_BYTES + _record_bytes(fleet) + _RECEIPTS_BYTES_AN_AGENT * agents
        largest = max(_hand_in_bytes(fleet, sender.number), hello + copy_sizes(agents)[-1])
    if sender.role == "host" and len(fleet.cells) == 1 and not fleet.part:
        largest = max(largest, _DIRECTORY_GROWTH * directory_bytes)
    return min(SMALL_FIELDS_BYTES + largest, _LARGEST_BYTES)


def _hand_in_bytes(cell: Fleet, host: int) -> int:
    """Returns the size of all that a host can owe at once, in an examination on the whole grid.

    Its agents that have left count too, since a pass keeps its directory.
    """
    generators = int((cell.host[cell.generator] == host).sum())
    row_bytes, children = widest_row_bytes(cell.limits), most_in_neighbours(cell, host)
    members = (1 + generators) * (proof_bytes(len(price_grid(cell.limits)), 2) + row_bytes)
    branches = (1 + 2 * children) * (row_bytes + _SIGNATURE_BYTES)
    return members + branches + _BYTES_A_NEIGHBOUR * (cell.hosts if cell.links is not None else 2 * children)


def _in_cell(cell: Fleet, peer: Peer) -> Peer:
    return Peer("host", cell.own_host[peer.number]) if peer.role == "host" else peer


def _record_bytes(fleet: Fleet) -> int:
    """Its three lists take half a byte for each agent at worst, when each is a toss of a coin."""
    lists = 3 * (int(fleet.part.agents[-1:].sum()) if fleet.part else fleet.agents) // 4
    return lists + _RECORD_BYTES_A_GENERATOR * (fleet.agent_count - fleet.home_count)
