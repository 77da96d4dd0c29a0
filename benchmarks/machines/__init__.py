"""Plays a scenario on many real machines. docs/real-machines.md is the guide."""
