"""Scenarios, launcher, faults, simulator, checker and attacks. Only the CLI imports it."""
