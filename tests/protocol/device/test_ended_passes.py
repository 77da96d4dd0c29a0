"""A home seldom sets off the collector, so a pass that has ended must be freed without it."""

import gc
import weakref

from hushgrid.protocol.device.device_pass import DevicePass
from tests.protocol.street import Street


def test_a_pass_is_freed_as_it_ends(monkeypatch):
    alive, made, make = weakref.WeakSet(), [], DevicePass.__init__

    def note(self, *arguments):
        make(self, *arguments)
        alive.add(self)
        made.append(self.plan)

    monkeypatch.setattr(DevicePass, "__init__", note)
    gc.disable()
    try:
        Street(homes=6, intervals=2).cluster.run()
        assert len(set(made)) >= 2 and not alive
    finally:
        gc.enable()
