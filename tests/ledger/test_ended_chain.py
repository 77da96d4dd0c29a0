"""An ended chain's ledger is checked by that chain's own directory."""

import shutil
import time

from msgspec.structs import replace

from hushgrid.ledger.backup import back_up
from hushgrid.transport.membership import KEPT_FILE
from tests.authority.enrolled import COORDINATOR, Enrolled, output_of
from tests.ledger.support import chain


def test_it_verifies_by_its_config_though_the_coordinator_has_adopted_the_next_chain(tmp_path):
    enrolled, old = Enrolled(tmp_path, 1, "--first-gate-at", int(time.time()) - 900), tmp_path / "old.db"
    record = replace(chain(1)[0], gate_closed_at=enrolled.config(COORDINATOR).timetable.gate_at(0))
    back_up([enrolled.committed(record)], old)
    enrolled.enroll(f"new-chain --first-gate-at {int(time.time()) + 900}")
    shutil.copy(enrolled.grid / "directory.signed", enrolled.config(COORDINATOR).data_dir / KEPT_FILE)
    printed = output_of("ledger", "verify", old, "--config", enrolled.machine(COORDINATOR) / "node.toml")
    assert "The chain is whole" in printed and "not checked" not in printed
