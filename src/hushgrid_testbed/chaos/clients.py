"""Outsiders that keep asking for the newest record: of each ledger member, and of each console.

No fault is aimed at them, so they also hear from members and consoles that are cut off from the rest.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from typing import Literal

import httpx
import msgspec
from prometheus_client.parser import text_string_to_metric_families

from hushgrid.ledger.location import LedgerConfig, open_reader
from hushgrid.protocol.ledger import Unavailable
from hushgrid_testbed.chaos.history import Sighting
from hushgrid_testbed.chaos.witness import true_time

_LEDGER_EVERY_S = 0.05
_CONSOLE_EVERY_S = 0.4
_CONSOLE_TIMEOUT_S = 2.0

RecoveryReply = tuple[int, str | None, float | None]
"""An interval, its hash and its price."""


def client_of(link: str, timeout_s: float) -> httpx.Client:
    """Returns a client of the console that has that link, with the link's token."""
    url, _, secret = link.partition("/?token=")
    headers = {"Authorization": f"Bearer {secret}"}
    return httpx.Client(base_url=url, headers=headers, timeout=timeout_s, trust_env=False)


class Clients:
    def __init__(self) -> None:
        self.newest = -1
        """The newest interval that any ledger member has shown."""
        self._seen: dict[str, list[Sighting]] = {}
        self._threads: list[threading.Thread] = []
        self._stopping = threading.Event()

    def start(self, ledger: LedgerConfig, console_links: Sequence[str]) -> None:
        members = [msgspec.structs.replace(ledger, endpoints=(url,)) for url in ledger.endpoints]
        for number, member in enumerate(members or [ledger]):
            self._spawn(self._read_ledger, f"ledger-{number}", member)
        for number, link in enumerate(console_links):
            self._spawn(self._read_console, f"console-{number}", link)

    def stop(self) -> list[Sighting]:
        self._stopping.set()
        for thread in self._threads:
            thread.join()
        return [sighting for seen in self._seen.values() for sighting in seen]

    def _spawn(self, read: Callable[..., None], *arguments: object) -> None:
        self._threads.append(threading.Thread(target=read, args=arguments, daemon=True))
        self._threads[-1].start()

    def _read_ledger(self, source: str, config: LedgerConfig) -> None:
        with closing(open_reader(config)) as reader:
            for asked_at in self._turns(_LEDGER_EVERY_S):
                with suppress(Unavailable):
                    head = reader.head()
                    answer = (head.interval, head.hash, head.price) if head else (-1, None, None)
                    self._keep(source, "ledger", asked_at, answer)
                    self.newest = max(self.newest, answer[0])

    def _read_console(self, source: str, link: str) -> None:
        with client_of(link, _CONSOLE_TIMEOUT_S) as http:
            for asked_at in self._turns(_CONSOLE_EVERY_S):
                with suppress(httpx.HTTPError):
                    shown = http.get("/api/schedule").raise_for_status().json()
                    if shown["hash"] is not None:  # or it is the last schedule, reissued
                        answer = shown["interval"], shown["hash"], shown["price"]
                        self._keep(source, "api", asked_at, answer)
                    families = text_string_to_metric_families(http.get("/metrics").raise_for_status().text)
                    gauges = {sample.name: sample.value for family in families for sample in family.samples}
                    if (interval := gauges.get("hushgrid_interval")) is not None:
                        answer = int(interval), None, gauges.get("hushgrid_price_per_mwh")
                        self._keep(source, "metrics", asked_at, answer)

    def _turns(self, every_s: float) -> Iterator[float]:
        """One more comes after the order to stop, so that the last record is seen."""
        while not self._stopping.wait(every_s):
            yield true_time()
        yield true_time()

    def _keep(
        self, source: str, via: Literal["ledger", "api", "metrics"], at: float, answer: RecoveryReply
    ) -> None:
        seen = self._seen.setdefault(f"{source} {via}", [])
        if [(old.interval, old.hash, old.price) for old in seen[-2:]] == [answer, answer]:
            seen.pop()
        seen.append(Sighting(source, at, true_time(), *answer, via))
