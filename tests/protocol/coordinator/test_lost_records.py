"""Which of the records that hosts show are believed."""

from dataclasses import replace
from unittest import mock

import numpy as np

from hushgrid.protocol.cell.lost_records import LostRecords
from hushgrid.protocol.messages import SignedRecord
from hushgrid.protocol.record import Record
from hushgrid_testbed.simulator.cluster import make_fleet

RECORD = Record(interval=7, status="fresh", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
SIGNED = SignedRecord(RECORD.body, 0, b"")


def membership_whose_key_signs_up_to(last: float):
    fleet = make_fleet(np.zeros(3, np.bool_), np.arange(3), 0, 1)
    return mock.Mock(fleet=fleet, verify=lambda signer, interval, *_: interval <= last)


def test_one_host_is_enough_under_a_current_key():
    lost = LostRecords(membership_whose_key_signs_up_to(np.inf))
    lost.offer(0, [SIGNED])
    assert lost.from_interval(7) == {7: SIGNED}
    assert lost.from_interval(8) == {}


def test_a_revoked_key_needs_two_hosts_and_counts_only_for_its_own_time():
    for last, believed in [(7, {7: SIGNED}), (6, {})]:
        lost = LostRecords(membership_whose_key_signs_up_to(last))
        for host in (0, 0):
            lost.offer(host, [SIGNED])
        assert lost.from_interval(0) == {}
        lost.offer(1, [SIGNED])
        assert lost.from_interval(0) == believed


def test_a_revocation_withdraws_what_was_believed():
    membership = membership_whose_key_signs_up_to(np.inf)
    lost = LostRecords(membership)
    lost.offer(0, [SIGNED])
    membership.fleet, membership.verify = replace(membership.fleet, version=2), lambda *_: False
    assert lost.from_interval(0) == {}
