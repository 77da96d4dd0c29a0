"""What one console says of the posts that another has confirmed."""

from unittest import mock

import pytest

from hushgrid.protocol.ledger import Unavailable

ROUTES = ["prices", "nominations", "controls", "generators", "events", "events/24", "reliefs", "plan"]


def test_a_post_can_be_read_back_at_once_at_another_console(event_site):
    here, there = (event_site.client(event_site.board()) for _ in range(2))
    gate_at = event_site.timetable.gate_at
    here.post("/api/prices", json={"first_interval": 1, "per": "MWh", "prices": [77]})
    here.post(
        "/api/events", json={"starts_at": gate_at(24), "ends_at": gate_at(36), "cap_kw": 1, "guard_kw": 2}
    )
    assert [each["price"] for each in there.get("/api/prices").json()] == [77]
    assert [each["id"] for each in there.get("/api/events").json()["events"]] == [24]
    assert there.delete("/api/events/24").status_code == 202


@pytest.mark.parametrize("lost", ["records", "posts"])
def test_a_console_that_cannot_read_the_store_says_so_and_denies_nothing(event_site, lost):
    board = event_site.board()
    client = event_site.client(board)
    cut = (board.reader, "head") if lost == "records" else (board._store, "notice")
    with mock.patch.object(*cut, side_effect=Unavailable("no route")):
        event_site.refresh(board)
        assert [client.get(f"/api/{route}").status_code for route in ROUTES] == [424] * len(ROUTES)
        assert client.delete("/api/events/24").status_code == 424
    event_site.refresh(board)
    assert client.get("/api/prices").json() == []
