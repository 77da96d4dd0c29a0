"""`python -I -S tether.py PARENT PROGRAM ARGUMENT...` becomes PROGRAM, and dies when PARENT does.

The kernel sends the SIGKILL, so it works on a paused or stalled program and when the parent is itself
killed. Strictly it follows the parent's thread that started it, so that thread must stay alive.
"""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != int(sys.argv[1]):
        sys.exit("the launcher has already gone")
    os.execvp(sys.argv[2], sys.argv[2:])
