"""What a cell's hosts say of the ledger's end: who holds nothing newer, and which newer records others show.

A cell only gathers this. The leader adds up the cells and decides: see `coordinator.ledger_check`.
"""

import heapq
import random
from collections import defaultdict
from collections.abc import Iterable, Mapping, Set
from contextlib import suppress
from itertools import islice
from typing import Literal, NamedTuple

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.record import BadRecord, Record, hash_of, parse_record
from hushgrid.protocol.signing import may_be_true, open_records, proof_of, summary_of
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

Answer = Literal["nothing_newer", "empty", "ahead", "forked"]

_MISSING_NAMED = 5
_ASKED_TO_TRACE = 8


class _Opened(NamedTuple):
    """The records that hosts show, and that may be true by that fleet's directory."""

    fleet: Fleet
    by_host: dict[int, Record]
    ranked: list[Record]


class LostRecords:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._answers: dict[int, Answer] = {}
        """By host, also of those that have gone since."""
        self._summaries: dict[int, m.HelloSummary] = {}
        self._shown: dict[int, bytes] = {}
        """By host, the newest record of each that is ahead."""
        self._witnesses: tuple[tuple[Fleet, Fleet], m.Witnesses] | None = None
        self._checked: _Opened | None = None
        """Both are kept until something changes, since they are asked for many times a second."""

    def hear(self, host: int, hello: m.Hello, orders: m.Orders) -> Answer:
        answer = self._answers[host] = _answer(hello, orders)
        self._summaries[host] = summary_of(hello)
        self._witnesses = None
        if self._shown.pop(host, None) or answer == "ahead":
            self._checked = None
        if answer == "ahead" and hello.records:
            self._shown[host] = hello.records[0]
        return answer

    def start_from(self, next_intervals: Mapping[int, int]) -> set[int]:
        """Keeps for a new leader only the word of these hosts, if they are on this chain. Returns those."""
        self._answers = {
            host: "nothing_newer" if next_interval else "empty"
            for host, next_interval in next_intervals.items()
            if self._answers.get(host) in ("nothing_newer", "empty")
        }
        self._summaries, self._shown = {}, {}
        self._witnesses = self._checked = None
        return {*self._answers}

    def witnesses(self, cell: Fleet) -> m.Witnesses:
        fleets = cell, self._membership.fleet
        if self._witnesses is None or self._witnesses[0] != fleets:
            agents: defaultdict[Answer | None, int] = defaultdict(int)
            missing = {}
            for host, size in zip(cell.host_numbers, cell.host_sizes.tolist(), strict=True):
                agents[answer := self._answers.get(host)] += size
                if size and answer not in ("nothing_newer", "empty"):
                    missing[host] = size
            named = heapq.nlargest(_MISSING_NAMED, missing, key=missing.__getitem__)
            counts = agents["nothing_newer"], agents["empty"], agents["ahead"], agents["forked"]
            in_sample = sorted(self._membership.fleet.sample.keys() & self._summaries.keys())
            sampled = {host: self._summaries[host] for host in in_sample}
            self._witnesses = fleets, m.Witnesses(*counts, len(missing), named, sampled)
        return self._witnesses[1]

    def heads(self, first: int) -> list[bytes]:
        """Returns the headers that hosts show from that interval on: the best proved, and then the newest."""
        later = (each.header for each in self._opened().ranked if each.interval >= first)
        return [*islice(later, m.HEADS_LISTED)]

    def to_ask_for_records(self, connected: Set[int], draw: random.Random) -> list[int]:
        """Returns a few of the hosts that are ahead. Those that hold records whole come first."""
        ahead = sorted(host for host in connected if self._answers.get(host) == "ahead")
        whole = {host for host, record in self._opened().by_host.items() if not record.excerpt}
        draw.shuffle(ahead)
        return sorted(ahead, key=lambda host: host not in whole)[:_ASKED_TO_TRACE]

    def _opened(self) -> _Opened:
        """Checks the records again under each directory, since a newer one may list their keys."""
        if self._checked is None or self._checked.fleet is not self._membership.fleet:
            by_body = {}
            for body in set(self._shown.values()):
                with suppress(Rejected):
                    [by_body[body]] = open_records([body], self._membership, may_be_true)
            by_host = {host: by_body[body] for host, body in self._shown.items() if body in by_body}
            ranked = sorted(
                {each.header: each for each in by_host.values()}.values(),
                key=lambda each: (proof_of(each, self._membership), each.interval),
                reverse=True,
            )
            self._checked = _Opened(self._membership.fleet, by_host, ranked)
        return self._checked


def _answer(hello: m.Hello, orders: m.Orders) -> Answer:
    if hello.standing.next_interval > orders.next_interval:
        return "ahead"
    if hello.standing.next_interval == orders.next_interval and hello.head_hash != orders.head_hash:
        return "forked"
    return "nothing_newer" if hello.head_hash else "empty"


class Trace:
    """Asks a few hosts for one batch of the chain that ends in a given hash. None can falsify it."""

    def __init__(self, context: Context, hosts: list[int], request: m.TraceChain, first: int) -> None:
        self._context = context
        self._request = request
        self._summons = m.Summon(first, context.nonce(), records_through=request.interval)
        self._missing = set(hosts)
        self._chain: list[Record] = []
        self._over_at = context.now() + timeouts.PROMPT_HELLO_S
        context.send([Peer("host", host) for host in hosts], self._summons)

    def hear(self, host: int, hello: m.Hello) -> None:
        if host in self._missing and hello.nonce == self._summons.nonce:
            self._missing.remove(host)
            self._chain = self._chain or leading_to(self._request.hash, hello.records)

    def reply(self) -> m.Traced | None:
        if self._chain or not self._missing or self._context.now() >= self._over_at:
            return m.Traced(m.one_batch(record.body for record in self._chain))
        return None


def leading_to(last: str, bodies: Iterable[bytes]) -> list[Record]:
    """Returns the record with that hash and those before it, as far as they are among these, and whole."""
    by_hash = defaultdict(list)
    for body in bodies:
        by_hash[hash_of(body)].append(body)
    chain: list[Record] = []
    while record := _first_whole(by_hash.pop(last, [])):
        chain.append(record)
        last = record.prev_hash or ""
    return chain


def _first_whole(copies: list[bytes]) -> Record | None:
    for body in copies:
        with suppress(BadRecord):
            if not (record := parse_record(body)).excerpt:
                return record
    return None
