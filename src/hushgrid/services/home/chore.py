"""Work that may wait for the disk, done on a thread of its own so that it holds up no device."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait


class Chore:
    """Each piece of its work makes the earlier ones needless. One thread at a time may call it."""

    def __init__(self, name: str) -> None:
        self._worker = ThreadPoolExecutor(1, name)
        self._open: list[Future[None]] = []

    def do(self, work: Callable[[], None]) -> None:
        """Returns at once. Raises what any earlier work has raised."""
        earlier, self._open = self._open, []
        for future in earlier:
            if future.done():
                future.result()
            elif not future.cancel():
                self._open.append(future)
        self._open.append(self._worker.submit(work))

    def finish(self) -> None:
        """Waits for the latest work."""
        wait(self._open)
