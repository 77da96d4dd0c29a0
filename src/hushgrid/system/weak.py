"""Callbacks that make no reference cycle, so that their owner is freed without the garbage collector."""

import weakref
from collections.abc import Callable
from types import MethodType
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


def weakly(method: Callable[P, T]) -> Callable[P, T]:
    """Returns the bound method, which no longer keeps its object alive. Only that object should hold it."""
    assert isinstance(method, MethodType)
    return MethodType(method.__func__, weakref.proxy(method.__self__))
