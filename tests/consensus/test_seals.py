"""Seals: what a host adds is what the auditor takes back, and no seal says anything of another."""

import hmac
import struct

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from hushgrid.consensus.masks import FIRST_MASK_BITS
from hushgrid.consensus.seals import FleetSeals, Seals
from tests.protocol.auditor.support import fleet_of, without

AGENTS = np.arange(3000, dtype=np.int32)


def key_of(host: int) -> bytes:
    return bytes([host]) * 32


def test_a_seal_is_what_the_module_says_it_is():
    """Hosts and auditors of different releases must agree."""
    key = hmac.digest(key_of(1), b"hushgrid seal 1\0digest", "sha256")
    block = Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(struct.pack("<qq", 7, 3))
    expected = sum(draw >> 64 - FIRST_MASK_BITS for draw in struct.unpack("<qq", block))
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
    seals = Seals(key_of(0), b"digest").of(AGENTS, range(40)) / 2.0**FIRST_MASK_BITS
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
