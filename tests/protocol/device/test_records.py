"""A device acts only on a signed record that extends its own chain, and a leader restores no other."""

import dataclasses
from collections.abc import Callable
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record, parse_record
from hushgrid.protocol.signing import sign_record
from hushgrid.services.host import store
from hushgrid.services.host.journal_entry import wrap
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership
from tests.protocol.device.support import HOST, LEADER, Stopped, Withhold
from tests.records import with_lists


def awaiting_its_second_record() -> tuple[Stopped, m.Commit]:
    withhold = Withhold()
    host = Stopped(m.Acted, withhold, intervals=2)
    withhold.kinds = (m.Commit,)
    host.play_until(lambda: withhold.messages)
    return host, withhold.messages[0]


def acted_on(host: Stopped, commit: m.Commit, signed: m.SignedRecord) -> bool:
    acts_before = len(host.cluster.acts)
    host.offer(replace(commit, records=[signed]))
    host.play_for(0.1)
    return any(act.host == HOST.number and act.setpoints.hash for act in host.cluster.acts[acts_before:])


def head_hash(host: Stopped) -> str | None:
    hellos_before = len(host.all(m.Hello))
    host.tell(m.Summon(0, 1))
    host.play_until(lambda: len(host.all(m.Hello)) > hellos_before)
    return host.all(m.Hello)[-1].head_hash


def with_another_price(signed: m.SignedRecord) -> m.SignedRecord:
    return replace(signed, body=replace(parse_record(signed.body), price=1.0).body)


@pytest.mark.parametrize(
    "forge",
    [
        pytest.param(with_another_price, id="altered"),
        pytest.param(lambda signed: replace(signed, signature=b""), id="unsigned"),
        pytest.param(lambda signed: replace(signed, signer=signed.signer + 1), id="another signer"),
    ],
)
def test_no_device_acts_on_a_forged_record(forge: Callable[[m.SignedRecord], m.SignedRecord]) -> None:
    host, commit = awaiting_its_second_record()
    genuine = commit.records[-1]
    assert not acted_on(host, commit, forge(genuine))
    assert acted_on(host, commit, genuine)


@pytest.mark.parametrize(
    "change",
    [pytest.param({"prev_hash": "0" * 64}, id="fork"), pytest.param({"interval": 2}, id="gap")],
)
def test_no_device_acts_on_a_signed_record_that_is_off_its_chain(change: dict[str, object]) -> None:
    host, commit = awaiting_its_second_record()

    def signed(record: Record) -> m.SignedRecord:
        return sign_record(record, LEADER.number, FixedMembership(host.fleet, LEADER.number))

    genuine = parse_record(commit.records[-1].body)
    assert not acted_on(host, commit, signed(replace(genuine, **change)))
    assert acted_on(host, commit, signed(genuine))


def countersigned(record: Record) -> Record:
    return replace(record, countersignature=FixedAuditorKeys().countersign(record.countersigned_part).hex())


@pytest.mark.parametrize(
    ("change", "fault"),
    [
        pytest.param(countersigned, None, id="genuine"),
        pytest.param(lambda r: replace(r, committed_at=r.committed_at + 1), None, id="committed later"),
        *(
            pytest.param(change, "not_countersigned", id=name)
            for name, change in {
                "none": lambda r: replace(r, countersignature=None),
                "not hex": lambda r: replace(r, countersignature="no"),
                "of no pass": lambda r: replace(r, pass_id=1),
                "another key": lambda r: replace(r, countersignature=bytes(32).hex()),
                "of another record": lambda r: with_lists(r, left_out=[1]),
            }.items()
        ),
    ],
)
def test_devices_hold_unless_the_auditor_countersigned_the_record(
    change: Callable[[Record], Record], fault: m.Contradiction | None
) -> None:
    host, commit = awaiting_its_second_record()
    record = change(parse_record(commit.records[-1].body))
    signed = sign_record(record, LEADER.number, FixedMembership(host.fleet, LEADER.number))
    acted = host.answer_to(replace(commit, records=[signed]), m.Acted)
    first, second = (act.setpoints for act in host.cluster.acts if act.host == HOST.number)
    assert acted.contradiction == fault
    assert set(second.stale_for) == {1 if fault else 0}
    assert (second.price == first.price) == bool(fault)


def test_a_restarted_host_does_not_build_on_a_forged_record_in_its_journal() -> None:
    host = Stopped(m.Acted)
    forged = with_another_price(host.all(m.Commit)[0].records[0])
    disk = host.cluster.disks[HOST]
    disk.become(disk.entries | {("record", 0): wrap("record/0", msgspec.msgpack.encode(forged))})
    host.restart()
    assert head_hash(host) is None


@pytest.mark.parametrize("revoked", [False, True])
def test_a_host_lets_go_of_a_record_whose_key_a_new_directory_revokes(
    monkeypatch: pytest.MonkeyPatch, revoked: bool
) -> None:
    host = Stopped(m.Acted)
    newer = dataclasses.replace(host.fleet, version=host.fleet.version + 1)
    monkeypatch.setattr(FixedMembership, "adopt", lambda self, _: object.__setattr__(self, "fleet", newer))
    monkeypatch.setattr(FixedMembership, "verify", lambda *_: not revoked)
    host.cluster.kill(LEADER, down_s=100)
    host.tell(m.NewDirectory(b""))
    assert head_hash(host) == (None if revoked else host.cluster.ledger.records[0].hash)


def test_a_leader_does_not_restore_a_forged_record_that_a_host_hands_it() -> None:
    forged = with_another_price(Stopped(m.Commit).all(m.Commit)[0].records[0])

    def hand_in(_sender: Peer, message: m.Message) -> m.Message:
        return replace(message, records=[forged]) if isinstance(message, m.Hello) else message

    host = Stopped(m.Hello, hand_in)
    host.play_for(5.0)
    assert forged.body not in [record.body for record in host.cluster.ledger.confirmed]


def test_a_host_verifies_a_records_countersignature_once() -> None:
    with mock.patch.object(store, "is_countersigned", wraps=store.is_countersigned) as verified:
        host = Stopped(m.Commit)
        host.cluster.run()
    assert verified.call_count == len(host.cluster.hosts)


def test_a_host_takes_no_record_of_an_older_version_than_its_head() -> None:
    host, commit = awaiting_its_second_record()
    record = countersigned(replace(parse_record(commit.records[-1].body), version=2))
    signed = sign_record(record, LEADER.number, FixedMembership(host.fleet, LEADER.number))
    host.answer_to(replace(commit, records=[signed]), m.Acted)
    assert len([act for act in host.cluster.acts if act.host == HOST.number]) == 1
