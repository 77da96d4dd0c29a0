"""A concentrator as a real process."""

from collections.abc import Callable

from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.concentrator.concentrator import ConcentratorNode
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.transport.worker_links import ConcentratorRuntime


def serve(config: ConcentratorConfig, build: Callable[[World, Membership], Node] = ConcentratorNode) -> None:
    """Run until SIGTERM or SIGINT."""
    with ConcentratorRuntime(config) as runtime:
        make_proof_tables(runtime.membership.fleet.limits)
        runtime.send_beacon_while(lambda: True)
        runtime.run(build(runtime, runtime.membership))
