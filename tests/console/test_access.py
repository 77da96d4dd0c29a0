"""Nothing is served without the right token."""

import re

import pytest

from hushgrid.console import access
from hushgrid.protocol.messages import HostHealth, PriceChecks
from tests.console.support import HOMES, Site, a_stall, bearer, stored_times

PEOPLE = {"operator", "viewer"}
ALLOWED = {
    "/": PEOPLE,
    "/assets/console.js": PEOPLE,
    "/assets/plotly.min.js": PEOPLE,
    "/openapi.json": PEOPLE,
    "/api/schedule": PEOPLE,
    "/api/schedule/{interval}": PEOPLE,
    "/api/history": PEOPLE,
    "/api/times/{interval}": PEOPLE,
    "/api/health": PEOPLE,
    "/api/stream": PEOPLE,
    "/api/forecast": PEOPLE,
    "/api/generators": PEOPLE,
    "/api/names": PEOPLE,
    "/api/controls": PEOPLE,
    "/api/alarms": PEOPLE,
    "/api/cells/{cell}/missing": {"operator"},
    "/api/events": PEOPLE,
    "/api/nominations": PEOPLE,
    "/api/reliefs": PEOPLE,
    "/api/days/{day}": PEOPLE,
    "/api/metered": PEOPLE,
    "/api/verify": {"operator"},
    "/api/export": {"operator"},
    "/metrics": {"operator", "metrics"},
    "/openadr3/programs": {"operator", "openadr"},
    "/openadr3/programs/{program_id}": {"operator", "openadr"},
    "/openadr3/events": {"operator", "openadr"},
    "/openadr3/events/{event_id}": {"operator", "openadr"},
}
CHANGES = {
    "/api/meter": ({"operator", "meter"}, {"import_kw": 1}),
    "/api/prices": ({"operator", "meter"}, {"first_interval": 1, "per": "MWh", "prices": [1]}),
    "/api/controls/terms": ({"operator"}, {"target_kw": 1}),
    "/api/controls/generators/{agent}": ({"operator"}, {"out": True}),
    "/api/alarms/{code}/acknowledge": ({"operator"}, {}),
}


def test_every_route_serves_its_roles_and_no_others(event_site: Site) -> None:
    site = event_site
    stored_times(site).add(a_stall(0, 0.2))
    client = site.client(site.board(), role=None)
    described = client.get("/openapi.json", headers=bearer(site.secrets["viewer"])).json()["paths"]
    assert set(described) - {*ALLOWED, *CHANGES} == {
        "/healthz",
        "/api/events/{id}",  # test_events tries its roles, with an event to name
        *("/api/plan", "/api/plan/csv", "/api/plan/offer"),  # test_plan has a ledger for these
        "/api/nominations/csv",  # test_nominations tries its roles
        *("/api/reliefs/{id}", "/api/meter/substations/{substation}"),  # and test_reliefs theirs
        "/openadr3/auth/server",
        "/openadr3/auth/token",
    }
    assert client.get("/healthz").json() == {"alive": True}
    assert client.get("/openadr3/auth/server").json().keys() == {"tokenURL"}
    for template, roles in ALLOWED.items():
        path = template.format(
            interval=0, cell=0, day="today", program_id="clearing-price", event_id="interval-0"
        )
        for wrong in (
            {},
            bearer("hg_wrong"),
            bearer(site.http.tokens[0].sha256),
            {"Authorization": "Bearer"},
        ):
            for method in ("GET", "HEAD", "POST", "OPTIONS"):
                assert client.request(method, path, headers=wrong).status_code == 401, (method, path)
        for role, secret in site.secrets.items():
            if role not in roles or path != "/api/stream":  # a stream has no end; test_server reads one
                status = client.get(path, headers=bearer(secret)).status_code
                assert status == (200 if role in roles else 403), (path, role)


