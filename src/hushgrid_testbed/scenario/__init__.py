"""Stand-in fleets: their format, and making them."""
