"""A winter week on a SimBench grid. See `__main__`."""
