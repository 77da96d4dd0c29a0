"""Fetches a program's events from a supplier's OpenADR 3 server, the VTN."""

import ssl
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import httpx
from pydantic import BaseModel, TypeAdapter, ValidationError

from hushgrid.console.settings import VenConfig

Object = dict[str, Any]

_PAGE = 50
_MOST_OBJECTS = 5000
_PATIENCE_S = 20.0
_NOT_OFFERED = (401, 403, 404, 405, 501)
_OBJECTS = TypeAdapter(list[Object])


class Supplier:
    def __init__(self, config: VenConfig, folder: Path) -> None:
        """Raises `OSError` if `ca_file`, which is relative to that folder, can't be used."""
        self._config = config
        trusted = ssl.create_default_context(cafile=folder / config.ca_file if config.ca_file else None)
        self._client = httpx.Client(base_url=config.url, verify=trusted, timeout=_PATIENCE_S)
        self._token: str | None = None
        self._program: Object | None = None
        self.other_programs: list[str] = []
        """The ids of those that it lists, if the config's has never been among them."""

    def events(self) -> list[Object]:
        """Returns all of the program's, or raises `httpx.HTTPError` or `ValueError`.

        An access token is used until a request fails, since servers answer an expired one differently.
        """
        query = {"programID": self._config.program_id}
        if self._token:
            with suppress(httpx.HTTPStatusError, ValidationError):
                return self._all("events", query)
        self._token = self._sign_in()
        return self._all("events", query)

    def program(self) -> Object:
        """Returns the program, as it was last seen if the server hides it. Raises likewise.

        If it was never seen, only the config can say what its unit is.
        """
        self._look_for_the_program()
        if self._program is not None:
            return self._program
        if not (unit := self._config.limit_unit):
            raise ValueError("it does not show the program")
        return {"payloadDescriptors": [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": unit}]}

    def _look_for_the_program(self) -> None:
        try:
            programs = self._all("programs", {})
        except httpx.HTTPStatusError as error:
            if error.response.status_code not in _NOT_OFFERED or error.request.method != "GET":
                raise
            return
        own = (each for each in programs if each.get("id") == self._config.program_id)
        self._program = next(own, self._program)
        self.other_programs = [] if self._program else [str(each.get("id")) for each in programs]

    def events_of_any_program(self) -> list[Object]:
        return self._all("events", {})

    def _all(self, path: str, query: Object) -> list[Object]:
        """A server may give fewer than it is asked for, so only an empty page is the last."""
        found: list[Object] = []
        while page := self._page(path, query | {"skip": len(found), "limit": _PAGE}):
            if page == found and len(page) != _PAGE:  # it does not page, and has given all
                break
            if page == found:
                raise ValueError(f"it ignores `skip`, so it may have more than these {_PAGE} {path}")
            found += page
            if len(found) > _MOST_OBJECTS:
                raise ValueError(f"it lists over {_MOST_OBJECTS} {path}")
        return found

    def _page(self, path: str, query: Object) -> list[Object]:
        headers = {"Authorization": f"Bearer {self._token}"}
        return _OBJECTS.validate_json(self._answer("GET", path, params=query, headers=headers))

    def _sign_in(self) -> str:
        config = self._config
        form = {
            "grant_type": "client_credentials",
            "client_id": config.client_id,
            "client_secret": config.client_secret,
        }
        form |= {"scope": config.scope} if config.scope else {}
        answer = self._answer("POST", config.token_url or "auth/token", data=form)
        return _Grant.model_validate_json(answer).access_token

    def _answer(self, method: str, url: str, **options: Any) -> bytes:
        """The client's own timeout is for each read, so an answer that trickles would never meet it."""
        deadline, body = time.monotonic() + _PATIENCE_S, bytearray()
        with self._client.stream(method, url, **options) as reply:
            for chunk in reply.raise_for_status().iter_bytes():
                if time.monotonic() > deadline:
                    raise httpx.ReadTimeout(f"{reply.url.path} takes over {_PATIENCE_S:g} s to answer")
                body += chunk
        return bytes(body)


class _Grant(BaseModel):
    access_token: str
