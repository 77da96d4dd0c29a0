"""Who may see the page: a client on the home network, under one of the home's names, with the password."""

import hmac
import ipaddress
import math
import re
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterable

SESSION_S = 30 * 86_400
_MAX_SESSIONS = 32
_GUESSES_PER_S = 300.0
_GUESSES_EACH = 5
_GUESSES_IN_ALL = 25
"""Within that time. The second is for a guesser that changes its address."""
_HOME_NETWORKS = [
    ipaddress.ip_network(network)
    for network in (
        *("127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "169.254.0.0/16"),
        *("::1/128", "fc00::/7", "fe80::/10"),
    )
]
_HOST = re.compile(r"(?:\[[0-9a-f:.]+\]|([a-z0-9_.-]+?)\.?)(?::[0-9]{1,5})?")
_OWN_NAME = re.compile(r"[0-9.]+|[^.]+|.+\.(local|lan|internal|home\.arpa)")


def is_at_home(client: str) -> bool:
    try:
        address = ipaddress.ip_address(client)
    except ValueError:
        return False
    return any(address in network for network in _HOME_NETWORKS)


def is_own_name(host: str, names: Iterable[str]) -> bool:
    """Of a Host header. A web site can point a name of its own at the home, but none of these."""
    if (match := _HOST.fullmatch(host.lower())) is None:
        return False
    return match[1] is None or bool(_OWN_NAME.fullmatch(match[1])) or match[1] in map(str.lower, names)


class Sessions:
    """They are kept in memory, so a restart ends them all, as a new password must."""

    def __init__(self, password: str, now: Callable[[], float] = time.monotonic) -> None:
        self._password = password.encode()
        self._now = now
        self._sessions: deque[tuple[str, float]] = deque(maxlen=_MAX_SESSIONS)
        self._guesses: deque[tuple[str, float]] = deque(maxlen=_GUESSES_IN_ALL)

    def wait_s(self, client: str) -> int:
        """Until it may try a password again."""
        own = [at for guesser, at in self._guesses if guesser == client]
        everyone = [at for _, at in self._guesses]
        limits = (own, _GUESSES_EACH), (everyone, _GUESSES_IN_ALL)
        since = max((times[-most] for times, most in limits if len(times) >= most), default=None)
        return 0 if since is None else max(0, math.ceil(since + _GUESSES_PER_S - self._now()))

    def open(self, client: str, password: str) -> str | None:
        """A new session's token, if the password is right."""
        if not hmac.compare_digest(password.encode(), self._password):
            self._guesses.append((client, self._now()))
            return None
        token = secrets.token_urlsafe(32)
        self._sessions.append((token, self._now() + SESSION_S))
        return token

    def is_open(self, token: str) -> bool:
        live = (known for known, ends_at in self._sessions if self._now() < ends_at)
        return any(hmac.compare_digest(token.encode(), known.encode()) for known in live)

    def close(self, token: str) -> None:
        self._sessions = deque((each for each in self._sessions if each[0] != token), _MAX_SESSIONS)
