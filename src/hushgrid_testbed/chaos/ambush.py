"""Holds a node at one step of a preparation or a clearing, until a blow has landed.

Most steps take a few milliseconds, so a blow at a random time hardly ever falls there.
"""

import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record
from hushgrid.services.driver import Driver
from hushgrid.transport.runtime import NodeRuntime
from hushgrid_testbed.chaos.conditions import Conditions
from hushgrid_testbed.cluster.run_folder import RunFolder

_LOOK_EVERY_S = 0.005
_OF_A_CELL = ("Prepare", "Ready", "Begin", "HandIn", "Proofs", "AskSeals", "Seals")
_WITH_THE_AUDITOR = (
    "AskStanding", "AuditStanding", "AskCellSums", "CellSums", "AskOpening", "Opening", "AskSealsShown",
    "SealsShown", "AskCountersignature", "Countersignature",
)  # fmt: skip
STEPS = {
    "coordinator": (*_OF_A_CELL, *_WITH_THE_AUDITOR, "before_append", "after_append"),
    "concentrator": (*_OF_A_CELL, "Sum", "Summed", "Deliver"),
    "auditor": ("Proofs", "AskSeals", "Seals", *_WITH_THE_AUDITOR),
    "host": ("Prepare", "Ready", "Begin", "HandIn"),
}
"""By role, the steps that every fresh interval has."""


def caught_file(run: RunFolder) -> Path:
    """Returns a link that exists once a node is being held. Its target is the node's name."""
    return run.setup / "caught"


class Trap:
    """Make one in a node's process, before the node starts."""

    def __init__(self, run: RunFolder, name: str, conditions: Callable[[], Conditions]) -> None:
        self._caught = caught_file(run)
        self._name = name
        self._conditions = conditions

    def watch_messages(self) -> None:
        send, receive = NodeRuntime.send, Driver.receive

        def held_send(runtime: NodeRuntime, peers: Iterable[Peer], message: m.Message) -> None:
            self._hold_at(_steps_of(message))
            send(runtime, peers, message)

        def held_receive(driver: Driver, peer: Peer, message: m.Message) -> None:
            self._hold_at(_steps_of(message))
            receive(driver, peer, message)

        patch.object(NodeRuntime, "send", held_send).start()
        patch.object(Driver, "receive", held_receive).start()

    def watch_the_ledger(self) -> None:
        from hushgrid.ledger.location import LedgerConfig, open_ledger  # no host should load this
        from hushgrid.protocol.ledger import Ledger

        def open_watched(config: LedgerConfig, number: int) -> Ledger:
            ledger = open_ledger(config, number)
            append = ledger.append

            def held_append(record: Record) -> None:
                self._hold_at(["before_append"] if record.status == "fresh" else [])
                append(record)
                self._hold_at(["after_append"] if record.status == "fresh" else [])

            patch.object(ledger, "append", held_append).start()
            return ledger

        patch("hushgrid.services.coordinator.service.open_ledger", open_watched).start()

    def _hold_at(self, steps: list[str]) -> None:
        ambush = self._conditions().ambush
        if ambush and ambush.step in steps and self._name in ambush.nodes:
            with suppress(FileExistsError):
                self._caught.symlink_to(self._name)
                while self._conditions().ambush == ambush:
                    time.sleep(_LOOK_EVERY_S)


def _steps_of(message: m.Message) -> list[str]:
    """Returns its kind, and those of the cells' requests or replies that it carries."""
    carried: list[object] = []
    if isinstance(message, m.Orders):
        carried += [*message.requests.values(), message.deliver]
    elif isinstance(message, m.CellStates):
        carried += [state.reply for state in message.cells.values()]
    return [type(each).__name__ for each in (message, *carried)]
