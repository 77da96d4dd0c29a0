"""Whoever can write to the ledger's store, but has no key in good standing, sets no price and no control."""

from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, read_certificate
from hushgrid.fleet.names import Peer
from hushgrid.ledger.posts import note_an_upgrade
from hushgrid.ledger.signed_notices import SignedNotices
from hushgrid.ledger.signer import Signed, Signer
from hushgrid.ledger.stored_posts import Stored
from hushgrid.market.controls import Order, Posted, Reading, Span
from hushgrid.market.posts import Post
from hushgrid.market.shaping import Nomination, Planned
from hushgrid.market.timetable import Timetable
from hushgrid.transport.config import write_config
from hushgrid.transport.membership import KEPT_FILE
from tests.console.posting import FIRST, OUT, alarms, post, post_price
from tests.console.support import AUTHORITY, GRID, HOMES, Site, command, give_directory, give_keys

FALSE = msgspec.msgpack.encode(Post(prices=(Span(0, 99, 900.0),)))


@pytest.fixture
def sites(tmp_path):
    """Two coordinators of one store. The first leads."""
    for name in "ab":
        (tmp_path / name).mkdir()
    leader, other = Site(tmp_path / "a"), Site(tmp_path / "b")
    config = other.config
    config = replace(config, number=1, ledger=replace(config.ledger, path=leader.ledger_file))
    write_config(other.config_file, config)
    give_keys(tmp_path / "b", 1)
    other.ledger.close()
    other.ledger, other.ledger_file = leader.ledger, leader.ledger_file
    leader.commit()
    with closing(leader.ledger):
        yield leader, other


def folder(site: Site) -> Path:
    return site.config_file.parent


def serial(site: Site) -> int:
    return read_certificate(folder(site) / CERTIFICATE_FILE).serial_number


def price(site: Site) -> float:
    return site.at_gate().bid.wholesale_price


def stored(site: Site) -> Stored:
    return Stored.from_bytes(site.ledger.notice("grid"))


def signed_by(site: Site, issuer: Authority, peer: Peer) -> Signed:
    """A false price, under a certificate that `issuer` gave `peer`."""
    key = Ed25519PrivateKey.generate()
    der = issuer.issue(peer, key.public_key()).public_bytes(Encoding.DER)
    unsigned = replace(stored(site).posts[0], certificate=der, at=2e9, body=FALSE)
    return replace(unsigned, signature=key.sign(unsigned.statement("grid")))


FORGERIES = {
    "another price": lambda site: replace(stored(site).posts[0], body=FALSE),
    "an old price, dated later": lambda site: replace(site.first_post, at=2e9),
    "another authority": lambda site: signed_by(site, Authority.create(), Peer("coordinator", 0)),
    "a host's key": lambda site: signed_by(site, AUTHORITY, Peer("host", 0)),
    "another topic": lambda site: Signer.from_files(site.config).sign("notice", 2e9, FALSE),
}


@pytest.mark.parametrize("forgery", FORGERIES)
def test_a_forged_price_is_not_cleared_and_the_console_says_so(sites, forgery):
    leader, _ = sites
    post_price(leader, 900)
    leader.first_post = stored(leader).posts[0]
    post_price(leader, 60)
    leader.ledger.post(Stored((FORGERIES[forgery](leader),)).to_bytes(), "grid")
    assert (price(leader), list(alarms(leader))) == (60, ["posts_damaged"])


@pytest.mark.parametrize("harm", ["deleted", "put back"])
def test_what_is_deleted_or_put_back_undoes_no_later_post_and_comes_back(sites, harm):
    leader, other = sites
    post_price(other, 900)
    earlier = leader.ledger.notice("grid")
    post_price(other, 60)
    post(other, (FIRST, OUT))
    running = leader.store()
    running.notice("grid")

    def do_harm():
        leader.ledger.post(earlier if harm == "put back" else Stored().to_bytes(), "grid")

    do_harm()
    assert Posted.from_bytes(running.notice("grid")).wholesale_price(1) == 60  # it has seen that
    other.store().posts.keep()
    assert (price(leader), leader.at_gate().generators_out) == (60, (HOMES,))  # after a restart
    leader.store().posts.keep()
    do_harm()
    assert price(leader) == 60  # from its own copy


def test_a_post_to_a_store_that_lost_the_others_loses_none_of_them(sites):
    leader, other = sites
    post_price(leader, 60)
    Path(f"{leader.ledger_file}.grid").unlink()
    post_price(other, 70, first_interval=5)
    leader.store().posts.keep()
    assert [other.posted().wholesale_price(interval) for interval in (1, 5)] == [60, 70]


