"""Playing a scenario on local processes."""
