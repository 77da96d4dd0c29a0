"""A real three-member etcd for a run: each member one process that can be killed, paused and restarted.

Start every command in `argv`, in any order, and restart any that dies with the same command. A member's
process id stands for its etcd too. Its data folder is its whole disk, and may be wiped or rolled back.
"""

import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from hushgrid.ledger.gateway import client_context, http_client
from hushgrid.ledger.location import LedgerConfig
from hushgrid.system.config import load_table
from hushgrid_etcd.config import Address, MemberConfig
from hushgrid_etcd.process import find_etcd
from hushgrid_etcd.provision import provision
from hushgrid_etcd.status import ask

MEMBERS = 3


@dataclass(frozen=True)
class EtcdCluster:
    ledger: LedgerConfig
    """For the coordinators' configs, and for `open_reader`."""
    member_files: list[Path]

    @property
    def argv(self) -> list[list[str]]:
        return [
            [sys.executable, "-P", "-m", "hushgrid.cli", "ledger", "member", str(f)]
            for f in self.member_files
        ]

    def serving(self) -> list[int]:
        """The members that have caught up and have a quorum. A cluster is ready when all are."""
        config, serving = load_table(self.member_files[0], MemberConfig), []
        with http_client(client_context(config.ca_file, config.cert_file, config.key_file)) as client:
            for number in range(MEMBERS):
                try:
                    if ask(client, config, number).state == "serving":
                        serving.append(number)
                except ConnectionError:
                    continue
        return serving


def provision_etcd(
    config_dir: Path, data_dirs: Sequence[Path], reserve_port: Callable[[], int], tls: bool = True
) -> EtcdCluster:
    """Writes configs and keys under `config_dir`, and starts nothing. The members are on loopback."""
    find_etcd()
    members = [Address("127.0.0.1", *(reserve_port() for _ in range(4))) for _ in range(MEMBERS)]
    made = provision(config_dir, members, [data.absolute() for data in data_dirs], tls)
    return EtcdCluster(made.ledger, made.member_files)
