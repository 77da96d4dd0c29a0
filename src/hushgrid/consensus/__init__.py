"""The masked consensus protocol. No I/O."""
