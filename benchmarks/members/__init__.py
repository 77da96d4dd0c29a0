"""A running market's members join, move and replace their boxes, and are then paid for an event."""
