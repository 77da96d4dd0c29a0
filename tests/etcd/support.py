"""A deployment whose ledger is on a real etcd, and who that etcd lets in."""

import shutil
from unittest import mock

import httpx

from hushgrid.cli.etcd_options import LEDGER_ETCD
from hushgrid.ledger.etcd_store import connect
from hushgrid.ledger.gateway import encoded
from hushgrid.system.config import load_table
from hushgrid_etcd.config import MemberConfig
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.ledger.support import ALL
from tests.support import free_port

STOLEN, HONEST = COORDINATOR, "coordinator-1"
HOSTS = "host-0", "host-1"


def deployment(tmp_path, cluster, shares_a_key=False, broker=False, island=True):
    """As the walkthrough makes it, or as an earlier release did."""
    etcd = [f"--etcd={url}" for url in cluster.ledger.endpoints] + [f"--etcd-ca={cluster.ledger.ca_file}"]
    options = "--period-s", 3, "--ledger=etcd", *etcd, f"--coordinator=127.0.0.1:{free_port()}"
    options += () if island else ("--wholesale-price", 100)
    with mock.patch("hushgrid.cli.init.LEDGER_ETCD", LEDGER_ETCD._replace(takes_a_key=shares_a_key)):
        enrolled = Enrolled(
            tmp_path, len(HOSTS), *options, *shared_key(cluster) * shares_a_key, broker=broker, island=island
        )
    for name in (AUDITOR, STOLEN, HONEST, *HOSTS):
        enrolled.copy("directory.signed", name)
    for file in cluster.etcd.member_files:
        for certificate in enrolled.grid.glob("coordinators.crt"):
            shutil.copy(certificate, file.parent)
    cluster.heal()
    return enrolled


def shared_key(cluster):
    return f"--etcd-cert={cluster.ledger.cert_file}", f"--etcd-key={cluster.ledger.key_file}"


def log(enrolled, name):
    return (enrolled.machine(name) / "log").read_text()


def can_write(client, url):
    request = {"key": encoded("thief"), "value": encoded("was here")}
    try:
        return client.post(f"{url}/v3/kv/put", json=request, timeout=60).is_success
    except (httpx.HTTPError, OSError):
        return False


def let_in_by(cluster, ledger):
    with connect(ledger) as client:
        return [number for number in ALL if can_write(client, cluster.ledger.endpoints[number])]


def archives_open_to(cluster, ledger):
    def answers(client, config):
        url = config.url(config.address.host, config.address.status_port)
        try:
            return client.get(f"{url}/archive/records/0/0/{64 * '0'}", timeout=60).is_success
        except (httpx.HTTPError, OSError):
            return False

    configs = [load_table(file, MemberConfig) for file in cluster.etcd.member_files]
    with connect(ledger) as client:
        return [config.number for config in configs if answers(client, config)]
