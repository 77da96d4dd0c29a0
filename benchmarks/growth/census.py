"""Adds up the objects that are reachable from some roots, by the attribute that holds them."""

import gc
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from types import ModuleType

import numpy as np


def census(roots: Iterable[object], is_outside: Callable[[object], bool] = lambda _: False) -> Counter[str]:
    """Returns bytes by owner, such as `Cell._history`. An object counts once, by the shortest way to it."""
    held: Counter[str] = Counter()
    queue = deque((type(root).__name__, root) for root in roots)
    seen = {id(root): root for _, root in queue}
    while queue:
        owner, each = queue.popleft()
        held[owner] += sys.getsizeof(each, 0)
        for name, part in _parts(each):
            if id(part) not in seen and not is_outside(part):
                seen[id(part)] = part
                queue.append((name or owner, part))
    return held


def risers(counts: Sequence[Counter[str]], least_bytes: int) -> Iterator[str]:
    """Describes the owners that gained so much from each census to the next, the most grown first."""
    for owner, _ in (counts[-1] - counts[0]).most_common():
        sizes = [each[owner] for each in counts]
        if np.diff(sizes).min() >= least_bytes:
            yield f"{owner}: {', '.join(f'{size:,}' for size in sizes)} bytes"


def is_the_projects(each: object) -> bool:
    module = each.__name__ if type(each) is ModuleType else type(each).__module__
    return str(module).startswith("hushgrid")


def _parts(each: object) -> Iterator[tuple[str, object]]:
    """Only the project's own modules and instances give their parts a name."""
    if is_the_projects(each):
        title = each.__name__ if type(each) is ModuleType else type(each).__name__
        yield from ((f"{title}.{key}", part) for key, part in getattr(each, "__dict__", {}).items())
    if type(each) is np.ndarray:
        yield "", each.base
    yield from (("", part) for part in gc.get_referents(each))
