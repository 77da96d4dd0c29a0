"""Clear an electricity market across many homes without seeing any home's usage."""
