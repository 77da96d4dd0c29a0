"""The keys of the hosts whose signatures a node checks, so that it reads each certificate only once.

It remembers only that the authority issued a certificate. Revocation and expiry are for its caller to check.
"""

from hushgrid.fleet.identity import Identity
from hushgrid.fleet.names import Credential, Peer


class HostKeys:
    def __init__(self) -> None:
        self._genuine: dict[int, tuple[bytes, Credential, bytes]] = {}
        """By host: the last genuine certificate that it showed, with its credential and its key."""

    def vouched_for(
        self, identity: Identity, certificate: bytes, host: int
    ) -> tuple[Credential, bytes] | None:
        """Returns the credential and the raw key, if the authority issued this certificate to that host."""
        if host not in self._genuine or self._genuine[host][0] != certificate:
            if (vouched := identity.vouched_for(certificate, Peer("host", host))) is None:
                return None
            self._genuine[host] = certificate, vouched[0], vouched[1].public_bytes_raw()
        return self._genuine[host][1:]
