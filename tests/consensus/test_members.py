"""Who a host's members are, and all that their seals are bound to."""

from dataclasses import replace

import numpy as np

from hushgrid.consensus.members import members_of, seal_of
from hushgrid.fleet.graph import to_bitmap
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.consensus.support import CONTEXT, PROBES
from tests.proof.support import exchange_public, secret_of

FLEET = make_fleet(np.arange(10) >= 6, np.arange(10) % 2, -500.0, 3000.0, rating_kw=np.full(10, 7.0))
KEY = exchange_public(secret_of(0))


def test_a_hosts_homes_are_one_member_and_each_generator_is_another():
    members = members_of(FLEET, 0, KEY).all
    assert [(each.agents, each.rating_kw) for each in members] == [((0, 2, 4), 21), ((6,), 7), ((8,), 7)]
    assert members_of(FLEET, 0, bytes(32)).all == []


def test_a_seal_differs_by_key_pass_directory_agents_and_column_but_not_by_plan():
    homes, fewer = (members_of(FLEET, 0, KEY, down).homes for down in (b"", to_bitmap(np.arange(5) == 1)))
    seals = [
        seal_of(CONTEXT, FLEET, homes, b"key"),
        seal_of(CONTEXT, FLEET, homes, b"other"),
        seal_of(CONTEXT, FLEET, fewer, b"key"),
        seal_of(CONTEXT, replace(FLEET, version=2), homes, b"key"),
        seal_of(replace(CONTEXT, announcement=b"other"), FLEET, homes, b"key"),
        seal_of(replace(CONTEXT, token=b"other"), FLEET, homes, b"key"),
        seal_of(replace(CONTEXT, prices=(1.0, 2.0, 3.0)), FLEET, homes, b"key"),
    ]
    assert len({cell for seal in seals for cell in seal.cells()}) == len(seals) * PROBES
    assert seal_of(replace(CONTEXT, preparation=b"other"), FLEET, homes, b"key") == seals[0]
