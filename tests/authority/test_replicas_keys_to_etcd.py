"""A replica of the auditor can be shut out of the log's etcd only if its key to that is its own."""

import pytest

from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.transport.config import load_config
from tests.authority.enrolled import output_of


@pytest.fixture
def replicas(tmp_path):
    members, client = [f"{name}.example:7310" for name in "abc"], tmp_path / "etcd/client"
    output_of("ledger", "init", tmp_path / "etcd", *members)
    options = ["--island", "--coordinator=ops.example:7400", "--broker=ops.example:7200"]
    options += ["--auditor=a.example:7300", "--auditor=b.example:7300"]
    options += [f"--auditor-etcd=https://{member}" for member in members]
    files = {"ca": "ledger-authority.crt", "cert": "ledger.crt", "key": "ledger.key"}
    options += [f"--auditor-etcd-{kind}={client / name}" for kind, name in files.items()]
    output_of("init", tmp_path / "grid", *options)
    return [load_config(tmp_path / f"grid/nodes/auditor-{n}/node.toml", AuditorConfig) for n in range(2)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they share the one that `init` is given")
def test_each_replica_has_its_own_key_to_the_logs_etcd(replicas):
    assert len({config.log.key_file.read_bytes() for config in replicas}) == 2
