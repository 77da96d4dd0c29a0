"""`python tether.py PARENT_PID PROGRAM...` becomes the program, which then shares its parent's fate.

It dies when the parent dies, even by SIGKILL, and is stopped while the parent is stopped. So one process id
stands for a whole member, and etcd never runs without its supervisor. Linux only.
"""

import ctypes
import os
import signal
import sys
import time

_PR_SET_PDEATHSIG = 1
_LOOK_EVERY_S = 0.02


def _die_with(parent: int) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def _mirror_stops(parent: int, program: int) -> None:
    """No process can catch its own SIGSTOP, so a third one has to watch."""
    stat, stopped = os.open(f"/proc/{parent}/stat", os.O_RDONLY), False
    while True:
        state = os.pread(stat, 512, 0).rpartition(b") ")[2][:1]
        if stopped != (state == b"T"):
            stopped = not stopped
            os.kill(program, signal.SIGSTOP if stopped else signal.SIGCONT)
        time.sleep(_LOOK_EVERY_S)


def _main() -> None:
    parent, program = int(sys.argv[1]), os.getpid()
    _die_with(parent)
    if os.fork() == 0:
        try:
            _die_with(program)
            _mirror_stops(parent, program)
        finally:
            os._exit(0)
    os.execv(sys.argv[2], sys.argv[2:])


if __name__ == "__main__":
    _main()
