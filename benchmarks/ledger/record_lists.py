"""The size of a record's lists, and the time to write and read them, with homes dealt to cells by lot.

    python -m benchmarks.ledger.record_lists

2% of the homes are left out, 0.1% have not acted, and 1% have retired. Each time is the median of five.
"""

import statistics
import timeit
from collections.abc import Callable

import numpy as np

from hushgrid.protocol.agent_lists import AgentLists, Division
from hushgrid.protocol.record import Record, parse_record

BARE = Record(interval=0, status="fresh", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
CELL_HOMES = 2500
parse = parse_record.__wrapped__


def milliseconds(work: Callable[[], object]) -> str:
    return f"{1e3 * statistics.median(timeit.repeat(work, number=1, repeat=5)):.2f} ms"


def measure(name: str, homes: int, division: Division, absent: float = 0.02) -> None:
    draw = np.random.default_rng(1)
    enrolled = draw.random(homes) >= 0.01
    lists = enrolled, enrolled & (draw.random(homes) < absent), draw.random(homes) < 0.001

    def write() -> bytes:
        return BARE.with_lists(AgentLists.of(division, *lists)).body

    body = write()
    whole = parse(body)
    excerpt = whole.excerpt_for(1).body
    figures = (
        f"{len(body):,} B",
        milliseconds(write),
        milliseconds(lambda: parse(body)),
        f"{len(excerpt):,} B",
        milliseconds(lambda: parse(excerpt)),
    )
    print(f"| {homes:,} | {name} | {' | '.join(figures)} |", flush=True)


if __name__ == "__main__":
    print("| homes | leaves | record | write | read | excerpt | read |")
    for homes in (400_000, 4_000_000):
        lots = np.random.default_rng(2).integers(homes // CELL_HOMES, size=homes)
        measure("by number", homes, Division.by_number(homes))
        measure("by number, a quarter absent", homes, Division.by_number(homes), absent=0.25)
        measure("by cell, numbered in runs", homes, Division.of(np.sort(lots)))
        measure("by cell, numbered by lot", homes, Division.of(lots))
