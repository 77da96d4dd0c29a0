"""Each process: its config and its disk, wired to a state machine."""
