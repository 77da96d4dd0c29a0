"""How each kind of equipment bids."""
