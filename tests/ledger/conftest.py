import pytest

from hushgrid.ledger.location import LedgerConfig


@pytest.fixture(params=["sqlite", pytest.param("etcd", marks=pytest.mark.processes)])
def config(request, tmp_path):
    if request.param == "sqlite":
        return LedgerConfig(path=tmp_path / "new folder" / "ledger.db")
    return request.getfixturevalue("cluster").ledger
