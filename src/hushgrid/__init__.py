"""Economic dispatch across many homes, by masked ratio consensus on a directed graph."""

from typing import TYPE_CHECKING

from hushgrid.system.release import RELEASE, needs_extra

__version__ = RELEASE

if TYPE_CHECKING:
    from hushgrid_testbed.clearing import Clearing as Clearing
    from hushgrid_testbed.clearing import NotCleared as NotCleared
    from hushgrid_testbed.clearing import clear as clear
else:

    def __getattr__(name):
        """Imports the simulator only when it is asked for, since no node needs it."""
        if name not in ("clear", "Clearing", "NotCleared"):
            raise AttributeError(f"module 'hushgrid' has no attribute {name!r}")
        try:
            from hushgrid_testbed import clearing
        except ModuleNotFoundError as error:
            raise ImportError(f"hushgrid.{name} {needs_extra('testbed')}") from error
        return getattr(clearing, name)
