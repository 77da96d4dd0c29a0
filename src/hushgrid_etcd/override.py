"""An operator's word that two members may go on without the third, since neither disk is a copy.

It is a file in the member's `data_dir`, and names one wait. So it holds once, and a copy of it does nothing.
"""

import time
from contextlib import suppress

import httpx
import msgspec

from hushgrid.ledger.gateway import client_context, http_client
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid_etcd.config import MemberConfig
from hushgrid_etcd.replica import Replica
from hushgrid_etcd.rules import why_not_resume
from hushgrid_etcd.status import ask

_FILE = "override"
_LOOK_EVERY_S = 0.2
_WITHIN_S = 60.0
"""A member that has lost its quorum takes some seconds to stop its etcd."""


class _Override(msgspec.Struct, frozen=True):
    wait: str
    without: int


def read(config: MemberConfig, wait: str) -> int | None:
    """Returns the member to do without, if an operator has named one in this wait."""
    with suppress(FileNotFoundError, msgspec.DecodeError):
        given = msgspec.json.decode((config.data_dir / _FILE).read_bytes(), type=_Override)
        return given.without if given.wait == wait else None
    return None


def give(config: MemberConfig, without: int, within_s: float = _WITHIN_S) -> None:
    """Runs beside the member, and returns once that has a quorum. Raises `Unavailable` if it gets none."""
    others = [number for number in range(len(config.members)) if number != config.number]
    if without not in others:
        raise BadInput(f"this is member {config.number}, so it can do without {others[0]} or {others[1]}")
    others.remove(without)
    give_up_at = time.monotonic() + within_s
    with http_client(client_context(config.ca_file, config.cert_file, config.key_file)) as client:
        try:
            while problem := _step(config, without, others[0], client):
                if time.monotonic() > give_up_at:
                    raise Unavailable(f"the two members can't go on: {problem}")
                time.sleep(_LOOK_EVERY_S)
        except OSError as error:
            raise BadInput(f"{config.data_dir}: {error.strerror}. Run this beside the member") from error
        finally:
            with suppress(OSError):
                (config.data_dir / _FILE).unlink()


def _step(config: MemberConfig, without: int, partner: int, client: httpx.Client) -> str | None:
    """Returns why this member has no quorum yet, or None once it has."""
    try:
        me = ask(client, config, config.number)
        if me.state in ("verifying", "serving") and Replica(client, me.client_url).has_quorum():
            return None
        if problem := why_not_resume(me, ask(client, config, partner)):
            return problem
    except ConnectionError as error:
        return f"no answer from {error}"
    given = msgspec.json.encode(_Override(me.wait, without))
    replace_file(config.data_dir / _FILE, given, like=config.data_dir.stat())  # root may be giving it
    return f"member {config.number} has not read {config.data_dir / _FILE}. Run this on its machine"
