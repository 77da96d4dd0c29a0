"""Releases that the board signs, and boxes that install them by themselves. See docs/upgrades.md."""
