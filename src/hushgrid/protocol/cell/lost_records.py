"""What a cell's hosts say of the ledger's end: who holds nothing newer, and which newer records others show.

A cell only gathers this. The leader adds up the cells and decides: see `coordinator.ledger_check`.
"""

import heapq
import random
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Literal

from msgspec.structs import replace

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.delivery import BATCH
from hushgrid.protocol.record import Record, hash_of
from hushgrid.protocol.signing import (
    by_key_in_use,
    by_key_that_had_ended,
    claimed_by_key_in_use,
    claimed_record,
    is_countersigned,
    open_held_record,
    open_withdrawn_record,
    summary_of,
)
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership, sample_of
from hushgrid.system.errors import Rejected

Answer = Literal["nothing_newer", "empty", "ahead", "forked"]

_MOST_UNCHECKED_BYTES = 1 << 18
"""Of a claim that is not genuine. Its key may have been revoked, so it is passed on and its host counts.
A larger one could make the report too large to send."""
_MISSING_NAMED = 5
_ASKED_TO_TRACE = 8


@dataclass(eq=False)
class _Shown:
    """One record. Its copies may differ in who signed them, and in being excerpts."""

    record: Record
    signed: m.SignedRecord
    by_key_in_use: bool = False
    hosts: set[int] = field(default_factory=set)

    @property
    def place(self) -> tuple[int, bool, float]:
        return self.record.interval, self.by_key_in_use, self.record.committed_at

    def shown_by(self, agents: int) -> m.ShownRecord:
        return m.ShownRecord(self.record.interval, self.signed, len(self.hosts), agents)


