"""`python -m hushgrid.console CONFIG [PARENT]`: serves that coordinator's or auditor's console.

It runs at low priority, so that clearing comes first, and ends when the process that started it ends.
That process may give its own id as PARENT, in case it dies before this one has had time to look.
"""

import os
import sys
import threading
import time
from pathlib import Path

from hushgrid.console.server import serve
from hushgrid.system.errors import BadInput

_NICENESS = 10
_PARENT_CHECK_S = 0.2


def _end_with(parent: int) -> None:
    while os.getppid() == parent:
        time.sleep(_PARENT_CHECK_S)
    os._exit(0)  # each of its writes is whole or not made, so it has nothing to finish


def main() -> int:
    if len(sys.argv) not in (2, 3):
        print("usage: python -m hushgrid.console CONFIG [PARENT]", file=sys.stderr)
        return 2
    parent = int(sys.argv[2]) if sys.argv[2:] else os.getppid()
    threading.Thread(target=_end_with, args=(parent,), daemon=True).start()
    os.nice(_NICENESS)  # only now: at low priority on a busy machine, the imports took over 40 s
    try:
        serve(Path(sys.argv[1]))
    except BadInput as error:
        print(f"hushgrid console: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
