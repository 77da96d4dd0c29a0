"""Doing the same work for many things on all cores, where the work holds keys, which can't be pickled."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from typing import Any, TypeVar

Thing = TypeVar("Thing")
Result = TypeVar("Result")

_FEWEST_FOR_PROCESSES = 4000
_forked: list[Callable[[int], Any]] = []


def map_in_forks(work: Callable[[Thing], Result], things: Sequence[Thing]) -> list[Result]:
    if len(things) < _FEWEST_FOR_PROCESSES:
        return list(map(work, things))
    _forked[:] = [lambda place: work(things[place])]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("fork")) as pool:
        return list(pool.map(_run_forked, range(len(things)), chunksize=256))


def _run_forked(place: int) -> Any:
    return _forked[0](place)
