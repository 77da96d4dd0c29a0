"""N163: a client that came back to the stream with an id from an old chain got no records."""

import time
from contextlib import closing

import httpx

from hushgrid.market.timetable import Timetable
from tests.console.support import Site, bearer
from tests.support import eventually


def test_an_id_from_the_future_gets_all_records_and_one_that_is_only_ahead_of_this_console_none(tmp_path):
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 5.5 * 300))
    site.commit(3)
    client = httpx.Client(base_url=site.http.url, headers=bearer(site.secrets["viewer"]), timeout=120)

    def ids_after(last: int) -> list[str]:
        """Records come before the first health event."""
        with client.stream("GET", "/api/stream", headers={"Last-Event-ID": str(last)}) as stream:
            lines = stream.iter_lines()
            return [line[4:] for line in iter(lines.__next__, "event: health") if line.startswith("id: ")]

    with closing(site.ledger), site.served(), client:
        eventually(lambda: client.get("/api/schedule").is_success)
        assert ids_after(13) == ["0", "1", "2"]
        assert ids_after(5) == []
        assert ids_after(1) == ["2"]
