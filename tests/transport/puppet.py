"""`python -m tests.transport.puppet CONFIG`: a real host whose node obeys orders and prints what it sees.

An order is the bytes of a `NewDirectory`.
"""

import logging
import os
import signal
import sys
import threading
from pathlib import Path

from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Malformed, NewDirectory
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.service import serve
from hushgrid.system.errors import Rejected
from hushgrid.transport.config import load_config


def say(*words):
    print(*words, flush=True)


class Puppet:
    def __init__(self, world, membership):
        self.world, self.mode, self.work, self.heard = world, None, None, 0

    def receive(self, peer, message):
        order = message.signed.decode()
        self.heard += 1
        logging.getLogger("hushgrid.puppet").info("heard", extra={"fields": {"order": order}})
        if order == "reject":
            raise Rejected("replayed")
        if order == "misshapen":
            raise Malformed(order)
        if order == "raise":
            raise KeyError(order)
        if order == "loop":
            self.world.send([Peer("host", 0)], NewDirectory(b"looped"))
        elif order == "work":
            self.work = self.world.submit(lambda: threading.current_thread() is threading.main_thread())
        elif order in ("spin", "fail", "pause"):
            self.mode = order
        else:
            say(order, peer.role)

    def connected(self, peer):
        pass

    def disconnected(self, peer):
        pass

    def poll(self):
        if self.work and self.work.done():
            say("worked on the node's thread:", self.work.result())
            self.work = None
        if self.mode == "fail":
            raise RuntimeError("a bug")
        if self.mode == "pause":
            self.mode, self.heard = "paused", 0
            os.kill(os.getpid(), signal.SIGSTOP)
            return 0
        if self.mode == "paused":
            self.mode = None
            say("heard before the next poll:", self.heard)
        return 0 if self.mode == "spin" else 1000


if __name__ == "__main__":
    serve(load_config(Path(sys.argv[1]), HostConfig), Puppet)
