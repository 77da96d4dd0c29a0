import msgspec
import numpy as np
import pytest

from hushgrid.fleet.directory import BadDirectory, NewerDirectory, parts
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.charter import Fee, open_charter
from hushgrid.fleet.directory.held import LacksParts, open_bundle
from hushgrid.fleet.directory.index import DirectoryIndex, open_index
from hushgrid.fleet.directory.roll import Envelopes, Keys, decode_keys, open_roll
from hushgrid.fleet.fleet import LoweredShare, Protocols
from hushgrid.fleet.names import Credential, Peer
from hushgrid.market.terms import HomeTerms
from tests.fleet.support import Signer, cell_draft

KINDS = {b"charter": open_charter, b"roll": open_roll, b"index": open_index}


def signed_part(signer, kind):
    index = signer.opened().index
    return {b"charter": signer.parts[index.charter], b"roll": signer.parts[index.cells[1].roll]}.get(
        kind, signer.index
    )


def signed_again(signer, kind, change):
    body = msgspec.msgpack.encode(change(msgspec.msgpack.decode(signed_part(signer, kind)[64:])))
    return signer.key.sign(b"hushgrid %b 1\0" % kind + body) + body


def test_a_server_and_a_home_get_the_same_cell():
    signer = Signer()
    signer.sign(signer.changed(1, protocols=Protocols(10, 7, 9)))
    at_server, at_home = signer.opened().fleet.cell(1), signer.at_home(1).fleet
    for cell in (at_server, at_home):
        assert (cell.version, cell.host_numbers) == (2, [1, 4, 7, 10])
        assert cell.rating_of(np.array([40])) == [14.0]
        assert [cell.protocols.at(interval) for interval in (6, 7)] == [9, 10]
    assert at_home.digest == at_server.digest != signer.at_home(2).fleet.digest


def test_the_whole_fleet_is_joined_from_the_rolls_and_a_gap_is_an_agent_that_has_left():
    fleet = Signer().opened().fleet
    assert np.flatnonzero(fleet.active).tolist() == [*range(0, 120, 10)]
    assert fleet.host[fleet.active].tolist() == [*range(12)]
    assert fleet.rating_kw[fleet.active].tolist() == [*range(10, 22)]
    assert fleet.host_cell.tolist() == [0, 1, 2] * 4
    assert (fleet.home_count, fleet.fewest_homes, fleet.size_of(5), fleet.size_of(12)) == (12, 10, 1, 0)


def test_a_join_is_news_to_one_cell_and_the_others_stay_the_same_objects():
    signer = Signer()
    before = signer.opened()
    news = signer.sign(cell_draft(0, [0, 3, 6, 9, 12]), signer.cells[1])
    after = open_bundle(news, signer.public, before)
    assert len(news.parts) == 2
    assert (after.fleet.version, after.fleet.cell_versions) == (2, (2, 1, 1))
    assert [after.fleet.cell(n) is before.fleet.cell(n) for n in range(3)] == [False, True, True]
    assert after.exchange_key(12) == signer.cells[0].keys.exchange_keys[-32:]
    assert (before.address(Peer("host", 12)), after.address(Peer("host", 12))) == (None, "")
    assert after.fleet.cell(0).digest != before.fleet.cell(0).digest


def test_a_further_concentrator_a_site_or_a_note_is_news_to_no_home():
    signer = Signer()
    signer.head = DirectoryIndex(concentrators=("a:1",) * 5)
    signer.sign()
    signer.head = DirectoryIndex(concentrators=("a:1",) * 6, sites=(("concentrator-0", "north"),))
    cell = signer.cells[1]
    signer.sign(cell._replace(keys=msgspec.structs.replace(cell.keys, notes=b"renewed")))
    held = signer.opened()
    assert (held.fleet.version, held.fleet.cell_versions) == (3, (2, 2, 2))
    assert (held.cells[1].keys.notes, len(held.index.cells[1].concentrators)) == (b"renewed", 2)


def test_a_new_charter_raises_every_cells_version_and_reaches_a_home_without_a_roll():
    signer = Signer()
    home = signer.at_home(1)
    assert len(signer.sign(lowered_share=LoweredShare(0.5, 5, 8)).parts) == 1
    server = signer.opened()
    assert len(Bundle.decode(server.for_hosts(1, home.fleet.version)).parts) == 1
    assert server.fleet.cell_versions == (2, 2, 2)
    assert signer.at_home(1, home).fleet.digest == server.fleet.cell(1).digest != home.fleet.digest
    assert [server.fleet.fewest_homes_at(interval) for interval in (4, 5, 8, 9)] == [10, 6, 6, 10]


