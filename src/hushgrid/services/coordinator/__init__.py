"""The process that leads intervals and commits their records."""
