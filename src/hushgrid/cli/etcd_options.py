"""Options that say where an etcd is. The ledger has one set, and the auditor's log another."""

import argparse
from pathlib import Path
from typing import NamedTuple

from hushgrid.ledger.location import LedgerConfig
from hushgrid.system.errors import BadInput

_FILES = {
    "ca": "etcd's authority",
    "cert": "a certificate to share, which can't be revoked",
    "key": "its key",
}


class EtcdOptions(NamedTuple):
    option: str
    clients: str
    takes_a_key: bool
    """That all clients share. Nobody could revoke one of them."""

    def add_to(self, parser: argparse.ArgumentParser) -> None:
        parser.add_argument(self.option, action="append", metavar="URL", help="once for each member")
        parser.add_argument(
            f"{self.option}-prefix", metavar="TEXT", help="of its keys, in an etcd that is shared"
        )
        for name, what in _FILES.items():
            summary = f"{what}, as a path on the {self.clients}"
            summary = summary if name == "ca" or self.takes_a_key else argparse.SUPPRESS
            parser.add_argument(f"{self.option}-{name}", type=Path, metavar="FILE", help=summary)

    def read(
        self, arguments: argparse.Namespace, usual_prefix: str = LedgerConfig().prefix
    ) -> LedgerConfig | None:
        """None if none of them is given."""
        stem = self.option.removeprefix("--").replace("-", "_")
        endpoints = getattr(arguments, stem) or []
        files = [getattr(arguments, f"{stem}_{name}") for name in _FILES]
        prefix = getattr(arguments, f"{stem}_prefix")
        if not (endpoints or prefix or any(files)):
            return None
        ca_file, cert_file, key_file = (None if path is None else path.absolute() for path in files)
        if (cert_file or key_file) and not self.takes_a_key:
            raise BadInput(
                f"leave out {self.option}-cert and {self.option}-key: a key that all {self.clients} share "
                "can't be revoked, so each gets its own. See docs/ledger.md, under 'Who may write'"
            )
        try:
            return LedgerConfig(
                kind="etcd",
                endpoints=tuple(endpoints),
                prefix=prefix or usual_prefix,
                ca_file=ca_file,
                cert_file=cert_file,
                key_file=key_file,
            )
        except ValueError as error:
            names = _FILES if self.takes_a_key else ["ca"]
            options = ", ".join([self.option, *(f"{self.option}-{name}" for name in names)])
            raise BadInput(f"{error} (the options {options})") from error


LEDGER_ETCD = EtcdOptions("--etcd", "coordinators", takes_a_key=False)
AUDITOR_ETCD = EtcdOptions("--auditor-etcd", "auditor's replicas", takes_a_key=True)
