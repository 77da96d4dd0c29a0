"""Clients of a real broker: a bare one that writes what a test says, and a real host."""

import math
import tracemalloc
from types import SimpleNamespace

from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE
from hushgrid.protocol.messages import Announce, Begin
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.nats import NatsClient, trusting
from hushgrid.transport.runtime import NodeRuntime
from tests.transport.support import HOST_0, HOST_1, config_of


class Holder:
    """It has a token, and keeps dialling one server."""

    def __init__(self, net, keys, address, token=None):
        self.errors, self.connections = [], 0
        token = token or (keys / TOKEN_FILE).read_text()
        credentials = trusting((keys / BROKER_AUTHORITY_FILE).read_text()), token
        self.nats = NatsClient(net.loop, [address], 0, lambda: credentials, self)
        net.closing.append(self.nats)

    def broker_up(self, address):
        self.connections += 1
        self.errors.clear()

    def broker_down(self, address, why):
        self.errors.append(why)

    @property
    def is_refused(self):
        return not self.nats.up and any("Authorization Violation" in error for error in self.errors)


class Client:
    """Says whatever it likes to one server, by default the first."""

    def __init__(self, net, keys, *subjects, server=None):
        self.got, self.errors = [], []
        credentials = trusting((keys / BROKER_AUTHORITY_FILE).read_text()), (keys / TOKEN_FILE).read_text()
        self.nats = NatsClient(net.loop, [(server or net.servers[0]).address], 0, lambda: credentials, self)
        self.nats.subscribe_to(set(subjects))
        net.closing.append(self.nats)

    def broker_message(self, subject, payload):
        self.got.append((subject, bytes(payload)))

    def broker_down(self, address, why):
        self.errors.append(why)

    def broker_up(self, *_):
        pass

    broker_has_room = broker_up

    def has_got_any(self):
        """It ticks its client first, as every node does."""
        self.nats.tick()
        return bool(self.got)

    def was_told(self, words):
        return any(words in error for error in self.errors)


def announce(plan):
    return Begin(plan, Announce(0, 1, 1, 1, 0.0, [1.0]), 1, None, b"", 0.0)


class Host(NodeRuntime):
    def __init__(self, net, stack, peer=HOST_0, listener=None, **changes):
        super().__init__(config := config_of(net.made, peer, **changes))
        self.heard = []
        self._attach(net.loop, FileMembership(config), listener, stack)
        self._node = SimpleNamespace(
            receive=lambda peer, _: self.heard.append(peer),
            connected=print,
            disconnected=print,
            poll=lambda: math.inf,
        )

    def submit(self, work):
        raise NotImplementedError

    def _stop(self):
        raise AssertionError("it failed")


def memory_to_read(host, frame):
    """Returns the most bytes in use while `host` gets `frame` twenty times from a neighbour."""
    tracemalloc.start()
    try:
        for _ in range(20):
            host.frame(HOST_1, frame)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
