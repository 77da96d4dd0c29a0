"""A home can check its own part of a record's lists against the header, and can be shown nothing else."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.protocol.merkle import LEAF_AGENTS
from hushgrid.protocol.record import BadRecord, Record, pack_agents, parse_record

LEFT_OUT = [0, 4095, 4096, 5000, 3 * LEAF_AGENTS + 1, MAX_AGENTS - 1]
NOT_ACTED = [7, 4097]


def packed(agents):
    return pack_agents(np.array(agents, np.int32))


WHOLE = Record(
    interval=0,
    status="fresh",
    gate_closed_at=0.0,
    committed_at=0.0,
    prev_hash=None,
    packed_left_out=packed(LEFT_OUT),
    packed_not_acted=packed(NOT_ACTED),
).with_lists_root()
EXCERPT = WHOLE.excerpt_for(1)


@pytest.mark.parametrize("leaf", [0, 1, 2, 3, 4, MAX_AGENTS // LEAF_AGENTS - 1])
def test_an_excerpt_has_the_records_hash_and_the_agents_of_its_own_leaf(leaf):
    excerpt = parse_record(WHOLE.excerpt_for(leaf).body)
    assert (excerpt.hash, excerpt.countersigned_part) == (WHOLE.hash, WHOLE.countersigned_part)
    assert excerpt.left_out.tolist() == [agent for agent in LEFT_OUT if agent // LEAF_AGENTS == leaf]
    assert excerpt.not_acted.tolist() == [agent for agent in NOT_ACTED if agent // LEAF_AGENTS == leaf]
    first, last = leaf * LEAF_AGENTS, (leaf + 1) * LEAF_AGENTS - 1
    assert excerpt.speaks_of(np.array([first, last]))
    assert not excerpt.speaks_of(np.array([first - 1])) and not excerpt.speaks_of(np.array([last, last + 1]))
    assert len(excerpt.body) < 1000


def with_path(**changes):
    return replace(EXCERPT, excerpt=EXCERPT.excerpt._replace(**changes))


FORGERIES = {
    "an agent added": replace(WHOLE, packed_left_out=packed([*LEFT_OUT, 9])),
    "an agent removed": replace(WHOLE, packed_not_acted=packed(NOT_ACTED[1:])),
    "the lists swapped": replace(WHOLE, packed_left_out=packed(NOT_ACTED), packed_not_acted=packed(LEFT_OUT)),
    "an altered leaf": replace(EXCERPT, packed_left_out=packed([0])),
    "an emptied leaf": replace(EXCERPT, packed_left_out=b"", packed_not_acted=b""),
    "more than a leaf": replace(EXCERPT, packed_left_out=packed([0, 5000 - LEAF_AGENTS, LEAF_AGENTS])),
    "another leaf's number": with_path(leaf=2),
    "another leaf's path": with_path(siblings=WHOLE.tree.path(0).siblings),
    "a short path": with_path(siblings=EXCERPT.excerpt.siblings[:-32]),
    "a leaf beyond the tree": with_path(leaf=1 + MAX_AGENTS // LEAF_AGENTS),
    "an excerpt as the whole": replace(WHOLE.excerpt_for(0), excerpt=None),
}


@pytest.mark.parametrize("name", FORGERIES)
def test_other_lists_under_the_same_header_are_refused(name):
    assert FORGERIES[name].header == parse_record(WHOLE.body).header
    with pytest.raises(BadRecord):
        parse_record(FORGERIES[name].body)


def test_a_header_needs_its_lists_and_one_with_no_root_takes_none():
    rootless = replace(WHOLE, lists_root=None).header
    for body in (WHOLE.header, msgspec.msgpack.encode([rootless, b"", b"", None])):
        with pytest.raises(BadRecord):
            parse_record(body)
