"""Calls to etcd's JSON gateway, on whichever member answers.

A paused or black-holed member looks just like a slow one, so the first attempt on each member is short, and
each later lap over the members is twice as patient. A call may therefore take effect more than once, and
late: send only what is safe to repeat. On slow disks even the last lap is too short for a write, so the next
write starts with the patience that the last one needed.
"""

import base64
import ssl
import time
from collections.abc import Sequence
from contextlib import suppress
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Any

import httpcore
import httpx
import msgspec

from hushgrid.protocol.ledger import Unavailable
from hushgrid.system import lookups
from hushgrid.system.errors import BadInput
from hushgrid.system.files import Watch

_PAUSE_BETWEEN_LAPS_S = 0.05
_WRITES = ("kv/txn", "kv/put", "lease/grant")
_FIRST_ATTEMPT_S = 0.4
_SLOWEST_WRITE_S = 2.0
_FAILURES = httpx.HTTPError, OSError, ValueError, msgspec.DecodeError
_FINAL_CODES = {3, 5}
"""The gRPC codes for which every member would give the same answer."""
_REFUSING_CODES = {7, 8, 9, 16}
"""These may be one member's own, as when it is a learner. They stand only if no other does better."""


class Refused(Unavailable):
    """The cluster answered, and said no."""


class _RefusedByOne(Refused):
    """Another member may yet say yes."""


def encoded(data: bytes | str) -> str:
    return base64.b64encode(data.encode() if isinstance(data, str) else data).decode()


def client_context(ca_file: Path | None, cert_file: Path | None, key_file: Path | None) -> ssl.SSLContext:
    """Trusts only the given authority. New connections take up a certificate that has been replaced."""
    context = _RenewedContext(ssl.PROTOCOL_TLS_CLIENT)
    context.files = ca_file, cert_file, key_file
    context.watch = Watch(*filter(None, context.files))
    context.current = _read_context(*context.files)
    return context


class _RenewedContext(ssl.SSLContext):
    files: tuple[Path | None, Path | None, Path | None]
    watch: Watch
    current: ssl.SSLContext

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        if self.watch.changed():
            with suppress(BadInput):  # if they are half copied, they will change again
                self.current = _read_context(*self.files)
        if name := options.get("server_hostname"):
            options["server_hostname"] = name.rstrip(".")  # TLS allows no final dot
        return self.current.wrap_socket(*arguments, **options)


