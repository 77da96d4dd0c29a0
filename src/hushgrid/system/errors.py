"""The error that users are meant to see, and the one that a peer can cause."""


class BadInput(Exception):
    """A file or argument is wrong. The message says which, where, and what to fix."""


class Rejected(Exception):
    """A message was dropped. The argument is a short fixed reason, fit to be a counter's label."""
