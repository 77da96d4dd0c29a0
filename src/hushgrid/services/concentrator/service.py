"""A concentrator as a real process."""

from collections.abc import Callable
from contextlib import ExitStack, closing

from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.concentrator.concentrator import ConcentratorNode
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.services.saved_copies import SAVE_EVERY_S, SavedCopies
from hushgrid.transport.worker_links import ConcentratorRuntime


def serve(config: ConcentratorConfig, build: Callable[[World, Membership], Node] = ConcentratorNode) -> None:
    """Run until SIGTERM or SIGINT."""
    with ConcentratorRuntime(config) as runtime, ExitStack() as stack:
        make_proof_tables(runtime.membership.fleet.limits)
        runtime.send_beacon_while(lambda: True)
        node = build(runtime, runtime.membership)
        if isinstance(node, ConcentratorNode):
            copies = stack.enter_context(closing(SavedCopies(node.concentrator.copies, config.data_dir)))
            runtime.every(SAVE_EVERY_S, copies.save)
            # With no leader and a broker missing, its site may be cut off. Its beacon would keep homes there.
            runtime.send_beacon_while(lambda: node.concentrator.has_orders or not runtime.misses_a_broker())
        runtime.run(node)
