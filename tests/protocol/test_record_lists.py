"""A record's lists can be read with no directory, and a home can check its own leaf against the header."""

import zlib

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.fleet.fleet import Fleet
from hushgrid.ledger.export import from_jsonl, jsonl_lines
from hushgrid.protocol import merkle
from hushgrid.protocol.agent_lists import LEAF_AGENTS, AgentLists, Division, division_for, numbers_in
from hushgrid.protocol.record import BadRecord, Record, parse_record
from hushgrid_testbed.check.records import Entry, hash_of
from tests.ledger import outside_verifier as outside
from tests.records import with_lists

BARE = Record(interval=0, status="fresh", gate_closed_at=0.0, committed_at=0.0, prev_hash=None)
LEFT_OUT = [0, 4095, 4096, 5000, 3 * LEAF_AGENTS + 1, MAX_AGENTS - 1]
NOT_ACTED = [7, 4097]
WHOLE = with_lists(BARE, LEFT_OUT, NOT_ACTED)
EXCERPT = WHOLE.excerpt_for(1)


@pytest.mark.parametrize("leaf", [0, 1, 2, 3, 4, merkle.MAX_LEAVES - 1])
def test_an_excerpt_has_the_records_hash_and_the_agents_of_its_own_leaf(leaf):
    excerpt = parse_record(WHOLE.excerpt_for(leaf).body)
    assert (excerpt.hash, excerpt.countersigned_part) == (WHOLE.hash, WHOLE.countersigned_part)
    assert excerpt.left_out.tolist() == [agent for agent in LEFT_OUT if agent // LEAF_AGENTS == leaf]
    assert excerpt.not_acted.tolist() == [agent for agent in NOT_ACTED if agent // LEAF_AGENTS == leaf]
    first, last = leaf * LEAF_AGENTS, (leaf + 1) * LEAF_AGENTS - 1
    assert excerpt.speaks_of(np.array([first, last]))
    assert not excerpt.speaks_of(np.array([first - 1])) and not excerpt.speaks_of(np.array([last, last + 1]))
    assert len(excerpt.body) < 1000


@pytest.mark.parametrize("seed", range(40))
def test_leaves_of_any_cells_give_back_the_lists_to_every_reader(seed):
    draw = np.random.default_rng(seed)
    agents = int(draw.choice([1, 2, 9, 300]))
    cell = draw.choice(draw.integers(7, size=3), agents)  # so some cells are empty
    enrolled, absent, idle = draw.random((3, agents)) < draw.choice([0, 0.1, 0.5, 0.9, 1], (3, 1))
    lists = AgentLists.of(Division.of(cell), enrolled, enrolled & absent, idle if seed % 5 else None)
    whole = parse_record(BARE.with_lists(lists).body)

    parts = [(parse_record(whole.excerpt_for(leaf).body), cell == leaf) for leaf in range(cell.max() + 1)]
    for record, is_own in [(whole, np.ones(agents, np.bool_)), *parts]:
        assert [record.speaks_of(np.array([agent])) for agent in range(agents)] == is_own.tolist()
        assert numbers_in(record.lists.enrolled).tolist() == np.flatnonzero(is_own & enrolled).tolist()
        assert record.left_out.tolist() == np.flatnonzero(is_own & enrolled & absent).tolist()
        assert record.scheduled.tolist() == np.flatnonzero(is_own & enrolled & ~absent).tolist()
        not_acted = record.to_json()["not_acted"]
        assert not_acted == (np.flatnonzero(is_own & idle).tolist() if seed % 5 else None)

    (line,) = jsonl_lines([whole])
    assert list(from_jsonl([line])) == [whole]
    assert hash_of(msgspec.json.decode(line, type=Entry)) == whole.hash
    assert outside.tree_root(msgspec.json.decode(line)) == whole.lists_root


def test_an_agent_that_was_enrolled_after_a_record_has_a_leaf_in_it():
    everybody = np.ones(4, np.bool_)
    whole = BARE.with_lists(AgentLists.of(Division.of(np.array([0, 1, 2, 1])), everybody, ~everybody, None))
    newcomer = np.array([70_000])
    excerpt = parse_record(whole.excerpt_for(whole.leaf_of(newcomer)).body)
    assert excerpt.speaks_of(newcomer) and excerpt.scheduled.tolist() == [1, 3]
    assert whole.leaf_of(np.array([1, 2])) is None


@pytest.mark.parametrize(("by_lot", "leaves"), [(False, 160), (True, 98)])
def test_a_record_of_400_000_homes_stays_small_however_they_are_dealt_to_cells(by_lot, leaves):
    draw, homes = np.random.default_rng(1), np.arange(400_000)
    cell = draw.integers(160, size=len(homes)) if by_lot else homes // 2500
    columns = homes, homes < 0, homes >= 0, np.zeros_like(homes)
    fleet = Fleet(1, b"", 0.0, 1.0, 1, len(homes), *columns, host_cell=cell, cell_versions=(1,) * 160)
    lists = AgentLists.of(division_for(fleet), homes >= 0, draw.random(len(homes)) < 0.02, homes < 0)
    record = BARE.with_lists(lists)
    assert lists.division.leaves == leaves
    assert len(record.body) < 15_000 and len(record.excerpt_for(50).body) < 800


def listing(record, left_out, not_acted):
    """Gives it other leaves, under the same header."""
    return replace(record, packed_leaves=with_lists(record, left_out, not_acted).packed_leaves)


def with_path(**changes):
    return replace(EXCERPT, excerpt=EXCERPT.excerpt._replace(**changes))


def packed(*leaves):
    return zlib.compress(msgspec.msgpack.encode(leaves))


FORGERIES = {
    "an agent added": listing(WHOLE, [*LEFT_OUT, 9], NOT_ACTED),
    "an agent removed": listing(WHOLE, LEFT_OUT, NOT_ACTED[1:]),
    "the lists swapped": listing(WHOLE, NOT_ACTED, LEFT_OUT),
    "the idle made unknown": listing(WHOLE, LEFT_OUT, None),
    "an altered leaf": replace(
        EXCERPT, packed_leaves=with_lists(WHOLE, [4096], NOT_ACTED).excerpt_for(1).packed_leaves
    ),
    "an emptied leaf": replace(EXCERPT, packed_leaves=packed(b"")),
    "no leaf": replace(EXCERPT, packed_leaves=b""),
    "more than a leaf": replace(
        WHOLE.excerpt_for(0), packed_leaves=packed(WHOLE.lists.leaves()[0], b"\x94\x90\x90\x90\x90")
    ),
    "leaves cut short": replace(WHOLE, packed_leaves=WHOLE.packed_leaves[:-1]),
    "bytes after the leaves": replace(WHOLE, packed_leaves=WHOLE.packed_leaves + b"\0"),
    "another leaf's number": with_path(leaf=2),
    "another leaf's path": with_path(siblings=WHOLE.excerpt_for(0).excerpt.siblings),
    "a short path": with_path(siblings=EXCERPT.excerpt.siblings[:-32]),
    "a leaf beyond the tree": with_path(leaf=1 + merkle.MAX_LEAVES),
    "an excerpt as the whole": replace(WHOLE.excerpt_for(0), excerpt=None),
}


@pytest.mark.parametrize("name", FORGERIES)
def test_other_lists_under_the_same_header_are_refused(name):
    assert FORGERIES[name].header == parse_record(WHOLE.body).header
    with pytest.raises(BadRecord):
        parse_record(FORGERIES[name].body)


def test_a_header_needs_its_lists_and_one_with_no_root_takes_none():
    beside = [BARE.header, WHOLE.packed_leaves, None], [BARE.header, b"", b"", None]
    for body in (WHOLE.header, *map(msgspec.msgpack.encode, beside)):
        with pytest.raises(BadRecord):
            parse_record(body)


def made_of(*leaves):
    """As a faulty leader could write it: the header does vouch for these leaves."""
    data = [each if isinstance(each, bytes) else msgspec.msgpack.encode(each) for each in leaves]
    return replace(BARE, lists_root=merkle.Tree(data).root.hex(), packed_leaves=packed(*data)).body


LOW, HIGH = [0, 10], [10, MAX_AGENTS - 10]
SOUND = [LOW, [0, 10], [2, 1], []], [HIGH, [10, 5], [], []]
UNSOUND = {
    "an agent in two leaves": (SOUND[0], [[9, MAX_AGENTS - 9], [], [], []]),
    "an agent in no leaf": (SOUND[0], [[11, MAX_AGENTS - 11], [], [], []]),
    "another leaf's agent left out": ([LOW, [0, 10], [12, 1], []], SOUND[1]),
    "an agent left out by both": (SOUND[0], [HIGH, [10, 5], [2, 1], []]),
    "a stranger left out": (SOUND[0], [HIGH, [10, 5], [14, 2], []]),
    "half a run": ([LOW, [0, 10], [2], []], SOUND[1]),
    "an empty run": ([LOW, [0, 10], [2, 0], []], SOUND[1]),
    "a run in two parts": ([LOW, [0, 5, 0, 5], [], []], SOUND[1]),
    "a run beyond the last number": (SOUND[0], [[10, MAX_AGENTS], [], [], []]),
    "a negative gap": ([LOW, [0, 10], [5, 1, -3, 1], []], SOUND[1]),
    "the idle unknown in one leaf": ([LOW, [0, 10], [], None], SOUND[1]),
    "a number in a long form": (b"\x94\x92\x00\xcc\x0a\x90\x90\x90", SOUND[1]),
    "rubbish": (b"\xc1", SOUND[1]),
}


@pytest.mark.parametrize("name", UNSOUND)
def test_lists_that_two_readers_could_read_differently_are_refused(name):
    assert parse_record(made_of(*SOUND)).left_out.tolist() == [2]
    with pytest.raises(BadRecord):
        parse_record(made_of(*UNSOUND[name]))
