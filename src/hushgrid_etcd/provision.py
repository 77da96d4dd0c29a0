"""Writes what three members, and their clients, need: configs and certificates.

The ledger has an authority of its own, because etcd admits every certificate that its authority has signed,
and no host may be admitted. That authority's key is never written down: to renew, provision again.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import Authority, certificate_pem, key_pem
from hushgrid.fleet.ledger_access import SHARED_CLIENT
from hushgrid.ledger.location import LedgerConfig, LedgerFile
from hushgrid.system.config import load_table, write_table
from hushgrid.system.files import replace_file, write_key
from hushgrid_etcd.config import MEMBER_NAME, Address, MemberConfig
from hushgrid_etcd.process import member_name

_CA, _CERT, _KEY = Path("ledger-authority.crt"), Path("ledger.crt"), Path("ledger.key")


@dataclass(frozen=True)
class Provisioned:
    member_files: list[Path]
    """Each lies in a folder that holds all that its machine needs."""
    client_file: Path
    ledger: LedgerConfig


def provision(folder: Path, members: Sequence[Address], data_dirs: Sequence[Path], tls: bool) -> Provisioned:
    authority, files = Authority.create(), []
    ca, cert, key = (_CA, _CERT, _KEY) if tls else (None, None, None)
    configs = [MemberConfig(at, tuple(members), data, ca, cert, key) for at, data in enumerate(data_dirs)]
    for config in configs:
        home = folder.absolute() / member_name(config.number)
        home.mkdir(parents=True, exist_ok=True)
        if tls:
            _write_keys(home, authority, MEMBER_NAME, config.address.host)
        write_table(home / "member.toml", config)
        files.append(home / "member.toml")
    client = folder.absolute() / "client" / "ledger.toml"
    client.parent.mkdir(exist_ok=True)
    if tls:
        _write_keys(client.parent, authority, SHARED_CLIENT, None)
    endpoints = tuple(configs[0].client_urls)
    ledger = LedgerConfig("etcd", endpoints=endpoints, ca_file=ca, cert_file=cert, key_file=key)
    write_table(client, LedgerFile(ledger))
    return Provisioned(files, client, load_table(client, LedgerFile).ledger)


def _write_keys(folder: Path, authority: Authority, name: str, host: str | None) -> None:
    key = Ed25519PrivateKey.generate()
    write_key(folder / _KEY, key_pem(key))
    replace_file(folder / _CERT, certificate_pem(authority.issue_to_service(name, key.public_key(), host)))
    replace_file(folder / _CA, certificate_pem(authority.certificate))
