"""Every coordinator, leading or not, shows the ledger's members a charter that revokes a coordinator's key.

They then refuse that key, so its holder loses the lead and can write nothing. This has a thread of its own,
so that a ledger that is away holds up nothing else.
"""

import contextlib
import math
import threading
import time
from collections.abc import Iterator

from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.ledger_access import DIRECTORIES
from hushgrid.ledger.etcd_store import connect, only_value
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.ledger import Unavailable
from hushgrid.transport.membership import FileMembership

_LOOK_EVERY_S = 0.25
_CHECK_EVERY_S = 10.0  # that it is still posted


@contextlib.contextmanager
def posting_revocations(ledger: LedgerConfig, coordinator: int, membership: FileMembership) -> Iterator[None]:
    stopped = threading.Event()
    if ledger.kind == "etcd":
        gateway = Gateway(connect(ledger), ledger.endpoints, coordinator)
        work = gateway, encoded(f"{DIRECTORIES}{coordinator}"), membership, stopped
        threading.Thread(target=_keep_posted, args=work, name="revocations", daemon=True).start()
    try:
        yield
    finally:
        stopped.set()


def _keep_posted(gateway: Gateway, key: str, membership: FileMembership, stopped: threading.Event) -> None:
    posted, check_at = b"", math.inf
    while not stopped.wait(_LOOK_EVERY_S):
        charter = membership.directory.signed_charter
        signed = Bundle(parts=(charter,)).encode()
        if charter and membership.revoked_keys and (signed != posted or time.monotonic() >= check_at):
            with contextlib.suppress(Unavailable):
                if only_value(gateway.call("kv/range", {"key": key})) != signed:
                    gateway.call("kv/put", {"key": key, "value": encoded(signed)})
                posted, check_at = signed, time.monotonic() + _CHECK_EVERY_S
