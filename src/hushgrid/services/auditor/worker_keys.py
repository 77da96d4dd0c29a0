"""A remote worker's own key, by which its replica tells it from anyone else who has the replica's `node.key`.

The worker signs each link to the replica with that key. The board names each machine's key in a file beside
the replica's own. For a machine that it has not named, the replica notes the first key that it meets at an
address, as SSH does. It gives the secret to no other.
"""

from contextlib import suppress
from pathlib import Path

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.key_files import own_key
from hushgrid.protocol.auditor.workers import Introduction
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.files import replace_file
from hushgrid.system.process import locked
from hushgrid.transport.config import NodeConfig

KEY_FOLDER = "worker"
KNOWN_FILE = "known-workers"
NAMED_FILE = "worker-keys"
"""Each line has a machine's name, as in `workers`, and its public key."""
_CONTEXT = b"hushgrid worker 1\0"
_LOCK_WAIT_S = 60.0  # a machine's workers all start at once


def workers_key(data_dir: Path) -> Ed25519PrivateKey:
    try:
        with locked(data_dir / KEY_FOLDER, _LOCK_WAIT_S):
            return own_key(data_dir / KEY_FOLDER)
    except OSError as error:
        raise BadInput(f"{data_dir}: a worker must keep a key of its own there: {error}") from error


def line_naming(machine: str, key: Ed25519PrivateKey) -> str:
    return f"{machine} {key.public_key().public_bytes_raw().hex()}"


def introduction(key: Ed25519PrivateKey, binding: bytes) -> Introduction:
    """Returns one that holds only on the link with that channel binding, so nobody can pass it on."""
    return Introduction(key.public_key().public_bytes_raw(), key.sign(_CONTEXT + binding))


def check_introduction(said: Introduction, binding: bytes, address: str, config: NodeConfig) -> None:
    """Raises `Rejected` unless it is by the key that is named or known at this address, or is the first."""
    path, machine = config.data_dir / KNOWN_FILE, address.rpartition(":")[0]
    try:
        Ed25519PublicKey.from_public_bytes(said.key).verify(said.signature, _CONTEXT + binding)
        if named := [line for line in _lines_of(config.keys / NAMED_FILE) if machine in line]:
            if [machine, said.key.hex()] not in named:
                raise Rejected(f"its key is not the one that {config.keys / NAMED_FILE} names")
            return
        if (own := [address, said.key.hex()]) in (lines := _lines_of(path)):
            return
        if any(address in line for line in lines):
            raise Rejected(f"its key has changed; if you replaced its disk, delete its line in {path}")
        replace_file(path, "".join(f"{' '.join(line)}\n" for line in (*lines, own)).encode())
    except (InvalidSignature, ValueError, OSError) as error:
        raise Rejected(f"can't check its key: {error!r}") from error


def _lines_of(path: Path) -> list[list[str]]:
    with suppress(FileNotFoundError):
        return [line.split() for line in path.read_text(errors="replace").splitlines()]
    return []
