"""Seals: what a host adds is what the auditor takes back, and no seal says anything of another."""

import dataclasses
import hmac
import struct

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from hushgrid.consensus.seals import SEAL_BITS, FleetSeals, PassSeals, Seals, in_cell
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.protocol.auditor.support import fleet_of, without

AGENTS = np.arange(3000, dtype=np.int32)


def key_of(host: int) -> bytes:
    return bytes([host]) * 32


def test_a_seal_is_what_the_module_says_it_is():
    """Hosts and auditors of different releases must agree."""
    key = hmac.digest(key_of(1), b"hushgrid seal 1\0digest", "sha256")
    block = Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(struct.pack("<qq", 7, 3))
    expected = sum(draw >> 64 - SEAL_BITS for draw in struct.unpack("<qq", block))
    assert Seals(key_of(1), b"digest").of(AGENTS[7:8], range(3, 4)).tolist() == [[expected]]


def test_a_seal_does_not_depend_on_what_else_is_asked_for():
    seals = Seals(key_of(0), b"digest")
    whole = seals.of(AGENTS, range(40))
    assert (seals.of(AGENTS[::-7], range(11, 13)) == whole[::-7, 11:13]).all()
    assert (seals.of(AGENTS[:2], range(20_000))[:, :40] == whole[:2]).all()
    assert seals.of(AGENTS[:0], range(40)).shape == (0, 40)


def test_seals_differ_by_key_announcement_agent_and_column():
    occasions = [(key_of(0), b"one"), (key_of(1), b"one"), (key_of(0), b"two")]
    seals = np.array([Seals(*occasion).of(AGENTS[:30], range(30)) for occasion in occasions])
    assert len(np.unique(seals)) == seals.size


def test_a_seal_is_a_sum_of_two_draws_and_so_seldom_near_its_edges():
    seals = Seals(key_of(0), b"digest").of(AGENTS, range(40)) / 2.0**SEAL_BITS
    shares = np.histogram(seals, bins=4, range=(-1, 1))[0] / seals.size
    np.testing.assert_allclose(shares, [1 / 8, 3 / 8, 3 / 8, 1 / 8], atol=0.01)


def test_the_auditors_total_is_of_the_seals_that_the_participants_hosts_add():
    fleet = fleet_of(50, gone=[5])
    participants = without(fleet.active, 2, 30)
    added = [
        int(Seals(key_of(fleet.host[agent]), b"digest").of(AGENTS[agent : agent + 1], range(9))[0, 8])
        * took_part
        for agent, took_part in enumerate(participants.tolist())
    ]
    seals = FleetSeals(fleet, key_of, b"digest", participants)
    assert seals.one_by_one(8).tolist() == added
    assert seals.total(8) == sum(added)


def test_a_host_with_no_participants_needs_no_key():
    fleet = fleet_of(50)
    keys = {host: key_of(host) for host in (0, 1, 2)}
    assert FleetSeals(fleet, keys.__getitem__, b"digest", fleet.host != 3).total(0)


@pytest.mark.parametrize("versions", [(), (3, 1, 2)], ids=["one cell", "three"])
@pytest.mark.parametrize("share", [0.0, 0.5, 1.0])
def test_adding_up_small_hosts_beforehand_changes_no_total(versions, share):
    draw = np.random.default_rng(0)
    host = draw.permutation(np.repeat(np.arange(200), [1] * 190 + [0, 2, 7, 8, 9, 10, 11, 30, 50, 100]))
    fleet = make_fleet(np.zeros(len(host), bool), host, 0, 1, active=draw.random(len(host)) < 0.95)
    if versions:
        fleet = dataclasses.replace(fleet, host_cell=np.arange(200) % 3, cell_versions=versions)

    def hosts_own_key(host):
        return in_cell(key_of(host), versions[host % 3] if versions else None)

    seals = PassSeals(fleet, key_of, b"digest", 5)
    while not seals.add_up():
        pass
    participants = fleet.active & (draw.random(fleet.agents) < share)
    expected, total = FleetSeals(fleet, hosts_own_key, b"digest", participants), seals.totals(participants)
    assert [*map(total, range(5))] == [*map(expected.total, range(5))]
    assert np.array_equal(seals.canary * participants, expected.one_by_one(4))


def test_each_version_of_a_cell_has_its_own_keys():
    assert len({in_cell(key_of(0), version) for version in (None, 0, 1, 2)}) == 4
