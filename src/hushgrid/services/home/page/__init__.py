"""The home's own page: what it is doing and why, and its owner's controls."""
