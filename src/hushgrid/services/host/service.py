"""A host as a real process."""

from collections.abc import Callable

from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.pending_join import until_confirmed
from hushgrid.services.host.renewal import keep_renewed
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.transport.runtime import Runtime


def serve(
    config: HostConfig,
    build: Callable[[World, Membership], Node],
    stopping: Callable[[], None] = lambda: None,
) -> None:
    """Run the node until SIGTERM or SIGINT. `build` and `stopping` run with `data_dir` made and locked."""
    with Runtime(config) as runtime:
        make_proof_tables(runtime.membership.fleet.limits)
        if config.renews:
            runtime.beside(keep_renewed(config, runtime.membership))
            runtime.beside(until_confirmed(config, runtime.membership))
        node = build(runtime, runtime.membership)
        try:
            runtime.run(node)
        finally:
            stopping()
