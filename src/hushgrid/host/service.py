"""A host as a real process."""

from collections.abc import Callable

from hushgrid.host.config import HostConfig
from hushgrid.wire.runtime import Runtime
from hushgrid.wire.world import Membership, Node, World


def serve(config: HostConfig, build: Callable[[World, Membership], Node]) -> None:
    """Run the node until SIGTERM or SIGINT. `build` runs with `data_dir` made and locked."""
    with Runtime(config) as runtime:
        runtime.run(build(runtime, runtime.membership))