def test_a_home_takes_a_charter_and_a_roll_only_if_they_were_in_force_together():
    signer, pairs = Signer(), []
    for step in range(6):
        pairs.append(Bundle.decode(signer.opened().for_hosts(1)).parts)
        cells = [signer.changed(1, rating_kw=np.full(4, 1.0 + step))] if step % 3 else []
        signer.sign(*cells, min_homes=3 + step // 2)
    for pair in {(charter, roll) for charter, _ in pairs for _, roll in pairs}:
        if pair in pairs:
            open_bundle(Bundle(parts=pair), signer.public)
        else:
            with pytest.raises(BadDirectory, match="never in force together"):
                open_bundle(Bundle(parts=pair), signer.public)


def test_an_envelope_changes_one_roll_and_a_fee_none():
    signer = Signer()
    terms = HomeTerms(2, 5, 0.0, np.array([40], np.int32), np.array([3.0]), np.array([np.inf]))
    limited = signer.changed(1, envelopes=(Envelopes.of(terms),))
    unlimited = signer.changed(2, envelopes=(Envelopes.of(HomeTerms(2, 5)),))
    assert len(signer.sign(limited, unlimited, fees=(Fee(2, 5, 0.0),)).parts) == 2
    assert len(signer.sign(limited, fees=(Fee(2, 5, 0.0), Fee(3, 9, 20.0))).parts) == 1
    for fleet in (signer.opened().fleet, signer.at_home(1).fleet):
        assert [fleet.terms_at(interval).fee for interval in (8, 9)] == [0.0, 20.0]
        assert [fleet.terms_at(n).envelopes_of(np.array([40]))[0][0] for n in (4, 5, 9)] == [np.inf, 3.0, 3.0]


def test_a_revocation_follows_its_host_to_another_cell_and_is_never_undone():
    signer, stolen = Signer(), Credential(Peer("host", 4), 77, 2e9, 0)
    signer.sign(signer.changed(1, revoked=((4, 77),)))
    first = signer.opened()
    assert signer.at_home(1).has_revoked(stolen)
    signer.sign(cell_draft(1, [1, 7]), cell_draft(3, [4, 10], revoked=((4, 77),)))
    moved = signer.opened(first)
    assert (moved.conflict_with(first), moved.fleet.cell_of(4), moved.has_revoked(stolen)) == (None, 3, True)
    signer.sign(signer.changed(3, revoked=()))
    assert "lacks a revocation" in signer.opened(moved).conflict_with(moved)


def test_an_undivided_fleet_has_one_version():
    signer = Signer([cell_draft(None, range(5))])
    signer.sign(signer.cells[0])
    fleet = signer.opened().fleet
    assert fleet.cell(0) is fleet
    assert (fleet.version, fleet.part, fleet.digest) == (2, None, signer.at_home(0).fleet.digest)
    with pytest.raises(ValueError, match="needs its roll"):
        signer.sign()


def test_an_index_is_not_opened_with_other_parts_than_it_names():
    signer = Signer()
    old = signer.opened()
    news = signer.sign(cell_draft(2, [2, 5, 8, 11, 12]))
    with pytest.raises(LacksParts) as raised:
        open_bundle(Bundle(news.index), signer.public, old)
    assert raised.value.hashes == [*news.by_hash()]
    with pytest.raises(BadDirectory, match="not signed"):
        open_bundle(Bundle(news.index, old.bundle().parts), signer.public)


@pytest.mark.parametrize("kind", KINDS)
def test_a_part_is_refused_if_any_byte_is_changed_or_it_is_of_another_kind(kind):
    signer = Signer()
    signed = signed_part(signer, kind)
    damaged = [signed[:at] + bytes([signed[at] ^ 1]) + signed[at + 1 :] for at in range(len(signed))]
    for each in [*damaged, b"", *(signed_part(signer, other) for other in KINDS if other != kind)]:
        with pytest.raises(BadDirectory, match="not signed"):
            KINDS[kind](each, signer.public)


@pytest.mark.parametrize("kind", KINDS)
def test_a_reader_skips_fields_that_it_does_not_know_but_not_a_later_format(kind):
    signer = Signer()
    longer = signed_again(signer, kind, lambda fields: [*fields, {"later": [1]}])
    assert KINDS[kind](longer, signer.public).version == 1
    with pytest.raises(NewerDirectory):
        KINDS[kind](signed_again(signer, kind, lambda _: [parts.FORMAT + 1, "anything"]), signer.public)


def test_keys_gain_fields_too():
    assert decode_keys(msgspec.msgpack.encode([parts.FORMAT, bytes(32), b"", [], 5])) == Keys(
        exchange_keys=bytes(32)
    )


def test_a_part_that_is_too_large_is_not_signed(monkeypatch):
    monkeypatch.setattr(parts, "MOST_PART_BYTES", 1 << 20)
    with pytest.raises(ValueError, match="1 MiB at most"):
        Signer([cell_draft(0, range(40_000))])