@pytest.mark.parametrize("template", CHANGES)
def test_only_its_roles_can_make_a_change(site: Site, template: str) -> None:
    site.commit(reason="deadline")
    client = site.client(site.board(), role=None)
    path, (roles, body) = template.format(agent=HOMES, code="stale"), CHANGES[template]
    for method in "POST", "DELETE":
        assert client.request(method, path, json=body).status_code == 401
        for role in site.secrets.keys() - roles:
            assert (
                client.request(method, path, json=body, headers=bearer(site.secrets[role])).status_code == 403
            )
    assert site.ledger.notice("grid") == site.ledger.notice("acknowledged") == b""
    for role in roles:
        status = client.post(path, json=body, headers=bearer(site.secrets[role])).status_code
        assert status == (202 if path.startswith("/api/controls") else 200)


def test_a_viewer_is_not_told_which_homes_are_away(site: Site) -> None:
    away = range(4321, 4700)
    site.commit(left_out=away, not_acted=away)
    listed = [HostHealth(4321, 1, "gone", "nonsense", damaged=1), HostHealth(43210, 1, "slow", "silent")]
    checks = PriceChecks(0, holding={4321: "wrong_price"})
    site.report(listed=listed, guilty=[4321], cut_off={4321: "flood"}, price_checks=checks)
    board = site.board()
    board.names = {"host-4321": "Mrs Rao"}
    client = site.client(board, role=None)

    def tells(path: str) -> list[bool]:
        texts = [client.get(path, headers=bearer(site.secrets[role])).text for role in ("operator", "viewer")]
        return [bool(re.search(r'[ \[,"-]4321', text)) for text in texts]

    for path in "/api/schedule", "/api/schedule/0", "/api/health", "/api/names":
        assert tells(path) == [True, False], path
    site.commit()
    site.report()
    site.refresh(board)
    assert tells("/api/alarms") == [True, False]


@pytest.mark.parametrize(
    "path", ["/docs", "/healthz/", "/healthz/%2e%2e/api/health", "/api/health?token=SECRET", "/%00"]
)
def test_there_is_no_way_around_the_gate(site: Site, path: str) -> None:
    client = site.client(site.board(), role=None)
    assert client.get(path.replace("SECRET", site.secrets["operator"])).status_code == 401


@pytest.mark.parametrize("path", ["/assets/%2e%2e/settings.py", "/assets/%2e%2e/api/export"])
def test_a_viewer_cannot_climb_out_of_the_assets(site: Site, path: str) -> None:
    assert site.client(site.board(), "viewer").get(path).status_code == 404


def test_a_link_is_swapped_for_a_cookie_that_keeps_its_role(site: Site) -> None:
    client = site.client(site.board(), role=None)
    assert "hushgrid token" in client.get("/").text
    for secret in ("hg_wrong", site.secrets["metrics"]):
        assert "set-cookie" not in client.get("/", params={"token": secret}).headers
    signed_in = client.get("/", params={"token": site.secrets["viewer"]})
    assert (signed_in.status_code, signed_in.headers["location"]) == (303, "/")
    assert "HttpOnly" in signed_in.headers["set-cookie"]
    assert client.get("/api/health").status_code == 200
    assert client.get("/api/export").status_code == 403


def test_an_access_token_ends_with_its_time_or_its_client(site: Site, monkeypatch) -> None:
    keyring = access.Keyring(site.http.tokens)
    client = keyring.client("the-openadr", site.secrets["openadr"])
    secrets = [keyring.grant(client) for _ in range(20)]
    assert keyring.holder(secrets[-1]).role == "openadr"
    assert keyring.holder(secrets[0]) == client, "later ones don't end it"
    assert keyring.holder(f"9{secrets[0]}") is keyring.holder("é.") is None
    assert access.Keyring(site.http.tokens).holder(secrets[0]) is None
    assert keyring.client("the-openadr", secrets[-1]) is None, "one must not buy the next"
    monkeypatch.setattr(access, "GRANT_S", 0)
    assert keyring.holder(keyring.grant(client)) is None
    keyring.tokens = tuple(token for token in keyring.tokens if token != client)
    assert keyring.holder(secrets[-1]) is None


@pytest.mark.parametrize("error", ["_ssl.c:975: it timed out", "it timed out (_ssl.c:992)"])
def test_a_refusal_does_not_quote_a_place_in_pythons_source(error: str) -> None:
    assert b'"Not read: it timed out"' in access.refusal(424, f"Not read: {error}").body