class LostRecords:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._answers: dict[int, Answer] = {}
        """By host, also of those that have gone since."""
        self._summaries: dict[int, tuple[m.HelloSummary, m.Claim | None]] = {}
        """With the claim that each names, to be passed on."""
        self._have_run_since: set[int] = set()
        self._withdrawn: set[int] = set()
        """Those that hold nothing newer only because their newer records no longer count."""
        self._granted: dict[int, m.Claim] = {}
        self._offers: dict[int, list[m.SignedRecord]] = {}
        """Only each host's latest, so that none can fill the memory."""
        self._shown: dict[str, _Shown] = {}
        """By hash."""
        self._traced: dict[str, _Shown | None] = {}
        """By hash, those that lead to a record which the leader has named. Their keys may have ended."""
        self._version = membership.fleet.version
        self._witnesses: tuple[tuple[Fleet, Fleet], m.Witnesses] | None = None
        self._listed: tuple[int, list[m.ShownRecord]] | None = None
        """Both are kept until something changes, since they are asked for many times a second."""

    def hear(self, host: int, hello: m.Hello, orders: m.Orders) -> Answer:
        self._witnesses = self._listed = None
        if self._offers.pop(host, None):
            for shown in self._shown.values():
                shown.hosts.discard(host)
            self._shown = {name: shown for name, shown in self._shown.items() if shown.hosts}
        answer = self._answers[host] = self._answer(hello, orders)
        self._have_run_since.discard(host)
        if hello.has_run_since and answer == "nothing_newer":
            self._have_run_since.add(host)
        self._withdrawn.discard(host)
        if hello.reached > orders.next_interval and answer in ("nothing_newer", "empty"):
            self._withdrawn.add(host)
        self._granted.pop(host, None)
        granted = None if hello.records or answer == "forked" else hello.granted  # or it would count twice
        if granted and claimed_record(granted, self._membership):
            self._granted[host] = granted
        is_kept = host in self._granted or (
            hello.granted and _bytes_in(hello.granted) <= _MOST_UNCHECKED_BYTES
        )
        self._summaries[host] = summary_of(hello), hello.granted if is_kept else None
        if hello.records and answer != "forked":
            self._offers[host] = hello.records[: BATCH + 1]  # and its newest
            self._open(host)
            self._find_traced(host)
        return answer

    def hosts_with_records(self) -> set[int]:
        return {host for host, answer in self._answers.items() if answer == "ahead"} | self._offers.keys()

    def note_traced(self, headers: list[bytes]) -> None:
        if new := set(map(hash_of, headers)) - self._traced.keys():
            self._traced, self._listed = self._traced | dict.fromkeys(new), None
            for host in self._offers:
                self._find_traced(host)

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
            have_run = int(self._membership.fleet.host_sizes[list(self._have_run_since)].sum())
            granted, sampled = self._most_granted(), self._sampled()
            sizes = self._membership.fleet.host_sizes[list(self._withdrawn)]
            withdrawn = int(sizes.sum()), int((sizes > 0).sum())
            said = m.Witnesses(*counts, len(missing), named, have_run, granted, *sampled, *withdrawn)
            self._witnesses = fleets, said
        return self._witnesses[1]

    def _sampled(self) -> tuple[dict[int, m.HelloSummary], dict[bytes, m.Claim]]:
        summaries, claims = {}, {}
        for host in sorted(sample_of(self._membership).keys() & self._summaries.keys()):
            summaries[host], claim = self._summaries[host]
            if claim and (digest := summaries[host].granted):
                claims[digest] = claim
        return summaries, claims

    def _most_granted(self) -> list[tuple[int, m.Claim]]:
        granted = ((self._membership.fleet.size_of(host), claim) for host, claim in self._granted.items())
        return one_for_each_record(granted, self._membership)[: m.GRANTS_LISTED]

    def from_interval(self, first: int) -> list[m.ShownRecord]:
        """For each interval, the one that most agents' hosts show: of keys in use, and of other keys.

        Also the last to be written under a key in use, since the operator may have given up the others.
        And any that has been traced, but with no hosts: their number must not make up for an ended key.
        """
        if self._version != self._membership.fleet.version:
            self._version, self._shown, self._listed = self._membership.fleet.version, {}, None
            for host in self._offers:
                self._open(host)
        if self._listed is None or self._listed[0] != first:
            sizes = self._membership.fleet.host_sizes
            counted = [(int(sizes[list(each.hosts)].sum()), each) for each in self._shown.values()]
            counted = [pair for pair in counted if pair[1].record.interval >= first]
            counted.sort(key=lambda pair: pair[0])
            best = {(each.record.interval, each.by_key_in_use): (agents, each) for agents, each in counted}
            counted.sort(key=lambda pair: pair[1].record.committed_at)
            last = {each.record.interval: (agents, each) for agents, each in counted if each.by_key_in_use}
            listed = sorted({*best.values(), *last.values()}, key=lambda pair: pair[1].place)
            traced = [(0, each) for each in self._traced.values() if each and each.record.interval >= first]
            traced.sort(key=lambda pair: pair[1].place)
            self._listed = first, [each.shown_by(agents) for agents, each in listed[:BATCH] + traced[:BATCH]]
        return self._listed[1]

    def _answer(self, hello: m.Hello, orders: m.Orders) -> Answer:
        if hello.standing.next_interval <= orders.next_interval:
            if hello.standing.next_interval == orders.next_interval and hello.head_hash != orders.head_hash:
                return "forked"
            return "nothing_newer" if hello.head_hash else "empty"
        with suppress(Rejected):
            for signed in hello.records[:1]:
                if by_key_that_had_ended(signed, self._membership):
                    # Once it has this directory it drops them, unless its newest is under another key.
                    return "empty" if by_key_that_had_ended(hello.records[-1], self._membership) else "ahead"
                first = open_held_record(signed, self._membership)
                if first.interval == orders.next_interval and first.prev_hash != orders.head_hash:
                    return "forked"
        return "ahead"

    def _open(self, host: int) -> None:
        for signed in self._offers[host]:
            try:
                record = open_held_record(signed, self._membership)
            except Rejected:
                continue
            if record.status == "fresh" and not is_countersigned(record, self._membership):
                continue
            shown = self._shown.setdefault(record.hash, _Shown(record, signed))
            shown.hosts.add(host)
            if shown.record.excerpt and not record.excerpt:
                shown.record = record
            if not shown.by_key_in_use:
                shown.signed, shown.by_key_in_use = signed, by_key_in_use(signed, self._membership)
            shown.signed = replace(shown.signed, body=shown.record.body)  # only the header is signed

    def _find_traced(self, host: int) -> None:
        for signed in self._offers[host] if self._traced else ():
            with suppress(Rejected):
                name = hash_of(signed.body)
                if name in self._traced and (not (found := self._traced[name]) or found.record.excerpt):
                    self._traced[name] = _Shown(open_withdrawn_record(signed, self._membership), signed)


