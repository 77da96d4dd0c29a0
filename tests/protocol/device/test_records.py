"""A device acts only on a genuine record that extends its own chain, and a leader restores no other."""

import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record, parse_record
from hushgrid.services.host.journal_entry import wrap
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.device.support import HOST, LEADER, Stopped, Withhold
from tests.records import with_lists
from tests.signed import committed, countersigned, requested


def awaiting_its_second_record() -> tuple[Stopped, m.Commit]:
    withhold = Withhold()
    host = Stopped(m.Acted, withhold, intervals=2)
    withhold.kinds = (m.Commit,)
    host.play_until(lambda: withhold.messages)
    return host, withhold.messages[0]


def acted_on(host: Stopped, commit: m.Commit, record: Record) -> bool:
    acts_before = len(host.cluster.acts)
    host.offer(replace(commit, records=[record.body]))
    host.play_for(0.1)
    return any(act.host == HOST.number and act.setpoints.hash for act in host.cluster.acts[acts_before:])


def head_hash(host: Stopped) -> str | None:
    hellos_before = len(host.all(m.Hello))
    host.tell(m.Summon(0, 1))
    host.play_until(lambda: len(host.all(m.Hello)) > hellos_before)
    return host.all(m.Hello)[-1].head_hash


FORGERIES = {
    "altered": lambda r: replace(r, price=1.0),
    "committed later": lambda r: replace(r, committed_at=r.committed_at + 1),
    "by the auditor alone": lambda r: countersigned(replace(r, signature=None)),
    "another signer": lambda r: countersigned(replace(r, coordinator=r.coordinator + 1)),
    "by a coordinator alone": requested,
    "not hex": lambda r: replace(r, countersignature="no"),
    "another key": lambda r: replace(r, countersignature=bytes(32).hex()),
    "of no pass": lambda r: replace(requested(replace(r, pass_id=1)), countersignature=r.countersignature),
    "other lists": lambda r: replace(
        requested(with_lists(r, left_out=[1])), countersignature=r.countersignature
    ),
}


@pytest.mark.parametrize("forgery", FORGERIES)
def test_no_device_acts_on_a_record_that_lacks_either_signature(forgery: str) -> None:
    host, commit = awaiting_its_second_record()
    genuine = parse_record(commit.records[-1])
    assert not acted_on(host, commit, FORGERIES[forgery](genuine))
    assert acted_on(host, commit, genuine)


@pytest.mark.parametrize(
    "change",
    [pytest.param({"prev_hash": "0" * 64}, id="fork"), pytest.param({"interval": 2}, id="gap")],
)
def test_no_device_acts_on_a_genuine_record_that_is_off_its_chain(change: dict[str, object]) -> None:
    host, commit = awaiting_its_second_record()
    genuine = parse_record(commit.records[-1])
    assert not acted_on(host, commit, committed(replace(genuine, **change)))
    assert acted_on(host, commit, committed(genuine))


def test_a_host_keeps_its_record_although_a_new_directory_ends_the_keys_that_signed_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    host = Stopped(m.Acted)
    newer = dataclasses.replace(host.fleet, version=host.fleet.version + 1)
    monkeypatch.setattr(FixedMembership, "adopt", lambda self, _: object.__setattr__(self, "fleet", newer))
    monkeypatch.setattr(FixedMembership, "verify", lambda *_: False)
    monkeypatch.setattr(FixedMembership, "verify_auditor", lambda *_: False)
    host.cluster.kill(LEADER, down_s=100)
    host.tell(m.NewDirectory(b""))
    assert head_hash(host) == host.cluster.ledger.records[0].hash
    host.restart()
    assert head_hash(host) == host.cluster.ledger.records[0].hash


def test_a_forged_record_in_a_hosts_journal_moves_no_device_after_a_restart() -> None:
    host = Stopped(m.Acted)
    genuine = parse_record(host.all(m.Commit)[0].records[0])
    forged = replace(genuine, price=genuine.price + 50)
    disk = host.cluster.disks[HOST]
    disk.become(disk.entries | {("record", 0): wrap("record/0", forged.body)})
    host.restart()
    host.play_for(30)
    told = [act.setpoints for act in host.cluster.acts if act.host == HOST.number]
    assert not any(each.hash == forged.hash or each.price == forged.price for each in told)


def test_a_leader_does_not_restore_a_forged_record_that_a_host_hands_it() -> None:
    forged = replace(parse_record(Stopped(m.Commit).all(m.Commit)[0].records[0]), price=1.0)

    def hand_in(_sender: Peer, message: m.Message) -> m.Message:
        return replace(message, records=[forged.body]) if isinstance(message, m.Hello) else message

    host = Stopped(m.Hello, hand_in)
    host.play_for(5.0)
    assert forged.body not in [record.body for record in host.cluster.ledger.confirmed]


def test_a_host_verifies_a_records_countersignature_once() -> None:
    host, commit = awaiting_its_second_record()
    record, verify = parse_record(commit.records[-1]), FixedMembership.verify_auditor
    with mock.patch.object(FixedMembership, "verify_auditor", autospec=True, side_effect=verify) as verified:
        host.offer(commit)
    assert [call.args[2] for call in verified.call_args_list] == [record.countersigned_part]


def test_a_host_takes_no_record_of_an_older_version_than_its_head() -> None:
    host, commit = awaiting_its_second_record()
    older = Record(
        interval=1, status="stale", gate_closed_at=0.0, committed_at=0.0, prev_hash=head_hash(host), version=2
    )
    assert not acted_on(host, commit, committed(older))
