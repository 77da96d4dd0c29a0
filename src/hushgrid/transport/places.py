"""A bounded number of places for connections, shared so that a crowd pushes out only its own. No I/O."""

from collections.abc import Hashable, Iterator
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)


class Places(Generic[T]):
    """Each holder belongs to a group, such as the address that it calls from."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._group_of: dict[T, str] = {}
        self._oldest_first: dict[str, dict[T, None]] = {}

    def __iter__(self) -> Iterator[T]:
        """Holders may leave meanwhile."""
        return iter(list(self._group_of))

    def group_of(self, holder: T) -> str:
        return self._group_of[holder]

    def take(self, holder: T, group: str) -> T | None:
        """If all places are taken, the oldest holder of the largest group loses its own, and is returned."""
        pushed_out = None
        if len(self._group_of) >= self._limit:
            pushed_out = next(iter(max(self._oldest_first.values(), key=len)))
            self.leave(pushed_out)
        self._group_of[holder] = group
        self._oldest_first.setdefault(group, {})[holder] = None
        return pushed_out

    def leave(self, holder: T) -> None:
        """Does nothing if it has no place."""
        group = self._group_of.pop(holder, None)
        if group is not None:
            del self._oldest_first[group][holder]
            if not self._oldest_first[group]:
                del self._oldest_first[group]
