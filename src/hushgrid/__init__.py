"""Clear an electricity market across many homes without seeing any home's usage."""

__version__ = "0.2.0"
