"""A concentrator's counts of hosts are believed only as far as the hosts' own signatures bear them out.

A leader has no time to check 400,000 of those, so it checks those of `Fleet.sample`. A host that signs badly
counts as silent, and a leader's own concentrator needs no signatures.
"""

from collections.abc import Callable, Iterable

from hushgrid.protocol import messages as m
from hushgrid.protocol.signing import hello_statement, is_signed_by
from hushgrid.protocol.world import Membership, sample_of


class SampledHellos:
    """The sample's answers to one leader's summons, as it takes over at interval `first`."""

    def __init__(self, membership: Membership, spell: int, first: int, head_hash: str | None) -> None:
        self._membership = membership
        self._spell = spell
        self._first = first
        self._head_hash = head_hash
        self._heard: dict[int, m.HelloSummary] = {}
        self._genuine: dict[int, m.HelloSummary] = {}
        """Both by host."""

    def hear(self, witnesses: m.Witnesses, is_own: bool) -> None:
        sample = sample_of(self._membership)
        for host, said in witnesses.sampled.items():
            if host not in sample or self._heard.get(host) == said:
                continue
            self._heard[host] = said
            if is_own or is_signed_by(
                host, hello_statement(self._spell, said), said.signed, self._membership
            ):
                self._genuine[host] = said

    def vouches(self, said: m.HelloSummary) -> bool:
        """Whether it holds nothing newer, or nothing at all."""
        is_at_the_head = (said.next_interval, said.head_hash) == (self._first, self._head_hash)
        return is_at_the_head or said.next_interval < self._first

    def is_ahead(self, said: m.HelloSummary) -> bool:
        return said.next_interval > self._first

    def hosts(self, that: Callable[[m.HelloSummary], bool]) -> set[int]:
        return {host for host, said in self._genuine.items() if that(said)}

    def at_most(self, agents: int, hosts: Iterable[int]) -> int:
        """`agents`, or the share of the fleet's that these hosts have of the sample's, if that is less."""
        if not (sample := sample_of(self._membership)):
            return agents
        drawn = sum(sample.get(host, 0) for host in hosts)
        return min(agents, self._membership.fleet.agent_count * drawn // sum(sample.values()))
