"""A device's side of the protocol, for all the agents of one host."""
