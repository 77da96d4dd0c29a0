"""Messages, the record, and each role as a state machine. No I/O."""
