"""The largest frame that one node may send another. Both ends work it out from the directory."""

import math

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import most_edges_between, most_edges_of
from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import HELLO_RECORDS_BYTES, widest_row_bytes

SMALL_FIELDS_BYTES = 1 << 16

_ROWS_AN_AGENT = 2  # in a recovery: its mass, and its masked input
_ROWS_AN_EDGE = 2  # its open running sum, and either its secret one or a copy of a masked input
_RECORD_BYTES_A_GENERATOR = 14
_DIRECTORY_GROWTH = 2  # a host may pass on a newer directory than the coordinator's
_NEW_DIRECTORY_BYTES = 64 << 20  # a pilot's directory must be able to give way to a town's
_LARGEST_BYTES = 2**31 - 1


def largest_frame_bytes(fleet: Fleet, directory_bytes: int, sender: Peer, receiver: Peer) -> int:
    row_bytes = widest_row_bytes(fleet.limits)
    if fleet.host_cell is not None and sender.role == "host":
        fleet = fleet.cell(fleet.cell_of(sender.number))
    if fleet.part:
        if any(end.role == "host" and end.number not in fleet.own_host for end in (sender, receiver)):
            return SMALL_FIELDS_BYTES
        sender, receiver = (_in_cell(fleet, end) for end in (sender, receiver))
    if sender.role != "host":
        largest = _NEW_DIRECTORY_BYTES + 16 * fleet.agents  # also a batch of records, or everybody's seals
    elif receiver.role == "host":
        largest = row_bytes * most_edges_between(fleet, sender.number, receiver.number)
    else:
        agents = int(fleet.ever_on_host[sender.number])
        rows = _ROWS_AN_AGENT * agents + _ROWS_AN_EDGE * most_edges_of(fleet, sender.number)
        reply = 3 * row_bytes * rows // 2  # each has a receipt, of half its size
        hello = HELLO_RECORDS_BYTES + _record_bytes(fleet) + 4 * agents
        passes_directories_on = len(fleet.cells) == 1 and not fleet.part
        largest = max(reply, hello, _DIRECTORY_GROWTH * directory_bytes * passes_directories_on)
    return min(SMALL_FIELDS_BYTES + largest, _LARGEST_BYTES)


def rows_bytes(fleet: Fleet, sender: Peer) -> float:
    """The most that a host sends in a round of gossip, if each of its agents uses one edge."""
    if fleet.links is not None:
        return math.inf  # an agent may have many edges in one layer
    host = fleet.own_host.get(sender.number)
    return 0 if host is None else widest_row_bytes(fleet.limits) * int(fleet.ever_on_host[host])


def _in_cell(cell: Fleet, peer: Peer) -> Peer:
    return Peer("host", cell.own_host[peer.number]) if peer.role == "host" else peer


def _record_bytes(fleet: Fleet) -> int:
    """Its three lists take half a byte for each agent at worst, when each is a toss of a coin."""
    lists = 3 * (int(fleet.part.agents[-1:].sum()) if fleet.part else fleet.agents) // 4
    return lists + _RECORD_BYTES_A_GENERATOR * (fleet.agent_count - fleet.home_count)
