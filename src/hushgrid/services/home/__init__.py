"""The process in one home: a host of one agent, whose equipment is real."""