@pytest.mark.slow
def test_a_revoked_coordinators_posts_are_void_until_they_are_made_again(sites):
    """Later posts of others lend them no signature."""
    leader, stolen = sites
    post_price(stolen, 900)
    post(stolen, (FIRST, OUT))
    post_price(leader, 70, first_interval=5)
    assert price(leader) == 900
    give_directory(folder(leader), serial(stolen))
    leader.store().posts.keep()
    assert (price(leader), leader.at_gate().controls) == (GRID.wholesale_price, None)
    assert leader.posted().wholesale_price(5) == 70
    assert "prices from coordinator 1 and controls from" in alarms(leader)["posts_revoked"]
    post(leader, (FIRST, OUT))
    assert "controls from" not in alarms(leader)["posts_revoked"]
    post_price(leader, 60)
    assert (price(leader), alarms(leader)) == (60, {})
    post_price(stolen, 900)  # it does not know, or does not care
    assert (price(leader), list(alarms(leader))) == (60, ["posts_revoked"])


def test_a_void_plan_that_was_nominated_is_named_as_both(sites):
    leader, stolen = sites
    both = Post(nominations=(Nomination(1, 7, 5.0),), plan=(Planned(1, 7, 5.0),))
    stolen.store().posts.add(lambda _: both)
    give_directory(folder(leader), serial(stolen))
    leader.store().posts.keep()
    assert leader.store().posts.add(lambda _: Post(plan=both.plan)).revoked == {"nominations": 1}


def test_a_console_that_knows_its_key_is_revoked_confirms_nothing(sites):
    _, stolen = sites
    give_directory(folder(stolen), serial(stolen))
    answer = stolen.client(stolen.board()).post(
        "/api/prices", json={"first_interval": 1, "per": "MWh", "prices": [60]}
    )
    assert answer.status_code == 424 and "revoked" in answer.text


@pytest.mark.parametrize("has_run_before", [True, False])
def test_unsigned_posts_are_adopted_once_at_the_upgrade(sites, has_run_before):
    leader, other = sites
    earlier = Posted((Order("ana", 1.0, {HOMES: True}),), Reading(0, 20.0), (Span(1, 9, 55.0),))
    leader.ledger.post(earlier.to_bytes(), "grid")
    if has_run_before:
        (leader.config.data_dir / KEPT_FILE).touch()

    def start():
        note_an_upgrade(leader.config)
        (leader.config.data_dir / KEPT_FILE).touch()
        leader.store().posts.keep()

    start()
    adopted = msgspec.structs.replace(other.posted(), price_posts=None)
    assert adopted == (earlier if has_run_before else Posted(was_damaged=True))
    leader.ledger.post(Posted(wholesale=(Span(1, 99, 900.0),), priced_at=2e9).to_bytes(), "grid")
    start()
    assert price(leader) == (55 if has_run_before else GRID.wholesale_price)
    assert leader.posted().wholesale_price(50) is None and "posts_damaged" in alarms(leader)


def test_status_needs_no_key_and_writes_nothing(sites, capsys):
    leader, _ = sites
    post_price(leader, 60)
    for path in (folder(leader) / KEY_FILE, leader.config.data_dir / "posts.grid"):
        path.unlink()
    assert command("status", leader.config_file) == 0
    assert not (leader.config.data_dir / "posts.grid").exists()


@pytest.mark.parametrize("topic", ["notice", "sealed_totals", "acknowledged"])
def test_any_other_notice_counts_only_if_it_is_genuine_and_the_newest(sites, topic):
    leader, other = sites
    reader, writer = leader.store(), other.store()
    stored_as = {}
    for notice in (b"older", b"newer"):
        assert writer.post(notice, topic) and reader.notice(topic) == notice
        stored_as[notice] = leader.ledger.notice(topic)
    elsewhere = replace(other.config, timetable=Timetable(first_gate_at=5.0))
    for false in (
        b"newer",
        stored_as[b"older"],
        stored_as[b"newer"].replace(b"newer", b"false"),
        SignedNotices(None, Signer.from_files(other.config)).signed("grid", b"false"),
        SignedNotices(None, Signer.from_files(elsewhere)).signed(topic, b"false"),
    ):
        leader.ledger.post(false, topic)
        assert reader.notice(topic) == b"not genuine"
    leader.ledger.post(stored_as[b"newer"], topic)
    assert reader.notice(topic) == b"newer"
    give_directory(folder(leader), serial(other))
    assert reader.notice(topic) == b"not genuine"
