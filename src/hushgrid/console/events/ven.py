"""The OpenADR 3 client, or VEN. It polls a supplier, and posts its whole list whenever that changes anything.

It may run beside every coordinator, and keeps nothing of its own. The records say what has been followed, so
a restart, a failover or a lost disk repeats nothing, and undoes nothing that an operator did.
"""

import hashlib
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import httpx
from fastapi import HTTPException
from msgspec.structs import replace
from pydantic import ValidationError

from hushgrid.console.board import Board
from hushgrid.console.controls import controls_to_come, gate_to_come, post_of
from hushgrid.console.events.reading import Units, Wish, read_event, units_in
from hushgrid.console.events.supplier import Object, Supplier
from hushgrid.console.settings import VenConfig
from hushgrid.market.controls import Order, Posted, terms_in_force
from hushgrid.market.event_rules import MOST_DAYS_AHEAD, Events
from hushgrid.market.events import MOST_HOURS, to_come
from hushgrid.market.following import Gate, Refusal, follow
from hushgrid.market.outlook import DAY, HOUR
from hushgrid.market.posts import Post
from hushgrid.market.requests import (
    INHERITED,
    LONGEST_REQUEST,
    MOST_REQUESTS,
    Followed,
    Listing,
    Request,
    in_order,
    since,
)
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.errors import BadInput

BY = "the supplier"
"""No token's name has a space."""
_LONGEST_REASON = 200


class _Overtaken(Exception):
    """Another VEN has posted since this one asked the supplier, and may have had a newer answer."""


class _Fetched(NamedTuple):
    listing: Listing
    names: dict[str, str]
    """The supplier's id for each source."""
    failures: list[str]


class _Reading(NamedTuple):
    """What a list is read against."""

    units: Units | None
    gate: Gate
    limit_kw: float
    configured_kw: float
    """The limit in force, and the config's."""
    elsewhere: frozenset[str]
    """The sources that have been followed, and are listed under a program other than the config's."""
    refused: frozenset[str] = frozenset()
    """The sources whose earlier versions stand."""

    @property
    def taken(self) -> list[Request]:
        """Returns the caps that have been followed so far."""
        return [each for each in (self.gate.base.followed or Followed()).requests if each.cap_kw is not None]


class Ven:
    def __init__(self, board: Board, config: VenConfig, folder: Path) -> None:
        self._board = board
        self._config = config
        self._supplier = Supplier(config, folder)

    def follow(self) -> None:
        while True:
            self.poll()
            time.sleep(self._config.poll_s)

    def poll(self) -> None:
        try:
            self._board.ven_failures = self._keep_in_step()
        except (httpx.HTTPError, ValueError) as error:
            self._board.ven_failures = [f"its events can't be fetched: {_reason(error)}"]
        except (Unavailable, OverflowError, BadInput) as error:
            self._board.ven_failures = [f"its events can't be posted: {_reason(error)}"]
        except HTTPException as refusal:
            self._board.ven_failures = [f"its events can't be posted: {refusal.detail.removesuffix('.')}"]
        except _Overtaken:
            pass

    def _keep_in_step(self) -> list[str]:
        """Returns why some events are not as the supplier asks."""
        board = self._board
        board.meet_the_auditor()
        seen = _own(board.posts.read())
        listed, units = self._supplier.events(), self._units()
        posted, head = board.posts.read(), board.reader.head()
        gate = gate_to_come(board, posted, head, board.next_gate(head))
        controls = controls_to_come(board, posted, head)
        events, followed = (controls.events, controls.supplier) if controls else ((), None)
        limit_kw = terms_in_force(board.grid.terms, controls).limit_kw if board.grid else 0.0
        calls = [order for order in seen if order not in board.orders.lost and not gate.base.followed]
        inherited = _inherited(calls, gate.base.events).since(gate.interval)
        elsewhere = frozenset() if listed else self._listed_elsewhere(gate.base.followed or Followed())
        reading = _Reading(units, gate, limit_kw, board.grid.limit_kw if board.grid else 0.0, elsewhere)
        listing, names, failures = self._read(listed, reading)
        step = follow(replace(listing, inherited=inherited), gate)
        if step.refusals:
            reading = reading._replace(refused=frozenset(each.source for each in step.refusals))
            listing, names, failures = self._read(listed, reading)
            step = follow(replace(listing, inherited=inherited), gate)
        is_news = (step.events, step.followed) != (events, (followed or Followed()).since(gate.interval))
        if is_news:
            # An event also seems withdrawn if it moves to an earlier page in mid-reading.
            if self._read(self._supplier.events(), reading).listing != listing:
                return [*failures, "its events changed while they were being read"]
            listing = replace(listing, inherited=inherited)
            self._post(Order(BY, board.records.clock.now(), listing=listing), seen)
        return [*dict.fromkeys(_refused(each, names) for each in step.refusals), *failures]

    def _listed_elsewhere(self, followed: Followed) -> frozenset[str]:
        """A mistyped `program_id` empties the list, though the supplier has withdrawn nothing."""
        if not (self._supplier.other_programs and followed.requests):
            return frozenset()
        listed = {_source(str(event.get("id"))) for event in self._supplier.events_of_any_program()}
        return frozenset(listed.intersection(each.source for each in followed.requests))

    def _units(self) -> Units | None:
        """Returns the units that the program gives, or None if it can't be read now."""
        try:
            return units_in(self._supplier.program())
        except (httpx.HTTPError, ValueError):
            return None

    def _read(self, listed: list[Object], reading: _Reading) -> _Fetched:
        rules, interval = reading.gate.rules, reading.gate.interval
        window = rules.time_of(interval - 1), rules.time_of(interval + MOST_DAYS_AHEAD * DAY)
        requests: list[Request] = []
        names, unread, failures = {}, set(reading.elsewhere), []
        if not listed and (others := ", ".join(self._supplier.other_programs)[:_LONGEST_REASON]):
            failures.append(f"it lists no program {self._config.program_id}, but only {others}")
        for event in listed:
            source = _source(str(event.get("id")))
            names[source] = name = str(event.get("id"))[:64]
            try:
                wishes, ignored = read_event(event, reading.units, self._config.cap_kw, window)
                requests += since(_requests(wishes, source, reading), interval - MOST_HOURS * HOUR)
                failures += [
                    f"its event {name} also asks for {kind}, which is not understood" for kind in ignored
                ]
            except (ValueError, OverflowError) as error:
                unread.add(source)
                failures.append(f"its event {name} is not understood: {_reason(error)}")
        standing = (each for each in reading.taken if each.source in unread | reading.refused)
        needed = _needed(requests, since(standing, interval))
        if excess := {each.source for each in needed[MOST_REQUESTS:]}:
            unread |= excess
            failures.append(f"it asks for over {MOST_REQUESTS} caps, so its latest events are not read")
        kept = tuple(each for each in needed if each.source not in unread)
        return _Fetched(Listing(kept, float(self._config.guard_kw), tuple(sorted(unread))), names, failures)

    def _post(self, order: Order, seen: list[Order]) -> None:
        board = self._board
        head = board.reader.head()

        def make(posted: Posted) -> Post:
            if _own(posted)[-1:] != seen[-1:]:
                raise _Overtaken
            return post_of(board, order, posted, head)

        board.posted = posted = board.posts.add(make, board.records.clock.now)
        board.orders.accept(posted.orders[-1])


