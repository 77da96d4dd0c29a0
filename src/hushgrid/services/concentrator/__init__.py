"""A concentrator's process. It runs cells for the leader."""
