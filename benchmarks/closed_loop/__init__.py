"""A day in which setpoints move the homes, and the homes move the next bids. See docs/closed-loop.md."""
