"""A node that has lost its `data_dir` catches up, though the leader is newer than its directory."""

import shutil

import pytest

from hushgrid.authority.deployment import Deployment
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.support import free_port

NEW = "coordinator-1"


@pytest.mark.processes
@pytest.mark.parametrize("broker", [True, False], ids=["broker", "direct"])
@pytest.mark.parametrize("node", [AUDITOR, "host-2"])
def test_a_node_whose_only_directory_lacks_the_leader_gets_the_newest(tmp_path, monkeypatch, node, broker):
    def add_coordinator(deployment, address):  # the two take turns with one SQLite file, so no etcd is needed
        return deployment.register.add_server("coordinator", address)

    monkeypatch.setattr(Deployment, "add_coordinator", add_coordinator)
    with Enrolled(tmp_path, 3, "--period-s", 2, broker=broker) as enrolled:
        enrolled.start()
        enrolled.await_fresh(30)
        enrolled.enroll(f"coordinator --address 127.0.0.1:{free_port()}")
        enrolled.copy("directory.signed")
        enrolled.await_fresh(30)
        enrolled.await_fresh(30)
        enrolled.stop(COORDINATOR)
        enrolled.enroll(f"revoke {COORDINATOR}")
        enrolled.hand_out()
        for file in enrolled.machine(COORDINATOR).glob("data/ledger.db*"):
            shutil.copy(file, enrolled.machine(NEW) / "data")
        enrolled.copy("directory.signed", NEW)
        enrolled.stop(node)
        shutil.rmtree(enrolled.machine(node) / "data")
        enrolled.start(NEW, node)
        enrolled.await_fresh(30)
        assert enrolled.membership(node).directory.revoked
