"""A member that answers slowly is not taken for lost."""

from types import SimpleNamespace

import httpx
import msgspec
import pytest

from hushgrid_etcd import status
from hushgrid_etcd.rules import Status

PEER_URLS = ["http://a", "http://b", "http://c"]


def looks(monkeypatch, answers_after_s, count):
    """Returns for each look whether member 1 answered, and how long it took."""
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(status, "time", SimpleNamespace(monotonic=lambda: clock.now))

    def answer(request):
        allowed_s = request.extensions["timeout"]["read"]
        clock.now += min(allowed_s, answers_after_s)
        if answers_after_s > allowed_s:
            raise httpx.ReadTimeout("timed out")
        return httpx.Response(
            200, content=msgspec.json.encode(Status(number=1, peer_urls=PEER_URLS, state="serving"))
        )

    members = [SimpleNamespace(host="b", status_port=1)] * 3
    config = SimpleNamespace(members=members, peer_urls=PEER_URLS, url=lambda host, _: f"http://{host}")
    asker, seen = status.Asker(httpx.Client(transport=httpx.MockTransport(answer)), config), []
    for _ in range(count):
        began_at = clock.now
        try:
            seen.append((asker.ask(1).state == "serving", clock.now - began_at))
        except ConnectionError:
            seen.append((False, clock.now - began_at))
    return seen


@pytest.mark.parametrize("answers_after_s", [1.2, 3.5])
def test_one_that_needs_seconds_is_heard_from_the_third_look_on(monkeypatch, answers_after_s):
    assert all(is_heard for is_heard, _ in looks(monkeypatch, answers_after_s, 30)[2:])


def test_one_that_is_lost_does_not_hold_up_every_look_for_long(monkeypatch):
    assert looks(monkeypatch, 1e9, 6) == [(False, 1.0), (False, 2.0), (False, 4.0)] * 2
