"""The coordinator's side of the protocol. It never sees a bid."""
