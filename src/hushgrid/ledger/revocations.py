"""Every coordinator and every replica shows its etcd's members a charter that revokes a key to it.

They then refuse that key, so its holder loses the lead and can write nothing. This has a thread of its own,
so that an etcd that is away holds up nothing else.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator

from hushgrid.fleet.directory import Directory
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.ledger_access import DIRECTORIES, revoked_serials
from hushgrid.fleet.names import Peer, Role
from hushgrid.ledger.etcd_store import connect, only_value
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.ledger import Unavailable

_LOOK_EVERY_S = 0.25
_CHECK_EVERY_S = 10.0  # that it is still posted


@contextlib.contextmanager
def posting_revocations(store: LedgerConfig, me: Peer, directory: Callable[[], Directory]) -> Iterator[None]:
    stopped = threading.Event()
    if store.kind == "etcd":
        work = Gateway(connect(store), store.endpoints, me.number), me, directory, stopped
        threading.Thread(target=_keep_posted, args=work, name="revocations", daemon=True).start()
    try:
        yield
    finally:
        stopped.set()


def post_revocations(ledger: LedgerConfig, directory: Directory) -> None:
    """Does so once, for a tool that fills a ledger while no coordinator runs. Raises `Unavailable`."""
    if ledger.kind == "etcd":
        with connect(ledger) as client:
            _post(Gateway(client, ledger.endpoints), "restore", "coordinator", directory)


def _keep_posted(
    gateway: Gateway, me: Peer, directory: Callable[[], Directory], stopped: threading.Event
) -> None:
    posted, check_at = b"", math.inf
    while not stopped.wait(_LOOK_EVERY_S):
        if (held := directory()).signed_charter != posted or time.monotonic() >= check_at:
            with contextlib.suppress(Unavailable):
                _post(gateway, str(me.number), me.role, held)
                posted, check_at = held.signed_charter, time.monotonic() + _CHECK_EVERY_S


def _post(gateway: Gateway, name: str, role: Role, directory: Directory) -> None:
    if directory.signed_charter and revoked_serials(directory.charter, role):
        key, signed = encoded(DIRECTORIES + name), Bundle(parts=(directory.signed_charter,)).encode()
        if only_value(gateway.call("kv/range", {"key": key})) != signed:
            gateway.call("kv/put", {"key": key, "value": encoded(signed)})
