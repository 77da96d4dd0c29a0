"""`hushgrid run --field`: every agent is a host of its own, and a few processes emulate them all."""
