"""Reads the directories of formats 1 to 8."""

from hushgrid.fleet.directory.flat import open_flat

__all__ = ["open_flat"]
