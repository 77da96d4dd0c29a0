import secrets

import msgspec
import pytest

from hushgrid.ledger.location import LedgerConfig
from tests.ledger.support import Cluster


@pytest.fixture(scope="session")
def _shared_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("etcd"))
    yield cluster
    cluster.close()


@pytest.fixture
def cluster(_shared_cluster):
    """Three serving members over TLS, in whatever generation earlier tests left them, and an empty ledger."""
    _shared_cluster.heal()
    prefix = f"/{secrets.token_hex(4)}/"
    _shared_cluster.ledger = msgspec.structs.replace(_shared_cluster.ledger, prefix=prefix)
    return _shared_cluster


@pytest.fixture(params=["sqlite", "etcd"])
def config(request, tmp_path):
    if request.param == "sqlite":
        return LedgerConfig(path=tmp_path / "new folder" / "ledger.db")
    return request.getfixturevalue("cluster").ledger
