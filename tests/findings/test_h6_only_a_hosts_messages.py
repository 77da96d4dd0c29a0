"""H6: a host's frame was unpacked whatever its kind, and a few of its bytes could become hundreds."""

import tracemalloc
from contextlib import ExitStack, closing

import pytest

from hushgrid.protocol import messages as m
from tests.transport.support import HOST_1, Brokered
from tests.transport.test_byte_limit import Host

STATE = m.CellState(False, None, [bytes(256)] * m.HEADS_LISTED, None, None, False, None, 0, None, None)


@pytest.mark.parametrize(
    "message",
    [
        m.CellStates(0, 0, 0.0, 0, 0, dict.fromkeys(range(1000), STATE)),
        m.Ask(0, 0, keys=[0] * (1 << 20)),
        m.Countersignature(0, bytes(1 << 20)),
    ],
    ids=lambda message: type(message).__name__,
)
def test_what_no_host_sends_is_refused_unread_and_its_sender_named(tmp_path, message):
    """The limit on a frame is no help, since between large hosts it is hundreds of megabytes."""
    frame = m.encode(message)
    with closing(Brokered(tmp_path)) as net, ExitStack() as stack:
        victim = Host(net, stack)
        tracemalloc.start()
        try:
            for _ in range(20):
                victim.frame(HOST_1, frame)
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
        assert peak_bytes < len(frame) / 2
        assert (victim.heard, victim.cut_off()) == ([], {HOST_1.number: "sending rubbish"})
