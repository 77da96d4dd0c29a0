"""Scenarios, clusters, faults, the simulator, the checker and the attacks. The product never imports it."""
