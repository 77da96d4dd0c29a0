"""The native module, built if need be."""

from typing import TYPE_CHECKING

from .build import load

if TYPE_CHECKING:
    from . import _native as native
else:
    native = load()

__all__ = ["native"]
