"""The schedule at the grid connection: what the operator has nominated for each period."""