def _bytes_in(claim: m.Claim) -> int:
    return len(claim.record) + len(claim.took_part)


class Trace:
    """One batch of the chain that ends in a given hash. A few hosts are drawn, and none can falsify it."""

    def __init__(
        self, context: Context, membership: Membership, hosts: set[int], request: m.TraceChain, first: int
    ) -> None:
        self._context = context
        self._membership = membership
        self._request = request
        self._first = max(first, request.interval + 1 - BATCH)
        self._shown: dict[str, Record] = {}
        self._asked: dict[int, m.Summon] = {}
        self._over_at = context.now() + timeouts.PROMPT_HELLO_S
        for host in random.Random(context.nonce()).sample(sorted(hosts), min(len(hosts), _ASKED_TO_TRACE)):
            self._ask(host, self._first)

    def hear(self, host: int, hello: m.Hello) -> None:
        """One that had no room for the whole batch is asked for the rest."""
        if host not in self._asked or hello.nonce != self._asked[host].nonce:
            return
        first = reached = self._asked.pop(host).records_from
        with suppress(Rejected):
            for signed in hello.records[:BATCH]:
                record = open_withdrawn_record(signed, self._membership)
                self._shown[record.hash], reached = record, record.interval + 1
        if first < reached <= self._request.interval:
            self._ask(host, reached)

    def reply(self) -> m.Traced | None:
        earlier = {name: record.prev_hash for name, record in self._shown.items()}
        chain = [self._shown[name] for name in leading_to(self._request.hash, earlier)[:-1] if name]
        is_whole = len(chain) > self._request.interval - self._first
        if is_whole or not self._asked or self._context.now() >= self._over_at:
            return m.Traced([record.header for record in chain[:BATCH]])
        return None

    def _ask(self, host: int, first: int) -> None:
        self._asked[host] = m.Summon(first, self._context.nonce())
        self._context.send([Peer("host", host)], self._asked[host])


def one_for_each_record(
    granted: Iterable[tuple[int, m.Claim]], membership: Membership
) -> list[tuple[int, m.Claim]]:
    """Claims with their agents, the most first.

    A thief of a replaced key can sign a true record with other details. So of a record's claims one by a key
    in use is chosen, or else the one that most agents' hosts show.
    """
    by_record: Counter[bytes] = Counter()
    by_signature: Counter[bytes] = Counter()
    claims = {}
    for count, claim in granted:
        by_record[claim.record] += count
        by_signature[claim.signature] += count
        claims[claim.signature] = claim
    ranked = sorted(
        claims.values(), key=lambda it: (claimed_by_key_in_use(it, membership), by_signature[it.signature])
    )
    chosen = {claim.record: claim for claim in ranked}
    return [(count, chosen[record]) for record, count in by_record.most_common()]


def leading_to(last: str | None, earlier: Mapping[str, str | None]) -> list[str | None]:
    """Hashes, from `last` backwards. The list ends with the first that `earlier` lacks."""
    chain = [last]
    while (link := chain[-1]) is not None and link in earlier and len(chain) <= len(earlier):
        chain.append(earlier[link])
    return chain