def start_ven(board: Board | None, config: VenConfig, path: Path) -> None:
    """`path` is that of the node's config."""
    if board is None or board.grid is None or board.grid.island:
        raise BadInput(f"{path}: [http.ven] needs a coordinator that has a grid connection")
    try:
        ven = Ven(board, config, path.parent)
    except OSError as error:
        raise BadInput(f"{path}: [http.ven] ca_file can't be used: {error}") from error
    threading.Thread(target=ven.follow, daemon=True).start()


def _source(name: str) -> str:
    """Every home gets the records, so they carry a short digest in place of the supplier's id."""
    return hashlib.sha256(name.encode()).hexdigest()[:12]


def _requests(wishes: list[Wish], source: str, reading: _Reading) -> Iterator[Request]:
    """An interval takes the wish that covers its gate. One with no end is cut after a month.

    A cap that was taken stays one if the operator lowers the limit, since nobody has withdrawn it.
    """
    gate, taken = reading.gate, [each for each in reading.taken if each.source == source]
    for wish in wishes:
        first, end = gate.rules.gate_from(wish.starts_at), gate.rules.gate_from(wish.ends_at)
        stays_a_cap = any(
            wish.cap_kw < reading.configured_kw or wish.cap_kw <= (each.cap_kw or 0.0)
            for each in taken
            if each.first < end and first < each.end
        )
        cap_kw = wish.cap_kw if wish.cap_kw < reading.limit_kw or stays_a_cap else None
        if cap_kw is not None and first == end:
            raise ValueError("it asks for a cap that begins and ends between two gates")
        latest = max(first, gate.interval) // DAY * DAY + LONGEST_REQUEST  # it moves only once a day
        yield Request(first, min(end, latest), source, cap_kw, wish.priority, wish.is_level)


def _needed(requests: list[Request], standing: tuple[Request, ...]) -> tuple[Request, ...]:
    """A request for no cap matters only where it lifts another's, or an earlier one that is `standing`."""
    caps = [each for each in requests if each.cap_kw is not None]
    lifts = (
        each._replace(first=max(each.first, cap.first), end=min(each.end, cap.end))
        for each in requests
        if each.cap_kw is None
        for cap in filter(each.outranks, [*caps, *(old for old in standing if old.source != each.source)])
    )
    return in_order([*caps, *lifts])


def _inherited(orders: list[Order], events: Events) -> Followed:
    """Returns what the calls that release 0.3.0 posted come to. Any difference is an operator's doing."""
    calls = [call for call in {order.event: order.call for order in orders}.values() if call]
    followed = Followed(
        in_order(Request(call.first, call.end, f"{INHERITED}{call.first}", call.cap_kw) for call in calls)
    )
    standing = {event[:2]: event.cap_kw for event in to_come(events, 0)}
    for call in calls:
        if (cap_kw := standing.get(call[:2])) != call.cap_kw:
            followed = followed.with_override(range(call.first, call.end), cap_kw)
    return followed


def _refused(refusal: Refusal, names: dict[str, str]) -> str:
    name = names.get(refusal.source)
    subject = f"its event {name}" if name else "what a withdrawn event leaves"
    outcome = ", so its earlier version stands" if refusal.keeps_earlier else ""
    return f"{subject} was refused, as {refusal.reason}{outcome}"


def _own(posted: Posted) -> list[Order]:
    return [order for order in posted.orders if order.by == BY]


def _reason(error: Exception) -> str:
    if isinstance(error, httpx.HTTPStatusError):
        return f"{error.request.url.path} answers {error.response.status_code} {error.response.reason_phrase}"
    if isinstance(error, ValidationError):
        first = error.errors()[0]
        return ": ".join([*map(str, first["loc"][-1:]), first["msg"]])[:_LONGEST_REASON]
    return (str(error) or type(error).__name__)[:_LONGEST_REASON]
