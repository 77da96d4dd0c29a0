"""Work that is a series of waits. It is a generator, which yields when it must wait for the next `Tick`."""

from collections.abc import Callable, Generator
from typing import TypeVar

from hushgrid.protocol.step import Context, Job

T = TypeVar("T")
Work = Generator[None, None, T]
"""It yields while it waits, and then returns its result."""


def until(is_over: Callable[[], object]) -> Work[None]:
    while not is_over():
        yield


def sleep(context: Context, seconds: float, unless: Callable[[], object] = lambda: False) -> Work[None]:
    wake_at = context.now() + seconds
    yield from until(lambda: unless() or context.now() >= wake_at)


def result_of(job: Job[T]) -> Work[T]:
    yield from until(lambda: job.done)
    return job.result()


def advance(work: Work[T]) -> T | None:
    """Lets it go on until it next waits. Returns its result, once."""
    try:
        next(work)
    except StopIteration as done:
        result: T = done.value
        return result
    return None
