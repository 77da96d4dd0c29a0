"""A supplier's OpenADR 3 server, on loopback. The `openadr3` package checks the events that tests give it."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from openadr3.entities.models import Event

CREDENTIALS = {"client_id": "coop", "client_secret": "s3cret"}


def supplier_event(
    starts_at: float, step_s: float, *values: float, kind="IMPORT_CAPACITY_LIMIT", **more
) -> dict:
    """It has one interval for each value."""
    start = datetime.fromtimestamp(starts_at, UTC).isoformat()
    event = {
        "id": f"e{starts_at:.0f}",
        "objectType": "EVENT",
        "programID": "peaks",
        "intervalPeriod": {"start": start, "duration": f"PT{step_s:.0f}S"},
        "intervals": [
            {"id": n, "payloads": [{"type": kind, "values": [each]}]} for n, each in enumerate(values)
        ],
    } | more
    Event.from_raw(event)
    return event


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        if self.path != "/v3/auth/token" or form != CREDENTIALS | {"grant_type": "client_credentials"}:
            return self._answer(401, {"error": "invalid_client"})
        self._answer(200, {"access_token": self.server.token, "token_type": "Bearer"})

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        query = dict(parse_qsl(url.query))
        if self.headers["Authorization"] != f"Bearer {self.server.token}":
            return self._answer(self.server.expired, {})
        if url.path == "/v3/programs" and self.server.program is None:
            return self._answer(403, {})
        own = [event for event in self.server.events if query.get("programID") in (None, event["programID"])]
        listed = {"/v3/events": own, "/v3/programs": [self.server.program]}[url.path]
        page = listed[int(query["skip"]) :][: min(self.server.page, int(query["limit"]))]
        self._answer(self.server.status, page)

    def _answer(self, status: int, body: object) -> None:
        self.send_response(status)
        self.end_headers()
        time.sleep(self.server.pause_s)
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_: object) -> None:
        pass


@contextmanager
def serving_vtn() -> Iterator[ThreadingHTTPServer]:
    """Its `settings` are for `[http.ven]`. The other attributes that are set here may be changed."""
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.events, server.token, server.status = [], "first", 200
        server.program, server.page, server.expired = {"id": "peaks", "programName": "Peaks"}, 50, 401
        server.pause_s = 0.0
        server.settings = CREDENTIALS | {
            "url": f"http://127.0.0.1:{server.server_port}/v3",
            "program_id": "peaks",
        }
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
