"""The feed, as an independent client reads it."""

import time
from pathlib import Path

import httpx
import pytest
from openadr3 import OpenADRClient
from openadr3.auth import fetch_token

from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.timetable import Timetable
from tests.console.support import Site
from tests.support import eventually


@pytest.mark.processes
def test_the_openadr3_client_reads_the_committed_prices(tmp_path: Path) -> None:
    first_gate_at = int(time.time()) - 60 * 300
    site = Site(tmp_path, Timetable(first_gate_at=first_gate_at), currency="AUD")
    site.commit(reason="too_few_homes")
    site.commit(59, price=85.0)
    site.commit(reason="shortage", imbalance_kw=1.0)
    base = f"{site.http.url}/openadr3"
    with site.served():
        access = fetch_token(base, "the-openadr", site.secrets["openadr"], token_url=f"{base}/auth/token")
        client = OpenADRClient(base, access)
        eventually(lambda: client.get_events().is_success)
        assert client.fetch_token("the-openadr", site.secrets["openadr"]) != access, "by discovery"
        (program,) = client.programs()
        assert client.program(program.id).payload_descriptors[0].currency == "AUD"
        events = client.events(programID=program.id) + client.events(skip=50)
        assert [event.intervals[0].id for event in events] == list(range(60, -1, -1))
        assert [event.id for event in client.events(active=True)] == ["interval-60"]
        assert client.events(programID="another") == client.events(targets=["north"]) == []
        fresh = client.event("interval-7")
        assert not client.create_event({"programID": program.id}).is_success
        assert not client.delete_event(fresh.id).is_success
        assert httpx.get(f"{site.http.url}/api/health", auth=client._http.auth).status_code == 403

    def payloads(event) -> dict:
        return {payload.type: str(payload.values[0]) for payload in event.intervals[0].payloads}

    start, end = fresh.interval_period.period
    assert (start.timestamp(), end.timestamp()) == (first_gate_at + 2100, first_gate_at + 2400)
    assert (payloads(fresh), fresh.payload_descriptors[0].units) == ({"PRICE": "0.085"}, "KWH")
    assert payloads(events[0]) == {"PRICE": "0.085", "HUSHGRID_STALE": "shortage"}
    assert payloads(events[-1]) == {"HUSHGRID_STALE": "too_few_homes"}


@pytest.mark.processes
def test_the_forecast_is_a_program_of_its_own_and_never_hides_the_price_in_force(tmp_path: Path) -> None:
    first_gate_at = int(time.time()) - 14 * 300
    site = Site(tmp_path, Timetable(first_gate_at=first_gate_at))
    site.commit(15, outlooks=[SignedOutlook(0, 50.0, 20.0, "", tuple(range(-30, 210, 10)))])
    base = f"{site.http.url}/openadr3"
    with site.served():
        token_url = httpx.get(f"{base}/auth/server").json()["tokenURL"]
        client = OpenADRClient(
            base, fetch_token(base, "the-openadr", site.secrets["openadr"], token_url=token_url)
        )
        eventually(lambda: client.get_events().is_success)
        assert [program.id for program in client.programs()] == ["clearing-price", "price-forecast"]
        (forecast,) = client.events(programID="price-forecast")
        every = ["interval-14", "forecast", *(f"interval-{n}" for n in range(13, -1, -1))]
        for limit in 1, 2, 5:
            pages = [client.events(skip=skip, limit=limit) for skip in range(0, 20, limit)]
            assert [event.id for page in pages for event in page] == every
        assert [event.id for event in client.events(active=True)] == every[:2]
        assert [event.id for event in client.events(programID="clearing-price", active=True)] == every[:1]
    start, end = forecast.intervals[0].interval_period.period
    assert (start.timestamp(), end.timestamp()) == (first_gate_at + 3600, first_gate_at + 7200)
    prices = [float(hour.payloads[0].values[0]) for hour in forecast.intervals]
    assert prices == pytest.approx([price / 1000 for price in range(-20, 210, 10)])


def test_an_event_that_has_ended_is_not_active(tmp_path: Path) -> None:
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 301))
    site.commit()
    assert site.client(site.board()).get("/openadr3/events?active=true").json() == []


@pytest.mark.parametrize(
    ("client_id", "role", "grant_type", "status"),
    [
        ("the-openadr", "openadr", "client_credentials", 200),
        ("the-openadr", "openadr", "password", 400),
        ("another", "openadr", "client_credentials", 401),
        ("the-openadr", "viewer", "client_credentials", 401),
        ("the-metrics", "metrics", "client_credentials", 401),
    ],
)
def test_the_token_endpoint_checks_credentials(site: Site, client_id, role, grant_type, status) -> None:
    client, path = site.client(site.board(), role=None), "/openadr3/auth/token"
    form = {"grant_type": grant_type, "client_id": client_id, "client_secret": site.secrets[role]}
    assert client.post(path, data=form).status_code == status
    basic = client.post(path, data={"grant_type": grant_type}, auth=(client_id, site.secrets[role]))
    assert basic.status_code == status
    assert client.post(path, data=form | {"scope": "x" * 20_000}).status_code == 413
