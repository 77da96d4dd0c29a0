"""A concentrator's counts of hosts are believed only as far as the hosts' own signatures bear them out.

A leader has no time to check 400,000 of those. So it checks those of `Fleet.sample`, which is the same for
every leader. Two that each have most of the sample therefore have a host in common, whoever did the counting.
A host that signs badly counts as silent, and a leader's own concentrator needs no signatures.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable

from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import (
    claim_digest,
    claimed_record,
    grant_statement,
    hello_statement,
    is_signed_by,
    record_digest,
)
from hushgrid.protocol.world import Membership, sample_of


class SampledGrants:
    """Of one poll."""

    def __init__(self, membership: Membership, claim: m.Claim) -> None:
        self._membership = membership
        self._statement = grant_statement(claim)
        self._granting: set[int] = set()
        self._refuted: dict[tuple[int, int], m.HostSignature | None] = {}
        """By concentrator and host, since each report repeats the last."""

    def hear(self, concentrator: int, votes: Iterable[m.Votes], is_own: bool) -> None:
        sample = sample_of(self._membership)
        for host, signed in (pair for each in votes for pair in each.sampled.items()):
            if host in sample and host not in self._granting:
                is_new = signed != self._refuted.get((concentrator, host))
                if is_own or (is_new and is_signed_by(host, self._statement, signed, self._membership)):
                    self._granting.add(host)
                else:
                    self._refuted[concentrator, host] = signed

    def at_most(self, agents: int) -> int:
        return _at_most(agents, self._granting, self._membership)


class SampledHellos:
    """Of one leader's summons, as it takes over at interval `first`."""

    def __init__(self, membership: Membership, spell: int, first: int, head_hash: str | None) -> None:
        self._membership = membership
        self._summons = spell, first
        self._first, self._head_hash = first, head_hash
        self._heard: dict[int, m.HelloSummary] = {}
        self._genuine: dict[int, m.HelloSummary] = {}
        """Both by host."""
        self._claims: dict[int, m.Claim] = {}

    def hear(self, witnesses: m.Witnesses, is_own: bool) -> None:
        """An answer counts only together with the claim that it names, so that none can be kept back."""
        sample = sample_of(self._membership)
        for host, said in witnesses.sampled.items():
            if host not in sample or self._heard.get(host) == said:
                continue
            claim = witnesses.sampled_claims.get(said.granted or b"")
            if said.granted != (claim_digest(claim) if claim else None):
                continue
            self._heard[host] = said
            statement = hello_statement(*self._summons, said)
            if is_own or is_signed_by(host, statement, said.signed, self._membership):
                self._genuine[host] = said
                self._claims.pop(host, None)
                if claim and self.vouches(said):
                    self._claims[host] = claim

    def vouches(self, said: m.HelloSummary) -> bool:
        """That it holds nothing newer, or nothing at all."""
        is_at_the_head = (said.next_interval, said.head_hash) == (self._first, self._head_hash)
        return is_at_the_head or said.next_interval < self._first

    def is_ahead(self, said: m.HelloSummary) -> bool:
        return said.next_interval > self._first

    def hosts(self, that: Callable[[m.HelloSummary], bool]) -> set[int]:
        return {host for host, said in self._genuine.items() if that(said)}

    def showing(self, record: Record) -> set[int]:
        digest = record_digest(record.body)
        return self.hosts(lambda said: digest in said.records)

    def at_most(self, agents: int, hosts: Iterable[int]) -> int:
        return _at_most(agents, hosts, self._membership)

    def granted(self) -> list[tuple[int, m.Claim]]:
        """Genuine claims, each with the agents that its hosts stand for."""
        by_claim = defaultdict(list)
        for host in self._claims:
            by_claim[self._genuine[host].granted].append(host)
        everyone = self._membership.fleet.agent_count
        return [
            (self.at_most(everyone, hosts), self._claims[hosts[0]])
            for hosts in by_claim.values()
            if claimed_record(self._claims[hosts[0]], self._membership)
        ]


def _at_most(agents: int, hosts: Iterable[int], membership: Membership) -> int:
    """`agents`, or the share of the fleet's that these hosts have of the sample's, if that is less."""
    if not (sample := sample_of(membership)):
        return agents
    drawn = sum(sample.get(host, 0) for host in hosts)
    return min(agents, membership.fleet.agent_count * drawn // sum(sample.values()))
