"""A small town whose messages and keys a test can change, for stories about the ledger's end."""

import dataclasses
from contextlib import suppress

import pytest
from msgspec.structs import replace

from hushgrid.fleet.directory import END_OF_TIME
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.commit import with_override
from hushgrid.protocol.auditor.rules import Refused
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import hello_statement, sign_as_host, summary_of
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.restores import INTERVALS, LAYOUTS, PERIOD_S, Town, gate_s
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership
from tests.signed import requested

__all__ = ["INTERVALS", "PERIOD_S", "gate_s"]

LEADER = Peer("coordinator", 0)
ONE_HAS_MOST = [0, 0, 0, *range(1, 8), *[8] * 12]
"""By agent, its host."""

in_any_layout = pytest.mark.parametrize("layout", LAYOUTS)


class Story(Town):
    def __init__(self, layout: str = "one cell", host=None, min_share: float = 0.25, **setup) -> None:
        self.alter = lambda peer, message: message
        """Given the sender and any message, what is sent in its place."""
        self._summonses: dict[int, m.Summon] = {}

        def altering(peer, world, build):
            relay = Relay(world)
            relay.send = lambda peers, message: world.send(peers, self._altered(peer, message))
            return build(relay)

        super().__init__(layout, host, min_share, wrap=altering, **setup)

    def _altered(self, peer, message):
        """A host has its own key, so it signs a hello that it has changed."""
        said = self.alter(peer, message)
        if isinstance(said, m.Summon):
            self._summonses[said.nonce] = said
        if isinstance(said, m.Hello) and said != message and said.signed and said.signed == message.signed:
            statement = hello_statement(self._summonses[message.nonce].spell, summary_of(said))
            return replace(said, signed=sign_as_host(statement, FixedMembership(None, peer.number)))
        return said

    def restart_the_leader(self) -> None:
        self.cluster.kill(LEADER, 1.0)

    def override(self, interval: int) -> None:
        log = self.cluster.audit_log
        with suppress(Refused):
            log.append(log.newest(), [], with_override(log.newest().end, interval))

    def show(self, hosts, records: list[Record]) -> None:
        """From now on these hosts say that they hold these records."""

        def alter(peer, message):
            if peer not in hosts or not isinstance(message, m.Hello):
                return message
            standing = replace(message.standing, next_interval=INTERVALS + 100)
            return replace(message, standing=standing, records=[each.body for each in reversed(records)])

        self.alter = alter

    def forgery(self, signer: int = 0, **fields) -> Record:
        """The next record, as a leader would ask for it if the interval ran out."""
        head = self.ledger.records[-1]
        interval = fields.get("interval", head.interval + 1)
        stale = {"status": "stale", "reason": "forged", "price_lo": None, "price_hi": None, "fill": None}
        placed = {"interval": interval, "gate_closed_at": EPOCH + gate_s(interval), "prev_hash": head.hash}
        return requested(replace(head, **stale | placed | fields), signer)

    @property
    def leader(self) -> Peer:
        """The coordinator whose term it is."""
        return Peer("coordinator", self.cluster.audit_log.ends[-1].holder)

    def problem_of(self, coordinator: Peer) -> str | None:
        return self.cluster.network.processes[coordinator].node.node.health().problem

    @property
    def problem(self) -> str | None:
        return self.problem_of(LEADER)

    @property
    def statuses(self) -> list[str]:
        return [record.reason or record.status for record in self.longest]

    def assert_no_interval_has_two_records(self) -> None:
        assert self.forks + self.excused_forks == []

    def assert_one_chain_that_clears(self) -> None:
        self.play_to(INTERVALS - 0.1)
        assert {each.hash for each in self.ledger.confirmed} == {each.hash for each in self.longest}
        assert len(self.longest) == INTERVALS
        assert self.statuses[-1] == "fresh"
        assert "forged" not in self.statuses


def lie_about_cells(story: Story, lie) -> None:
    """Both concentrators send `lie(cell, state)` for each state. Their cells have 15 of the 18 agents."""

    def alter(_, said):
        if not isinstance(said, m.CellStates):
            return said
        return replace(said, cells={cell: lie(cell, state) for cell, state in said.cells.items()})

    story.alter = alter


class Keys:
    """Keys that can be changed and ended. Make this before the story."""

    def __init__(self, monkeypatch) -> None:
        self._have_ended = {"coordinator": [False], "auditor": [False]}
        self._memberships, self._version = [], 1
        sign, countersign = FixedMembership.sign, FixedAuditorKeys.countersign

        def verify(_, signer, interval, data, signature):
            is_theirs = signature[:-1] == sign(FixedMembership(None, signer), data)
            return is_theirs and self._covers("coordinator", signature[-1], interval)

        def verify_auditor(_, interval, data, signature):
            is_theirs = signature[:-1] == countersign(FixedAuditorKeys(), data)
            return is_theirs and self._covers("auditor", signature[-1], interval)

        def remembered(fleet, *arguments, **named):
            self._memberships.append(FixedMembership(self._newest(fleet), *arguments, **named))
            return self._memberships[-1]

        def signing(role, stamp):
            return lambda own, data: stamp(own, data) + bytes([len(self._have_ended[role]) - 1])

        monkeypatch.setattr(FixedMembership, "sign", signing("coordinator", sign))
        monkeypatch.setattr(FixedAuditorKeys, "countersign", signing("auditor", countersign))
        monkeypatch.setattr(FixedMembership, "verify", verify)
        monkeypatch.setattr(FixedMembership, "verify_auditor", verify_auditor)
        monkeypatch.setattr(
            FixedMembership, "verify_host", lambda _, host, __, *signed, **___: verify(_, host, -1, *signed)
        )
        monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", remembered)

    def change(self, *roles: str) -> None:
        for role in roles:
            self._have_ended[role].append(False)

    def end(self, *roles: str, key: int = 0) -> None:
        """All nodes get the directory at once."""
        for role in roles:
            self._have_ended[role][key] = True
        self._version += 1
        for membership in self._memberships:
            membership.fleet = self._newest(membership.fleet)

    def _newest(self, fleet):
        cell_versions = tuple(self._version for _ in fleet.cell_versions)
        return dataclasses.replace(fleet, version=self._version, cell_versions=cell_versions)

    def _covers(self, role: str, key: int, interval: int) -> bool:
        return interval != END_OF_TIME or not self._have_ended[role][key]
