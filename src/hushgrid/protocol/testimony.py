"""What the hosts say of the ledger's end, as far as their own signatures bear it out.

Nobody has time to check 400,000 of those, so only those of `Fleet.sample` are checked. A host that signs
badly counts as silent. A leader holds its concentrators' counts to this, and the auditor holds the leader's.
"""

from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import BadRecord, Record, parse_header
from hushgrid.protocol.signing import hello_statement, is_signed_by
from hushgrid.protocol.world import Membership

_SPELLS_A_CHALLENGE = 1 << 24


@dataclass(frozen=True)
class Testimony:
    """What the hosts have said of the ledger's end. The numbers count agents."""

    nothing_newer: int = 0
    empty: int = 0
    """Their hosts hold no record at all."""
    missing: int = 0
    """All the others."""
    on_the_largest_missing_host: int = 0
    can_clear_without_the_missing: bool = False
    shows_a_later_record: bool = False
    """A host has a genuine one, and nobody has those that lead to it."""
    has_unlisted_host: bool = False
    """One has called that the directory lacks."""
    have_all_answered: bool = False
    """Each holds nothing newer, or is on another chain."""


def spell_for(challenge: int, nonce: int) -> int:
    """Returns a number for hosts to sign, which shows that they signed after the auditor's challenge."""
    return challenge ^ (nonce % _SPELLS_A_CHALLENGE) if challenge else nonce


def is_a_repeat(record: Record, last: Record | None) -> bool:
    """Returns whether it is stale, and has nothing that a device could take for a new schedule."""
    schedule = (last.price, last.homes_kw, last.generators) if last else (None, 0.0, {})
    has_prices = (record.price_lo, record.price_hi, record.fill) != (None, None, None)
    is_stale = record.status == "stale" and not has_prices
    return is_stale and (record.price, record.homes_kw, record.generators) == schedule