def _read_context(ca_file: Path | None, cert_file: Path | None, key_file: Path | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        if ca_file:
            context.load_verify_locations(ca_file)
        if cert_file:
            context.load_cert_chain(cert_file, key_file)
    except OSError as error:
        raise BadInput(f"the ledger's TLS files ({ca_file}, {cert_file}, {key_file}): {error}") from error
    return context


def http_client(context: ssl.SSLContext, endpoints: Sequence[str] = ()) -> httpx.Client:
    """It starts to look up the names in `endpoints`, so that none is unknown when another member fails."""
    for url in endpoints:
        with suppress(httpx.InvalidURL):
            lookups.begin(httpx.URL(url).host)
    return httpx.Client(transport=_Transport(context), trust_env=False)


class _Transport(httpx.HTTPTransport):
    def __init__(self, context: ssl.SSLContext) -> None:
        self._pool = httpcore.ConnectionPool(
            context, max_connections=32, keepalive_expiry=60, network_backend=_Dialler()
        )


class _Dialler(httpcore.SyncBackend):
    """It goes by `lookups`, since no timeout would end the library's own look-up of a name."""

    def connect_tcp(
        self, host: str, port: int, timeout: float | None = None, *arguments: Any, **options: Any
    ) -> httpcore.NetworkStream:
        try:
            *others, last = lookups.addresses_of(host, timeout)
        except OSError as error:
            kind = httpcore.ConnectTimeout if isinstance(error, TimeoutError) else httpcore.ConnectError
            raise kind(str(error)) from error
        for address in others:
            with suppress(httpcore.ConnectError, httpcore.ConnectTimeout):
                return super().connect_tcp(address, port, timeout, *arguments, **options)
        return super().connect_tcp(last, port, timeout, *arguments, **options)


class Gateway:
    """Safe to share between threads."""

    def __init__(self, client: httpx.Client, endpoints: Sequence[str], first: int = 0) -> None:
        self._client = client
        self.endpoints = [url.rstrip("/") for url in endpoints]
        self._own = self._preferred = first % len(endpoints)
        """Its own member is the one that it asks at first, which should be at its site."""
        self._silent: set[int] = set()
        """The members that gave no answer when they were last asked."""
        self._write_patience_s = 0.0
        self.connection: object = None
        """The one that brought the last answer."""

    @property
    def member(self) -> str:
        """The endpoint that last answered, which is asked first."""
        return self.endpoints[self._preferred]

    def call(
        self, method: str, request: object, *, within_s: float = 4.0, attempt_s: float = _FIRST_ATTEMPT_S
    ) -> Any:
        """`method` is a path under /v3/, such as "kv/range". Raises `Unavailable`."""
        deadline = time.monotonic() + within_s
        body = msgspec.json.encode(request)
        problems: dict[str, str] = {}
        if is_write := method in _WRITES:
            attempt_s = max(attempt_s, self._write_patience_s)
        while True:
            start, anyone_there, refusal = self._preferred, False, None
            for step in range(len(self.endpoints)):
                at = (start + step) % len(self.endpoints)
                url, left_s = self.endpoints[at], deadline - time.monotonic()
                if left_s <= 0:
                    if is_write:
                        self._write_patience_s = _SLOWEST_WRITE_S
                    raise refusal or _no_answer(problems)
                try:
                    answer = self._post(f"{url}/v3/{method}", body, min(attempt_s, left_s))
                except _RefusedByOne as error:
                    refusal = error
                except _FAILURES as error:
                    problems[url] = str(error) or type(error).__name__
                    anyone_there |= not isinstance(error, httpx.ConnectError)
                    self._preferred = (at + 1) % len(self.endpoints)
                    self._silent.add(at)
                else:
                    self._preferred = at
                    self._silent.discard(at)
                    if is_write:
                        took_s = left_s - (deadline - time.monotonic())
                        self._write_patience_s = min(2 * took_s, _SLOWEST_WRITE_S)
                    return answer
            if refusal or not anyone_there:
                raise refusal or _no_answer(problems)
            attempt_s *= 2
            time.sleep(_PAUSE_BETWEEN_LAPS_S)

    def write_once(self, transaction: object) -> Any:
        """Makes one attempt, on the open connection to the member that last answered.

        So it can't reach a process that has started since. Raises `Unavailable`.
        """
        url, body = self.member, msgspec.json.encode(transaction)
        try:
            response = self._client.post(
                f"{url}/v3/kv/txn", content=body, timeout=_SLOWEST_WRITE_S, extensions={"trace": _never_dial}
            )
            return self._answer_in(response)
        except _RefusedByOne:
            self.pass_over()
            raise
        except _FAILURES as error:
            self.pass_over()
            raise _no_answer({url: str(error) or type(error).__name__}) from error

    def metrics(self, url: str) -> str:
        """Returns a member's page of metrics."""
        return self._get(url, "metrics").text

    def clock(self, url: str) -> float:
        """Returns the Unix time at a member, rounded down to a second."""
        try:
            return parsedate_to_datetime(self._get(url, "version").headers.get("date", "")).timestamp()
        except ValueError as error:
            raise _no_answer({url: "it tells no date"}) from error

    def _get(self, url: str, page: str) -> httpx.Response:
        """It is patient only with the member that last answered."""
        timeout_s = _SLOWEST_WRITE_S if url == self.member else _FIRST_ATTEMPT_S
        try:
            return self._client.get(f"{url}/{page}", timeout=timeout_s)
        except _FAILURES as error:
            raise _no_answer({url: str(error) or type(error).__name__}) from error

    def pass_over(self, and_the_silent: bool = False) -> None:
        """Asks another member next time."""
        others = [(self._preferred + step) % len(self.endpoints) for step in range(1, len(self.endpoints))]
        self._preferred = min(others, key=lambda at: and_the_silent and at in self._silent, default=0)

    @property
    def is_at_its_own(self) -> bool:
        return self._preferred == self._own

    def go_back(self) -> None:
        """Asks its own member next time."""
        self._preferred = self._own

    def _post(self, url: str, body: bytes, timeout_s: float) -> Any:
        return self._answer_in(self._client.post(url, content=body, timeout=timeout_s))

    def _answer_in(self, response: httpx.Response) -> Any:
        answer = msgspec.json.decode(response.content, type=dict) if response.content[:1] == b"{" else None
        if answer is None:
            raise ValueError(f"HTTP {response.status_code}, not from etcd's JSON gateway")
        if response.status_code == 200 and "error" not in answer:
            self.connection = response.extensions.get("network_stream")
            return answer
        if answer.get("code") in _FINAL_CODES | _REFUSING_CODES:
            kind = Refused if answer["code"] in _FINAL_CODES else _RefusedByOne
            raise kind(f"etcd refused: {answer.get('message')}")
        raise ValueError(str(answer.get("message") or answer.get("error")))


def _never_dial(event: str, _: object) -> None:
    if event == "connection.connect_tcp.started":
        raise ConnectionResetError("the connection has ended")


def _no_answer(problems: dict[str, str]) -> Unavailable:
    details = "; ".join(f"{url}: {problem}" for url, problem in sorted(problems.items()))
    return Unavailable(f"no etcd member answered with a quorum behind it ({details})")
