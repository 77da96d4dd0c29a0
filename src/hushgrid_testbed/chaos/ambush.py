"""Holds a leader at the commit of a fresh record, until an outage has landed.

The commit takes a few milliseconds, so a blow at a random time hardly ever falls there.
"""

import time
from collections.abc import Callable
from pathlib import Path
from unittest.mock import patch

from hushgrid.ledger.location import LedgerConfig, open_ledger
from hushgrid.protocol.ledger import Ledger
from hushgrid.protocol.record import Record
from hushgrid_testbed.chaos.conditions import Conditions, Moment
from hushgrid_testbed.cluster.run_folder import RunFolder

_LOOK_EVERY_S = 0.005


def caught_file(run: RunFolder) -> Path:
    """Exists once a leader is being held."""
    return run.setup / "caught"


def lay_ambush(run: RunFolder, conditions: Callable[[], Conditions]) -> None:
    """In a coordinator's process, before it opens its ledger."""

    def hold(moment: Moment, record: Record) -> None:
        if conditions().ambush == moment and record.status == "fresh":
            caught_file(run).touch()
            while conditions().ambush == moment:
                time.sleep(_LOOK_EVERY_S)

    def open_watched(config: LedgerConfig, number: int) -> Ledger:
        ledger = open_ledger(config, number)
        append = ledger.append

        def held_append(record: Record) -> None:
            hold("before_append", record)
            append(record)
            hold("after_append", record)

        patch.object(ledger, "append", held_append).start()
        return ledger

    patch("hushgrid.services.coordinator.service.open_ledger", open_watched).start()
