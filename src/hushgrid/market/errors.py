"""The one error that users are meant to see."""


class BadInput(Exception):
    """A file or argument is wrong. The message says which, where, and what to fix."""
