"""The commands of `hushgrid` that need the testbed."""
