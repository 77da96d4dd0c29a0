"""The file `authority/unfinished`: what a change must write, besides the register.

It is written before the register, and removed once all else is written. So if a command is cut short, the
next can finish it. New private keys are in it meanwhile, since they exist nowhere else.
"""

import hashlib
import secrets
from pathlib import Path
from typing import NamedTuple

import msgspec

from hushgrid.authority.older_formats import OLD_REGISTER_FILE
from hushgrid.authority.storage import Store
from hushgrid.fleet.names import Peer
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

UNFINISHED_FILE = "unfinished"


class Certified(NamedTuple):
    peer: Peer
    certificate: bytes
    """In DER."""
    key: bytes | None
    """None if the node keeps its own."""


class Writes(msgspec.Struct):
    """Of one change."""

    touched: set[Peer] = set()
    certified: list[Certified] = []
    placed_pairs: list[int] = []
    placed_pair: int | None = None
    """An earlier release gave this instead."""
    first_tokens: bool = False
    action: str = ""
    report: str = ""
    """What its command had to say."""


class _Saved(msgspec.Struct):
    changes: list[Writes]
    mark: bytes = b""
    """The register has it too, once the last of them is saved."""
    register_before: bytes = b""
    """An earlier release gave instead the hash that its register had until then."""


def write_unfinished(authority: Path, changes: list[Writes], store: Store) -> None:
    store.note("last_command", mark := secrets.token_bytes())
    body = msgspec.msgpack.encode(_Saved(changes, mark))
    replace_file(authority / UNFINISHED_FILE, hashlib.sha256(body).digest() + body, private=True)


def read_unfinished(authority: Path, store: Store) -> tuple[list[Writes], Writes | None]:
    """The changes that were made, oldest first, and the last one if it never reached the register."""
    path = authority / UNFINISHED_FILE
    if not path.exists() or not (data := path.read_bytes()):
        return [], None
    size = hashlib.sha256().digest_size
    if hashlib.sha256(data[size:]).digest() != data[:size]:
        raise BadInput(
            f"{path} is damaged. Empty it, and renew with --new-key each node that the last command concerned"
        )
    saved = msgspec.msgpack.decode(data[size:], type=_Saved)
    if saved.mark:
        was_made = saved.mark == store.fact("last_command")
    else:
        was_made = (
            saved.register_before != hashlib.sha256((authority / OLD_REGISTER_FILE).read_bytes()).digest()
        )
    return (saved.changes, None) if was_made else (saved.changes[:-1], saved.changes[-1])
