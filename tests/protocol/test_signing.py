"""Signatures on records, with real Ed25519 keys and a real signed directory."""

import pytest
from msgspec.structs import replace

from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import open_record, sign_record
from hushgrid.system.errors import Rejected
from hushgrid.transport.membership import FileMembership
from tests.transport.support import COORDINATOR, HOST_0, HOST_1, config_of, provision_small

RECORD = Record(interval=0, status="fresh", price=80.0, gate_closed_at=1.0, committed_at=2.0, prev_hash=None)


@pytest.fixture
def node(tmp_path):
    made = provision_small(tmp_path)
    return lambda peer: FileMembership(config_of(made, peer))


def test_a_host_opens_a_record_that_a_coordinator_signed(node):
    signed = sign_record(RECORD, 0, node(COORDINATOR))
    assert open_record(signed, node(HOST_0)) == RECORD


@pytest.mark.parametrize(
    "change",
    [
        pytest.param({"body": replace(RECORD, price=81.0).body}, id="altered"),
        pytest.param({"signature": b""}, id="unsigned"),
        pytest.param({"signature": bytes(64)}, id="blank signature"),
        pytest.param({"signer": 1}, id="unknown signer"),
    ],
)
def test_a_forged_record_is_rejected(node, change):
    signed = sign_record(RECORD, 0, node(COORDINATOR))
    with pytest.raises(Rejected):
        open_record(replace(signed, **change), node(HOST_0))


def test_an_enrolled_host_cannot_sign_as_a_coordinator(node):
    signed = sign_record(RECORD, 0, node(HOST_1))
    with pytest.raises(Rejected):
        open_record(signed, node(HOST_0))
