"""W5: a record signed with a revoked key, offered by a host, was appended to the ledger or stopped it."""

import contextlib
import time
from concurrent.futures import Future
from unittest import mock

import pytest

from hushgrid.coordinator.coordinator import Coordinator
from hushgrid.ledger.location import open_ledger
from hushgrid.ledger.record import Record
from hushgrid.ledger.signing import sign_record
from hushgrid.wire.messages import Hello
from hushgrid.wire.world import Peer, Rejected
from tests.findings.enrolled import COORDINATOR, Enrolled

_HOST = Peer("host", 0)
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

    config, membership = enrolled.config(COORDINATOR), enrolled.membership(COORDINATOR)
    world = mock.Mock(now=time.monotonic, wall=time.time, submit=_at_once)
    with contextlib.closing(open_ledger(config.ledger, 0)) as ledger:
        ledger.lead()
        ledger.append(genuine)
        coordinator = Coordinator(world, 0, membership, config.timetable, ledger, config.tuning)
        coordinator.connected(_HOST)
        for offered in ([forged], [], []):
            for _ in range(10):
                coordinator.poll()
            hello = Hello(
                version=membership.fleet.version,
                next_interval=1,
                head_hash=genuine.hash,
                records=offered,
                pass_interval=0,
                pass_number=0,
                gate_closed_at=0.0,
                clock=time.time(),
                exact_roll=b"",
            )
            with contextlib.suppress(Rejected):
                coordinator.receive(_HOST, hello)
        assert ledger.head() == genuine
        assert (coordinator.health().phase, coordinator.health().problem) == ("waiting", None)
