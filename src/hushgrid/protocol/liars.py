"""How a server names a host whose lie has been proved."""

import logging
from collections.abc import Mapping

from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol.messages import HostHealth

log = logging.getLogger(__name__)

_LIES = {
    "false_power": "could not prove that it bid within its rating",
    "spoiled_the_total": "gave a false row, sum or key",
}


def name_a_liar(host: int, complaint: str) -> None:
    """Logs the complaint, if it is a lie."""
    if complaint in _LIES:
        log.error("host %d %s", host, _LIES[complaint])


def with_liars(hosts: list[HostHealth], liars: Mapping[int, str], fleet: Fleet) -> list[HostHealth]:
    """Returns the hosts that the cells list, with the complaints that those cells no longer know of."""
    listed = {each.host: each for each in hosts}
    for host, why in liars.items():
        if agents := fleet.size_of(host):
            listed[host] = replace(listed.get(host, HostHealth(host, agents, "up")), complaint=why)
    return [*listed.values()]
