"""W5: a record signed with a revoked key, offered by a host, was appended to the ledger or stopped it."""

import contextlib
import os
import time
from concurrent.futures import Future
from unittest import mock

import msgspec
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.ledger.location import open_ledger
from hushgrid.market.bids import Bids
from hushgrid.protocol import timeouts
from hushgrid.protocol.record import Record, parse_record
from hushgrid.protocol.signing import sign_record
from hushgrid.services.coordinator.coordinator import Coordinator
from hushgrid.services.host.host import Host
from hushgrid.services.host.journal import FileJournal
from hushgrid.system.errors import Rejected
from tests.findings.enrolled import COORDINATOR, Enrolled

_HOST = Peer("host", 0)
_LEADER = Peer("coordinator", 0)
_DAY_S = 86_400


def _at_once(work):
    future = Future()
    future.set_result(work())
    return future


def _record(interval, status, prev_hash):
    return Record(interval=interval, status=status, gate_closed_at=0.0, committed_at=0.0, prev_hash=prev_hash)


@pytest.mark.parametrize("interval", [1, 50])
def test_a_record_signed_with_a_revoked_key_neither_reaches_the_ledger_nor_stops_it(tmp_path, interval):
    enrolled = Enrolled(tmp_path, 1, "--period-s", _DAY_S, "--first-gate-at", time.time() - _DAY_S / 2)
    genuine = _record(0, "stale", None)
    forged = sign_record(_record(interval, "fresh", genuine.hash), 0, enrolled.membership(COORDINATOR))
    enrolled.enroll(f"revoke {COORDINATOR}")
    enrolled.enroll(f"renew {COORDINATOR} --new-key")
    for file in ("directory.signed", "node.key", "node.crt"):
        enrolled.copy(file)

    assert _after_meeting(enrolled, [genuine], [forged], tmp_path) == (genuine, "waiting", None)


def _after_meeting(enrolled, in_the_ledger, in_the_journal, folder):
    """The ledger's head and the leader's state, once it has met one real host that holds these records."""
    config, membership = enrolled.config(COORDINATOR), enrolled.membership(COORDINATOR)
    journal, post = FileJournal(folder / "journal", None), []
    for signed in in_the_journal:
        journal.save("record", parse_record(signed.body).interval, msgspec.msgpack.encode(signed))

    def world_of(sender):
        def send(peers, message):
            post.extend((sender, peer, message) for peer in peers)

        return mock.Mock(now=time.monotonic, wall=time.time, entropy=os.urandom, submit=_at_once, send=send)

    with contextlib.closing(open_ledger(config.ledger, 0)) as ledger:
        ledger.lead()
        for record in in_the_ledger:
            ledger.append(record)
        leader = Coordinator(world_of(_LEADER), 0, membership, config.timetable, ledger, config.tuning)
        # The host has been altered, or has yet to hear of the revocation: it believes any signature.
        gullible = mock.Mock(fleet=membership.fleet, **{"verify.return_value": True})
        equipment = mock.Mock(**{"bids.return_value": Bids.from_rows([])})
        nodes = {
            _LEADER: leader,
            _HOST: Host(world_of(_HOST), 0, gullible, config.timetable, journal, equipment),
        }
        leader.connected(_HOST)
        for _ in range(30):
            time.sleep(timeouts.LEADER_TICK_S)  # it looks at its cells no more often
            for node in nodes.values():
                node.poll()
            while post:
                sender, receiver, message = post.pop(0)
                with contextlib.suppress(Rejected):
                    nodes[receiver].receive(sender, message)
        return ledger.head(), leader.health().phase, leader.health().problem
