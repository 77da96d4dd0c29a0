"""Listening, dialling, and the socket options that make a dead link show.

Liveness is the kernel's business: keepalives are answered even while a peer's process is stalled, so only
a dead machine or a cut path ends a link, or a peer that leaves its full buffer unread for `silence_s`.
"""

import asyncio
import contextlib
import fcntl
import ipaddress
import socket
import ssl
import struct
import sys
import termios
from pathlib import Path

from hushgrid.system import lookups
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput

_BACKLOG = 2048  # a few seconds of handshakes: in a longer queue, callers give up before their turn
_CONNECT_S = 2.5  # the kernel's own retries grow too far apart after this
_KEEPALIVE_IDLE_S = 2
_TCP_RTO_MAX_MS = 44  # Linux 6.15
_TCP_INFO = struct.Struct("B51xI")  # of `struct tcp_info`: tcpi_state and tcpi_last_data_recv
_ESTABLISHED = 1


def listen(host: str, port: int) -> socket.socket:
    """An empty `host` is every interface."""
    both = not host and socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if both or ":" in host else socket.AF_INET
    listener = socket.create_server((host, port), family=family, backlog=_BACKLOG, dualstack_ipv6=both)
    listener.setblocking(False)
    return listener


def server_tls(certificate_file: Path | None, setting: str) -> ssl.SSLContext | None:
    """Returns a listener's TLS context, if it has a certificate. `setting` names that file in a config."""
    if certificate_file is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate_file)
    except OSError as error:
        where = f"{certificate_file}: `{setting}`"
        raise BadInput(f"{where} must hold a certificate and its key, in PEM: {error}") from error
    return context


def silent_for_s(tcp: socket.socket) -> float | None:
    """Since the peer's last bytes reached this machine, read or not. None if either end has closed."""
    try:
        state, silent_ms = _TCP_INFO.unpack(
            tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        )
    except OSError:
        return None
    return float(silent_ms) / 1000 if state == _ESTABLISHED else None


def unacknowledged_bytes(tcp: socket.socket) -> int:
    """Returns how many of those that were written to it the peer's machine has yet to confirm."""
    return int.from_bytes(fcntl.ioctl(tcp, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def default_listen(advertised: str) -> tuple[str, int]:
    host, port = parse_address(advertised)
    try:
        return host if ipaddress.ip_address(host).is_loopback else "", port
    except ValueError:
        return "127.0.0.1" if host == "localhost" else "", port


async def connect(address: str) -> socket.socket:
    """Raises `OSError`."""
    loop, failure = asyncio.get_running_loop(), OSError(f"{address} has no address")
    name, port = parse_address(address)
    for found in await lookups.awaited_addresses_of(name):
        with contextlib.ExitStack() as on_failure:
            try:
                tcp = on_failure.enter_context(
                    socket.socket(socket.AF_INET6 if ":" in found else socket.AF_INET)
                )
                tcp.setblocking(False)
                # Or the port that this end happens to get could keep a restarting node from listening.
                tcp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                async with asyncio.timeout(_CONNECT_S):
                    await loop.sock_connect(tcp, (found, port))
            except OSError as error:
                failure = error
                continue
            on_failure.pop_all()
            return tcp
    raise failure


def tune_tls(context: ssl.SSLContext) -> None:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # Where a system prefers P-384, a handshake costs three times as much. OpenSSL 3.5 is left to choose for
    # itself, because naming a curve would rule out its post-quantum exchange.
    if ssl.OPENSSL_VERSION_INFO < (3, 5):
        with contextlib.suppress(ssl.SSLError):  # Python 3.11.2 can't name it, and keeps the system's choice
            context.set_ecdh_curve("X25519")


def tune(tcp: socket.socket, silence_s: float) -> None:
    tcp.setblocking(False)
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_S)
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(silence_s * 1000))
    with contextlib.suppress(OSError):  # without it, a healed path just takes a little longer to be noticed
        tcp.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000)
