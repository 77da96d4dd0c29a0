"""Before it signs, a command asks the nodes whether its books are the newest. Then it tells the auditor."""

import sys

from hushgrid.authority.deployment import Deployment
from hushgrid.fleet.names import peer_names
from hushgrid.transport.config import DIRECTORY_FILE


def check_against_nodes(deployment: Deployment) -> None:
    if not deployment.check_against_nodes():
        version = deployment.register.version
        print(
            f"Warning: no node answered, so nothing confirms that version {version} is the newest. "
            "If this folder came from a backup, hand nothing out, and first run `recover`.",
            file=sys.stderr,
        )


def tell_auditor(deployment: Deployment) -> None:
    """Or the operator could keep it on an old directory, whose homes are few, or have since been retired."""
    standing = {*deployment.nodes("auditor")} - deployment.register.revoked_servers()
    if behind := sorted(standing - deployment.tell_auditor().keys()):
        print(
            f"Warning: the directory did not reach {peer_names(behind)}. Copy "
            f"{deployment.folder / DIRECTORY_FILE} there yourself, and don't leave that to the operator.",
            file=sys.stderr,
        )
