"""The native module, built if need be."""

from typing import TYPE_CHECKING

from hushgrid.proof import curve

from .build import load

if TYPE_CHECKING:
    from . import _native as native
else:
    native = load()
    native.keep_portable(curve.PORTABLE)

__all__ = ["native"]
