"""Sending one round a piece at a time.

Memory, not arithmetic, limits a busy machine. A piece stays in cache from its mask to its socket, and between
two pieces the host hears its neighbours.
"""

from hushgrid.fleet.wiring import Side

_PIECE_BYTES = 500_000


def batches_of(out: Side, columns: int) -> list[list[tuple[int, slice]]]:
    """A round's pieces, as a host and some out-edges to it, grouped into what is sent in one step."""
    size = max(1, _PIECE_BYTES // (8 * columns))
    batches: list[list[tuple[int, slice]]] = [[]]
    for host, edges in out.pieces(size):
        batches[-1].append((host, edges))
        if 2 * (edges.stop - edges.start) > size:
            batches.append([])
    return batches
