"""Rotates a running coordinator's key, as `hushgrid enroll renew` and `revoke --superseded` do."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.certificates import Certificates, Issued
from hushgrid.authority.register import Register
from hushgrid.fleet.authority import CERTIFICATE_DAYS, PublicKeys
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.key_files import write_keys
from hushgrid.fleet.names import Peer, parse_peer, peer_name
from hushgrid_testbed.cluster.provision import Provisioned


class Rotation:
    def __init__(self, provisioned: Provisioned) -> None:
        self._provisioned = provisioned
        directory = provisioned.directory
        issued = [self._first_issued(Peer("coordinator", n)) for n in range(len(directory.coordinators))]
        self._register = Register(provisioned.authority, directory, Certificates(issued))

    def renew(self, name: str) -> None:
        key = Ed25519PrivateKey.generate()
        certificate = self._register.issue(parse_peer(name), PublicKeys.of(key), CERTIFICATE_DAYS)
        write_keys(self._provisioned.folder / name, self._register.authority, certificate, key)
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
        folder = self._provisioned.folder / "authority"
        folder.mkdir(exist_ok=True)
        self._register.save(folder)  # which gives the directory its new version
        self._provisioned.publish(self._register.directory)
