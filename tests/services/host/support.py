"""A host's worker on its own, with no device's state machine in front of it."""

import time
from unittest import mock

import numpy as np

from hushgrid.market.setpoints import Setpoints
from hushgrid.protocol.device.memory import Memory
from hushgrid.protocol.device.steering import Steady
from hushgrid.services.host.bidding import Bidding
from hushgrid.services.host.entries import Entries
from hushgrid.services.host.last_told import LastTold
from hushgrid.services.host.store import Store


def worker_of(journal, equipment, fleet, take_outlook=None, settled=None) -> tuple[Bidding, Store]:
    """The store knows for certain that its devices have the `settled` setpoints."""
    senses, membership = mock.Mock(now=time.monotonic, wall=time.time), mock.Mock(fleet=fleet)
    entries = Entries(journal, senses)
    bidding = Bidding(entries, equipment, senses, membership, take_outlook)
    store = Store(entries, bidding, equipment, LastTold(), senses, membership, 12)
    store.state = Steady(Memory(settled=settled))
    return bidding, store


def switch_the_generator_off(monkeypatch, is_out):
    """`is_out` says whether a record does so."""
    monkeypatch.setattr(
        "hushgrid.protocol.device.memory.switched_off_by", lambda record, _: (0,) * is_out(record)
    )


def setpoints_of(interval: int) -> Setpoints:
    zero = np.zeros(1, np.int32)
    return Setpoints(interval, "ab", 40.0, ("unit",), zero, zero, np.ones(1), zero, zero > 0, np.zeros(1))
