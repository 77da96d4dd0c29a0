"""A console that wakes from a pause makes no post that has been given up, over newer confirmed ones."""

import http.client
import json
import signal
import threading
import time
from contextlib import closing

import httpx
import pytest

from hushgrid.console import replies
from hushgrid.console.settings import split_listen
from hushgrid.market.controls import Posted
from hushgrid.protocol.timeouts import POST_STANDS_S
from tests.console.support import HOMES, Site, bearer
from tests.support import eventually

ORDER = f"/api/controls/generators/{HOMES}"
OLD = {
    "/api/meter": {"import_kw": 5000},
    ORDER: {"out": True},
    "/api/prices": {"first_interval": 1, "per": "MWh", "prices": [900]},
}
NEW = {
    "/api/meter": {"import_kw": 100},
    ORDER: {"out": False},
    "/api/prices": {"first_interval": 1, "per": "MWh", "prices": [60]},
}


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.commit()
    with closing(site.ledger):
        yield site


def send(site: Site, path: str) -> http.client.HTTPConnection:
    link = http.client.HTTPConnection(*split_listen(site.http.url.removeprefix("http://")), timeout=120)
    headers = bearer(site.secrets["operator"]) | {"Content-Type": "application/json"}
    link.request("POST", path, json.dumps(OLD[path]), headers)
    return link


def post_to_another_console(site: Site) -> Posted:
    other = site.client(site.board())
    assert all(other.post(path, json=body).is_success for path, body in NEW.items())
    return site.posted()


@pytest.mark.processes
@pytest.mark.parametrize("is_closed", [True, False])
def test_what_waited_through_a_pause_is_not_posted(site, is_closed):
    """A client that has given up may leave its connection open, as a proxy or a cut line does."""
    client = httpx.Client(base_url=site.http.url, headers=bearer(site.secrets["operator"]), timeout=120)
    with site.served() as console, client:
        eventually(lambda: client.get("/api/controls").json()["generators"])
        console.send_signal(signal.SIGSTOP)
        links, sent_at = [send(site, path) for path in OLD], time.monotonic()
        confirmed = post_to_another_console(site)
        if is_closed:
            for link in links:
                link.close()
        else:
            eventually(lambda: time.monotonic() > sent_at + POST_STANDS_S + 0.1)
        console.send_signal(signal.SIGCONT)
        if not is_closed:
            assert [link.getresponse().status for link in links] == [424] * len(links)
        later = {"first_interval": 500, "per": "MWh", "prices": [7]}
        eventually(lambda: client.post("/api/prices", json=later).is_success)
    before, after = confirmed, site.posted()
    assert (after.orders, after.reading, after.wholesale_price(1)) == (before.orders, before.reading, 60)


def test_what_was_held_up_on_its_way_to_the_store_is_not_posted(site, monkeypatch):
    board, confirmed = site.board(), []
    change = board._store.change

    def held_up(topic, edit):
        other = threading.Thread(target=lambda: confirmed.append(post_to_another_console(site)))
        other.start()
        other.join()
        monkeypatch.setattr(replies, "POST_STANDS_S", 0.0)
        return change(topic, edit)

    monkeypatch.setattr(board._store, "change", held_up)
    assert site.client(board).post(ORDER, json=OLD[ORDER]).status_code == 424
    assert [site.posted()] == confirmed
