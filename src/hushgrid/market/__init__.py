"""Bids, prices and setpoints. No I/O."""
