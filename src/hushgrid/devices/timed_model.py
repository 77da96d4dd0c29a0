"""A limit on the time that an owner's own model may take, since its whole home waits for it."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from hushgrid.devices.adapters.port import DeviceProblem
from hushgrid.devices.models.model import Model

T = TypeVar("T")

LIMIT_S = 1.0
_STEPS = 20
"""We wait in steps, so that a pause of the whole process uses up only one."""


class TimedCalls:
    """Calls of one model. One that is late is left on its thread, and no other starts until it is over."""

    def __init__(self) -> None:
        self._late: threading.Thread | None = None

    def run(self, model: Model, work: Callable[[], T]) -> T:
        """Raises what `work` does, or `DeviceProblem` if it is late. Our own models never wait."""
        if type(model).__module__.startswith("hushgrid.devices.models."):
            return work()
        if self._late is None or not self._late.is_alive():
            outcome: Future[T] = Future()
            call = threading.Thread(target=_settle, args=(outcome, work), name="model", daemon=True)
            call.start()
            for _ in range(_STEPS):
                call.join(LIMIT_S / _STEPS)
                if outcome.done():
                    return outcome.result()
            self._late = call
        raise DeviceProblem(f"its model took over {LIMIT_S:g} s; it must not wait for anything")


def _settle(outcome: Future[T], work: Callable[[], T]) -> None:
    try:
        outcome.set_result(work())
    except Exception as error:
        outcome.set_exception(error)
    except BaseException as error:  # such as `SystemExit`
        outcome.set_exception(RuntimeError(f"it ended in {error!r}"))
