"""Which hosts can take part in their cell's pass, and how many run each release."""

from collections import Counter
from collections.abc import Collection, Mapping

import msgspec

from hushgrid.fleet.fleet import PROTOCOL, Fleet
from hushgrid.protocol.messages import Hello, Releases
from hushgrid.system.release import RELEASE

SPOKEN: tuple[int, ...] = (PROTOCOL,)
"""The protocols of the passes that this release can run."""
_MOST_COUNTED = 8  # a host may name any release, and each becomes a label of a metric


class Software(msgspec.Struct, frozen=True, array_like=True):
    """What a server tells the authority that it runs. It only gains fields."""

    release: str
    protocols: tuple[int, ...]
    has_run_s: float = 0.0
    callers: dict[str, int] = {}
    """For each server that has dialled it, by name: the newest protocol that both spoke at the last call."""


def own_software(has_run_s: float = 0.0, callers: Mapping[str, int] = {}) -> Software:
    return Software(RELEASE, SPOKEN, has_run_s, dict(callers))


def can_join(hello: Hello, cell: Fleet, interval: int) -> bool:
    """Whether that host and this server both speak the protocol of the cell's pass."""
    protocol = cell.protocols.at(interval)
    return protocol in hello.protocols and protocol in SPOKEN


def protocol_problem(cell: Fleet, interval: int) -> str | None:
    """Returns why a host of this release sits that interval out, in words for its owner."""
    if (protocol := cell.protocols.at(interval)) in SPOKEN:
        return None
    if protocol > max(SPOKEN):
        age, advice = "old", "Upgrade hushgrid"
    else:
        age, advice = "new", "Go back to the release before, or ask the board to switch the cell"
    return (
        f"its software, release {RELEASE}, is too {age} for its cell, which bids by protocol {protocol}. "
        f"{advice}. Until then it gets the prices, but its devices get no setpoints"
    )


def why_it_cannot_serve(fleet: Fleet) -> str | None:
    """Returns what a server of this release says, as it refuses a market that has kept an older protocol."""
    oldest = min(fleet.cell(cell).protocols.current for cell in fleet.cells)
    if oldest >= min(SPOKEN):
        return None
    return (
        f"it has cells that speak protocol {oldest}, which release {RELEASE} does not. Go back to the last "
        f"release, and have the board run `hushgrid enroll DIR protocol {min(SPOKEN)} --cells all`. Upgrade "
        "once `hushgrid status` shows that they have switched. If they have, copy a newer directory here"
    )


def count_releases(hellos: Collection[Hello], cell: Fleet, interval: int) -> Releases:
    speakers: Counter[int] = Counter()
    for protocols, hosts in Counter(hello.protocols for hello in hellos).items():
        speakers.update(dict.fromkeys(protocols, hosts))
    protocol = cell.protocols.at(interval)
    return Releases(
        hosts=commonest(Counter(hello.release for hello in hellos)),
        speakers=dict(speakers.most_common(_MOST_COUNTED)),
        protocol=protocol,
        sitting_out=len(hellos) - (speakers[protocol] if protocol in SPOKEN else 0),
        served=SPOKEN,
    )


def commonest(hosts: Mapping[str, int]) -> dict[str, int]:
    """Returns the counts of the commonest releases, and of all the rest together as "other"."""
    named = Counter(dict(Counter(hosts).most_common(_MOST_COUNTED)))
    return dict(named + Counter(other=sum(hosts.values()) - named.total()))
