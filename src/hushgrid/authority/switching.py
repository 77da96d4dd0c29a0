"""The board switches cells from one protocol of the pass to another, and back."""

import dataclasses
from collections.abc import Collection

from hushgrid.authority.deployment import Deployment
from hushgrid.fleet.fleet import Protocols
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.protocol.releases import Software, own_software
from hushgrid.system.errors import BadInput

_NOTICE = 2
"""In gates. The next may close before the roll has reached every home."""


def protocols_of(deployment: Deployment) -> list[int]:
    """Returns by cell the protocol that it speaks, or is about to."""
    cells = deployment.register.hosts.cells
    return [cells[cell].protocols.current for cell in range(len(cells))]


def switch(deployment: Deployment, cells: Collection[int], protocol: int) -> int:
    """Returns the first interval in which they speak it. A cell that already does is left as it is."""
    _require_speaker("this machine", own_software(), protocol)
    running = deployment.enquiry(deployment.listening).software()
    for server, software in running.items():
        _require_speaker(peer_name(server), software, protocol)
    members = deployment.register.hosts.cells
    is_newer = any(members[cell].protocols.current < protocol for cell in cells)
    if is_newer and any(server.role == "auditor" for server in running):
        _require_upgraded_callers(deployment, running, protocol)
    if doubt := deployment.clock_problem(if_unconfirmed=None):
        raise BadInput(f"nothing was signed. Set this machine's clock: {doubt}")
    first = deployment.last_closed_interval() + _NOTICE
    for cell in cells:
        if (spoken := members[cell].protocols).current != protocol:
            switched = Protocols(protocol, first, spoken.at(first - 1))
            members[cell] = dataclasses.replace(members[cell], protocols=switched)
    return first


def finish_switches(deployment: Deployment) -> None:
    """Has each cell speak its newest protocol from interval 0, since a new chain counts from there again."""
    members = deployment.register.hosts.cells
    for cell, protocol in enumerate(protocols_of(deployment)):
        members[cell] = dataclasses.replace(members[cell], protocols=Protocols(protocol, 0, protocol))


def _require_upgraded_callers(deployment: Deployment, running: dict[Peer, Software], protocol: int) -> None:
    """Checks the servers that the authority can't call, by what the auditor has heard from them."""
    standing = {*deployment.nodes("coordinator"), *deployment.nodes("concentrator")}
    for name in map(peer_name, sorted(standing - deployment.register.revoked_servers() - running.keys())):
        heard = [each.callers[name] for each in running.values() if name in each.callers]
        if not heard:
            raise BadInput(
                f"nothing was signed, because {name} has not called the auditor since that started, and may "
                f"not speak protocol {protocol}. Start it on the new release, or revoke it if it is gone"
            )
        if min(heard) < protocol:
            raise BadInput(
                f"nothing was signed, because {name} did not speak protocol {protocol} when "
                "it last called the auditor. Start it on the new release: see docs/upgrades.md"
            )


def _require_speaker(who: str, software: Software, protocol: int) -> None:
    if protocol not in software.protocols:
        raise BadInput(
            f"nothing was signed, because {who} runs release {software.release}, which speaks protocol "
            f"{' and '.join(map(str, software.protocols))}, and not {protocol}. See docs/upgrades.md"
        )
