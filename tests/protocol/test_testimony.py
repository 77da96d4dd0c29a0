"""Which hosts bear out a head that may be forged."""

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import hello_statement, sign_as_host
from hushgrid.protocol.testimony import is_borne_out
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.auditor.support import fleet_of
from tests.signed import committed

FLEET = fleet_of(20)
SPELL = 7


def after(last, **fields):
    placed = {"interval": last.interval + 1 if last else 0, "prev_hash": last and last.hash}
    return committed(Record(status="stale", gate_closed_at=0.0, committed_at=0.0, **placed, **fields))


def hello(host, record):
    said = m.HelloSummary(record.interval + 1, record.hash)
    return replace(said, signed=sign_as_host(hello_statement(SPELL, said), FixedMembership(FLEET, host)))


@pytest.mark.parametrize("flaw", [None, "another past", "a new price", "no holder"])
def test_hosts_that_are_behind_bear_out_only_a_held_repeat_of_their_own_record(flaw):
    theirs = after(None)
    first = after(None, reason="forged") if flaw == "another past" else theirs
    price = 5000.0 if flaw == "a new price" else None
    second = after(first, price=price)
    head = after(second, price=price)
    holder = None if flaw == "no holder" else 0
    sampled = {host: hello(host, head if host == holder else theirs) for host in FLEET.sample}
    shown = m.Witnessed(SPELL, m.Witnesses(FLEET.agent_count, sampled=sampled), [second.header, first.header])
    assert is_borne_out(shown, SPELL, head, "unopposed", FixedMembership(FLEET, 0)) == (flaw is None)
