"""Rotates a running coordinator's key, as `hushgrid enroll renew` and `revoke --superseded` do."""

from dataclasses import replace

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.certificates import Issued
from hushgrid.authority.older_formats import directory_of
from hushgrid.authority.register import Register
from hushgrid.authority.storage import Store
from hushgrid.fleet.authority import CERTIFICATE_DAYS, PublicKeys
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.key_files import write_keys
from hushgrid.fleet.names import Peer, parse_peer, peer_name
from hushgrid_testbed.cluster.provision import Provisioned


class Rotation:
    def __init__(self, provisioned: Provisioned) -> None:
        self._provisioned = provisioned
        directory = provisioned.directory
        issued = [self._first_issued(Peer("coordinator", n)) for n in range(len(directory.coordinators))]
        self._register = Register(provisioned.authority, Store.new())
        self._register.go_on_from(
            directory_of(directory, provisioned.authority.key, ()), directory.fleet.version
        )
        self._register.issued.add(issued)

    def renew(self, name: str) -> None:
        key = Ed25519PrivateKey.generate()
        (certificate,) = self._register.issue_all({parse_peer(name): PublicKeys.of(key)}, CERTIFICATE_DAYS)
        folder, authority = self._provisioned.folder / name, self._register.authority
        write_keys(folder, authority, certificate, key)
        if self._provisioned.directory.brokers:  # they refuse the old token once its certificate is revoked
            expires_at = certificate.not_valid_after_utc.timestamp()
            BrokerAccess(authority).write_token(
                folder, parse_peer(name), certificate.serial_number, expires_at
            )
        self._publish()

    def revoke_superseded(self, name: str, last_interval: int) -> None:
        self._register.revoke(self._register.certificates(parse_peer(name))[:-1], last_interval)
        self._publish()

    def _first_issued(self, peer: Peer) -> Issued:
        name = peer_name(peer)
        identity = Identity(self._provisioned.folder / name, peer)
        key = identity.key.public_key().public_bytes_raw()
        return Issued(name, identity.credential.serial, key, identity.credential.expires_at)

    def _publish(self) -> None:
        before, servers = self._provisioned.directory, self._register.servers
        changed = replace(
            before,
            fleet=replace(before.fleet, version=before.fleet.version + 1),
            record_keys=servers.charter.record_keys,
            superseded_keys=tuple(sorted(servers.charter.revoked_keys)),
            revoked=frozenset(servers.charter.revoked),
            revoked_before=dict(servers.charter.revoked_before),
            keys_expire_at=servers.index.keys_expire_at,
        )
        self._provisioned.publish(changed)
