"""Adds up the cells' counts of releases, and says where hosts sit out for theirs. It never names a host."""

from collections import Counter
from collections.abc import Iterator

from hushgrid.console.health_views import Releases
from hushgrid.console.problems.problem import MOST_NAMED, Problem, problem
from hushgrid.protocol.coordinator.health import CellHealth
from hushgrid.protocol.releases import commonest


def releases_in(cells: list[CellHealth]) -> Releases | None:
    """Returns None if no host of these cells has been heard."""
    hosts: Counter[str] = Counter()
    speakers: Counter[int] = Counter()
    for cell in cells:
        hosts.update(cell.releases.hosts)
        speakers.update(cell.releases.speakers)
    sitting_out = sum(cell.releases.sitting_out for cell in cells)
    most_spoken = dict(speakers.most_common(MOST_NAMED))
    return Releases(hosts=commonest(hosts), speakers=most_spoken, sitting_out=sitting_out) if hosts else None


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
