"""Adds up the cells' counts of releases, and says where hosts sit out for theirs. It never names a host."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from hushgrid.console.health_views import Releases
from hushgrid.console.problems.problem import MOST_NAMED, Problem, problem
from hushgrid.protocol.coordinator.health import CellHealth
from hushgrid.protocol.releases import commonest

_READY_SHARE = 0.99


def releases_in(cells: list[CellHealth]) -> Releases | None:
    """Returns None if no host of these cells has been heard."""
    hosts: Counter[str] = Counter()
    speakers: Counter[int] = Counter()
    speaking: dict[int, list[int]] = defaultdict(list)
    for cell in cells:
        if cell.releases.hosts and cell.releases.protocol is not None:
            speaking[cell.releases.protocol].append(cell.cell)
        hosts.update(cell.releases.hosts)
        speakers.update(cell.releases.speakers)
    sitting_out = sum(cell.releases.sitting_out for cell in cells)
    most_spoken = dict(speakers.most_common(MOST_NAMED))
    if not hosts:
        return None
    ready = {protocol: [cell.cell for cell in cells if _is_ready(cell, protocol)] for protocol in most_spoken}
    return Releases(
        hosts=commonest(hosts),
        speakers=most_spoken,
        sitting_out=sitting_out,
        cells=speaking,
        ready={protocol: own for protocol, own in ready.items() if own},
    )


def _is_ready(cell: CellHealth, protocol: int) -> bool:
    said = cell.releases
    speakers = said.speakers.get(protocol, 0)
    are_enough = speakers >= max(1, _READY_SHARE * sum(said.hosts.values()))
    return are_enough and protocol in said.served and protocol > (said.protocol or 0)


def protocol_problems(cells: list[CellHealth]) -> Iterator[Problem]:
    troubled = [cell for cell in cells if cell.releases.sitting_out]
    if not troubled:
        return
    troubled.sort(key=lambda cell: -cell.releases.sitting_out)
    hosts = sum(cell.releases.sitting_out for cell in troubled)
    sentences = [f"Hosts sit out because of their cell's protocol: {hosts:,}. They still get records."]
    sentences += map(_cause, troubled[:MOST_NAMED])
    yield problem(code="other_protocol", severity="warning", message=" ".join(sentences), extent=hosts)


def _cause(cell: CellHealth) -> str:
    said = cell.releases
    start = f"Cell {cell.cell} speaks protocol {said.protocol}"
    speakers = said.speakers.get(said.protocol or 0, 0)
    if speakers and said.sitting_out == sum(said.hosts.values()):
        server = "the leader" if cell.concentrator is None else f"concentrator {cell.concentrator}"
        return f"{start}, and {server} does not: upgrade it."
    return f"{start}, unlike {said.sitting_out:,} of its hosts: give them a release that does."