class SampledHellos:
    """The sample's answers to one leader's summons, as it takes over after the record `head`."""

    def __init__(self, membership: Membership, spell: int, head: Record | None, head_is: str) -> None:
        self._membership = membership
        self._head = head
        self.spell = spell
        self._first = head.interval + 1 if head else 0
        self._head_hash = head.hash if head else None
        self.head_is = head_is
        self._heard: dict[int, m.HelloSummary] = {}
        self.genuine: dict[int, m.HelloSummary] = {}
        """Both by host."""
        self._is_head_held = False
        self._repeated: set[tuple[int, str | None]] = set()
        """The ends of the chain, each a next interval and a hash, since which it has no new schedule."""

    def trace(self, earlier: Iterable[bytes]) -> None:
        """Follows the hashes back from the head through these headers, as far as they are stale repeats."""
        record = self._head
        with suppress(BadRecord):
            for before in map(parse_header, earlier):
                is_signed = record is not None and record.coordinator is not None
                if not (record and is_signed and record.follows(before) and is_a_repeat(record, before)):
                    return
                self._repeated.add((record.interval, before.hash))
                record = before

    def hear(self, witnesses: m.Witnesses) -> None:
        sample = self._membership.fleet.sample
        for host, said in witnesses.sampled.items():
            if host not in sample or self._heard.get(host) == said:
                continue
            self._heard[host] = said
            if is_signed_by(host, hello_statement(self.spell, said), said.signed, self._membership):
                self.genuine[host] = said
                self._is_head_held |= self._is_at_the_head(said)

    def _is_at_the_head(self, said: m.HelloSummary) -> bool:
        return (said.next_interval, said.head_hash) == (self._first, self._head_hash)

    def vouches(self, said: m.HelloSummary) -> bool:
        """Returns whether it holds nothing newer.

        An older record bears out a head that may be forged only if that head descends from it, repeats its
        schedule, and is held by some host. So no forgery can replace what most hosts hold, or add a price.
        """
        if self._is_head_held and (said.next_interval, said.head_hash) in self._repeated:
            return True
        may_be_behind = self.head_is == "proved" or (self.head_is == "unopposed" and not said.head_hash)
        return self._is_at_the_head(said) or (said.next_interval < self._first and may_be_behind)

    def lacks_an_unproved_head(self, said: m.HelloSummary) -> bool:
        return not (self.head_is == "proved" or self.vouches(said) or self.is_ahead(said))

    def is_ahead(self, said: m.HelloSummary) -> bool:
        return said.next_interval > self._first

    def hosts(self, that: Callable[[m.HelloSummary], bool]) -> set[int]:
        return {host for host, said in self.genuine.items() if that(said)}

    def at_most(self, agents: int, hosts: Iterable[int]) -> int:
        """`agents`, or the share of the fleet's that these hosts have of the sample's, if that is less."""
        if not (sample := self._membership.fleet.sample):
            return agents
        drawn = sum(sample.get(host, 0) for host in hosts)
        return min(agents, self._membership.fleet.agent_count * drawn // sum(sample.values()))


def testimony(
    membership: Membership,
    head: Record | None,
    said: m.Witnesses,
    sampled: SampledHellos,
    count_those_ahead: bool = False,
    new_hosts: Iterable[int] = (),
) -> Testimony:
    """With `count_those_ahead`, a host that holds newer records counts as if it held none.

    The sample's `new_hosts` are not missing if they have said nothing.
    """
    fleet = membership.fleet
    ahead = sampled.hosts(sampled.is_ahead) if count_those_ahead else set()
    holding = sampled.hosts(lambda hello: sampled.vouches(hello) and bool(hello.head_hash)) | ahead
    counted = said.nothing_newer + said.ahead * count_those_ahead
    answering = sampled.hosts(sampled.vouches) | ahead
    if sampled.head_is != "proved" and fleet.sample.keys() - answering:
        answering = holding  # one of the others may hold the true chain, so the empty don't count
    nothing_newer = sampled.at_most(counted, holding)
    answered = sampled.at_most(counted + said.empty, answering)
    unstarted = {*new_hosts} - sampled.genuine.keys()
    yet_to_run = sampled.at_most(max(0, fleet.agent_count - answered), unstarted) if unstarted else 0
    missing = fleet.agent_count + unlisted(fleet, head) - answered - yet_to_run
    named = {host for host in said.missing if host < fleet.hosts}
    largest = _agents_of_the_largest(fleet, (named | fleet.sample.keys()) - answering - unstarted)
    other_missing = max(0, missing - len(largest))
    homes = fleet.home_count - len(np.setdiff1d(largest, fleet.generator_numbers)) - other_missing
    fewest_homes = fleet.fewest_homes_at(head.interval + 1 if head else 0, yet_to_run)
    return Testimony(
        nothing_newer=nothing_newer,
        empty=answered - nothing_newer,
        missing=missing,
        on_the_largest_missing_host=missing - other_missing,
        can_clear_without_the_missing=homes - yet_to_run >= fewest_homes,
    )


def is_borne_out(
    shown: m.Witnessed,
    challenge: int,
    head: Record | None,
    head_is: m.HeadTrust,
    membership: Membership,
    new_hosts: Iterable[int] = (),
) -> bool:
    """Whether enough hosts have signed, since that challenge, that they hold nothing newer than `head`."""
    if shown.spell ^ challenge >= _SPELLS_A_CHALLENGE:
        return False
    sampled = SampledHellos(membership, shown.spell, head, head_is)
    sampled.trace(shown.earlier)
    sampled.hear(shown.witnesses)
    hosts = testimony(membership, head, shown.witnesses, sampled, new_hosts=new_hosts)
    return are_enough(hosts, count_the_empty=True)


def are_enough(hosts: Testimony, count_the_empty: bool) -> bool:
    """Whether they have most of the agents, or two thirds of all but one large silent host's.

    A host with an empty journal may have lost records too, so its word counts only beside the auditor's.
    """
    vouching = hosts.nothing_newer + hosts.empty * count_the_empty
    other_missing = hosts.missing - hosts.on_the_largest_missing_host
    return vouching > hosts.missing or (vouching > 2 * other_missing and hosts.can_clear_without_the_missing)


def _agents_of_the_largest(fleet: Fleet, hosts: set[int]) -> Index:
    return fleet.agents_of(max(sorted(hosts), key=fleet.size_of)) if hosts else np.empty(0, np.int32)


def unlisted(fleet: Fleet, head: Record | None) -> int:
    """At least so many agents were enrolled after this directory, which keeps even those that left."""
    if head is None:
        return 0
    homes_ever = fleet.agents - len(fleet.generator_numbers)
    return max(0, head.homes_enrolled - homes_ever) + sum(agent >= fleet.agents for agent in head.generators)
