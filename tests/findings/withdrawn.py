"""Keys in the simulator that can be changed, and ended from some interval on."""

import dataclasses
import math

from hushgrid.fleet.directory import END_OF_TIME
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership


class Keys:
    """A signature ends in the number of its key. Make this before the cluster."""

    def __init__(self, monkeypatch) -> None:
        self.last_intervals = {"coordinator": [math.inf], "auditor": [math.inf]}
        self._memberships, self._version = [], 1
        sign, countersign = FixedMembership.sign, FixedAuditorKeys.countersign

        def verify(_, signer, interval, data, signature, any_place=False):
            is_theirs = signature[:-1] == sign(FixedMembership(None, signer), data)
            return is_theirs and self._covers("coordinator", signature[-1], interval)

        def verify_auditor(_, interval, data, signature):
            is_theirs = signature[:-1] == countersign(FixedAuditorKeys(), data)
            return is_theirs and self._covers("auditor", signature[-1], interval)

        def remembered(fleet, *arguments, **named):
            self._memberships.append(FixedMembership(self._newest(fleet), *arguments, **named))
            return self._memberships[-1]

        def signing(role, stamp):
            return lambda own, data, **_: stamp(own, data) + bytes([len(self.last_intervals[role]) - 1])

        monkeypatch.setattr(FixedMembership, "sign", signing("coordinator", sign))
        monkeypatch.setattr(FixedAuditorKeys, "countersign", signing("auditor", countersign))
        monkeypatch.setattr(FixedMembership, "verify", verify)
        monkeypatch.setattr(FixedMembership, "verify_auditor", verify_auditor)
        monkeypatch.setattr(
            FixedMembership, "verify_host", lambda _, host, __, *signed: verify(_, host, -1, *signed)
        )
        monkeypatch.setattr("hushgrid_testbed.simulator.cluster.FixedMembership", remembered)

    def change(self, role: str) -> None:
        self.last_intervals[role].append(math.inf)

    def end(self, role: str, since: int, key: int = 0) -> None:
        """All nodes get the directory at once."""
        self.last_intervals[role][key] = since - 1
        self._version += 1
        for membership in self._memberships:
            membership.fleet = self._newest(membership.fleet)

    def _newest(self, fleet):
        cell_versions = tuple(self._version for _ in fleet.cell_versions)
        return dataclasses.replace(fleet, version=self._version, cell_versions=cell_versions)

    def _covers(self, role: str, key: int, interval: int) -> bool:
        keys = self.last_intervals[role]
        return interval <= keys[key] and (interval != END_OF_TIME or key == len(keys) - 1)
