"""Directories that earlier releases stored. Those in `format_8` were signed by the code of 2374d0c."""

from pathlib import Path

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.directory import BadDirectory, RecordKey, open_directory
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.directory.older_formats import open_flat
from hushgrid.fleet.directory.opening import charter_in
from hushgrid.fleet.directory.splitting import publish
from hushgrid.fleet.identity import public_key, read_authority
from hushgrid.fleet.names import Credential, Peer

KEY = Ed25519PrivateKey.from_private_bytes(bytes(range(32)))
WHOLE, CELL_1 = (
    (Path(__file__).parent / "format_8" / name).read_bytes() for name in ("directory.signed", "cell-1.signed")
)
FIELDS = {1: 16, 2: 20, 3: 22, 4: 31, 5: 32, 6: 35, 7: 37, 8: 39}
"""By format. Each only added fields at the end."""


def in_format(number):
    fields = msgspec.msgpack.decode(WHOLE[64:])
    fields[16] = number
    body = msgspec.msgpack.encode(fields[: FIELDS[number]])
    return KEY.sign(b"hushgrid directory 1\0" + body) + body


@pytest.mark.parametrize("number", FIELDS)
def test_every_format_opens_with_its_members_keys_and_revocations(number):
    directory = open_directory(in_format(number), KEY.public_key())
    fleet = directory.fleet
    assert (directory.format, fleet.version, len(fleet.cells)) == (number, 8, 3 if number >= 4 else 1)
    assert np.flatnonzero(~fleet.active).tolist() == [5, 9] and fleet.host.tolist() == [
        n // 2 for n in range(12)
    ]
    assert directory.revoked == {77, 88}
    assert directory.record_keys == ((RecordKey(b"o" * 32, 9 if number > 1 else -1), RecordKey(b"n" * 32)),)
    assert charter_in(in_format(number), KEY.public_key()).revoked_keys == {b"o" * 32}


@pytest.mark.parametrize("number", [1, 2])
def test_the_files_of_the_first_releases_open(number):
    host = Path(__file__).parents[1] / f"authority/format_{number}/grid/nodes/host-0"
    directory = read_directory(host / "directory.signed", public_key(read_authority(host)))
    assert directory.format == number and directory.address(Peer("host", 0)) and directory.fleet.size_of(0)


def test_nothing_that_nodes_read_is_lost_when_format_8_is_signed_in_parts():
    stored, home = (open_directory(each, KEY.public_key()) for each in (WHOLE, CELL_1))
    migrated = publish(open_flat(WHOLE, KEY.public_key()), KEY)
    assert stored.fleet.cell_versions == (7, 7, 8) and stored.fleet.cell(1).digest == home.fleet.digest
    assert migrated.conflict_with(stored) is None
    for directory in (stored, home, migrated, migrated.of_cell(1)):
        cell = directory.fleet.cell(1)
        assert (cell.host_numbers, cell.agent_numbers.tolist()) == ([1, 3, 5], [2, 3, 6, 7, 10, 11])
        assert cell.rating_of(np.array([7])) == [17.0] and cell.terms_at(5).fee == 20.0
        assert cell.terms_at(5).envelopes_of(np.array([7])) == ([4.0], [5.0])
        assert (directory.brokers_of(1), directory.chain_number) == (("b:8", "b:10"), 1)
        assert directory.lists_exchange_key(3, b"\4" * 32) and not directory.lists_exchange_key(5, b"\4" * 32)
        revoked = [
            directory.has_revoked(Credential(Peer("host", 3), *each))
            for each in ((77, 0, 1000), (1, 0, 999), (1, 0, 1000))
        ]
        assert revoked == [True, True, False]


def test_a_damaged_one_is_refused():
    with pytest.raises(BadDirectory, match="not signed"):
        open_directory(WHOLE[:-1] + b"?", KEY.public_key())
