"""The encrypted copies of their setpoints that hosts leave with their cell, and get back after a restart."""

_BYTES_A_HOST = 352
_BYTES_AN_AGENT = 160
_SIZES = 5
_LEAST_BYTES = 1024


def copy_sizes(agents: int) -> list[int]:
    """Returns the sizes that a host's copy may have. The least holds a home of about twenty devices."""
    usual = _BYTES_A_HOST + _BYTES_AN_AGENT * agents
    return [max(_LEAST_BYTES, usual << doubled) for doubled in range(_SIZES)]


class Copies:
    """They outlast a leader's spell. A real process also saves them: see `services.saved_copies`."""

    def __init__(self) -> None:
        self.by_host: dict[int, bytes] = {}
        self._may_have_restarted: set[int] = set()

    def keep(self, host: int, copy: bytes, agents: int) -> None:
        if 0 < len(copy) <= copy_sizes(agents)[-1]:
            self.by_host[host] = copy
            self._may_have_restarted.discard(host)

    def recall(self, saved: dict[int, bytes]) -> None:
        """Takes those of an earlier process. Any of their hosts may have restarted since."""
        self.by_host |= saved
        self._may_have_restarted.update(saved)

    def note_link(self, host: int) -> None:
        self._may_have_restarted.add(host)

    def to_return(self, host: int) -> bytes:
        """Returns a host's copy, unless it has had the same link since it sent that."""
        return self.by_host.get(host, b"") if host in self._may_have_restarted else b""
