"""The faults that are put around a real node."""
