"""The OpenADR 3 client, or VEN. It polls a supplier, and posts the orders that an operator would.

It may run beside every coordinator, and keeps nothing of its own. The orders that VENs have posted say what
has been asked already, and only a difference is posted. So a restart or a failover repeats nothing,
and what an operator has since changed or cancelled stands until the supplier changes that event.
"""

import threading
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

import httpx
from fastapi import HTTPException
from pydantic import ValidationError

from hushgrid.console.board import Board
from hushgrid.console.controls import controls_to_come, post_of
from hushgrid.console.events.supplier import Supplier, joined, requests_in
from hushgrid.console.settings import VenConfig
from hushgrid.market.controls import Order, Posted
from hushgrid.market.event_rules import Events
from hushgrid.market.events import Call, to_come
from hushgrid.market.posts import Post
from hushgrid.protocol.ledger import Unavailable
from hushgrid.system.errors import BadInput

BY = "the supplier"
"""No token's name has a space."""
_LONGEST_REASON = 200


class _Overtaken(Exception):
    """Another VEN has posted since this one asked the supplier, and may have had a newer answer."""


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
        except (Unavailable, OverflowError) as error:
            self._board.ven_failures = [f"its events can't be posted: {_reason(error)}"]
        except _Overtaken:
            pass

    def _keep_in_step(self) -> list[str]:
        """Returns why some events have not been called."""
        board = self._board
        posted, head = board.posts.read(), board.reader.head()
        wanted, failures = self._wanted()
        controls = controls_to_come(board, posted, head)
        events, seen = controls.events if controls else (), _own(posted)
        asked = [order for order in seen if order not in board.orders.lost]
        orders = orders_for(wanted, asked, events, board.next_gate(head), board.records.clock.now())
        withdrawals = [order for order in orders if order.call is None]
        # An event also seems withdrawn if it was not understood, or moved to an earlier page in mid-reading.
        if withdrawals and (failures or self._wanted()[0] != wanted):
            orders = [order for order in orders if order.call]
        for order in orders:
            try:
                seen = self._post(order, seen)
            except HTTPException as refusal:
                failures.append(f"its event of {self._when(order)} was {refusal.detail.removesuffix('.')}")
        return failures

    def _wanted(self) -> tuple[list[Call], list[str]]:
        """Returns the supplier's events that are not over, and why any could not be understood."""
        rules, now = self._board.event_rules, self._board.records.clock.now()
        limit_kw = self._board.grid.limit_kw if self._board.grid else 0.0
        requests, failures = [], []
        for event in self._supplier.events():
            try:
                requests += requests_in(event, self._config.cap_kw, now)
            except ValueError as error:
                failures.append(f"its event {str(event.get('id'))[:64]} is not understood: {_reason(error)}")
        calls = [
            Call(
                rules.interval_from(starts_at),
                rules.interval_from(ends_at),
                cap_kw,
                max(cap_kw, self._config.guard_kw),
            )
            for starts_at, ends_at, cap_kw in joined(each for each in requests if each.cap_kw < limit_kw)
            if ends_at > now
        ]
        return calls, failures

    def _post(self, order: Order, seen: list[Order]) -> list[Order]:
        board = self._board
        head = board.reader.head()

        def make(posted: Posted) -> Post:
            if _own(posted)[-1:] != seen[-1:]:
                raise _Overtaken
            return post_of(board, order, posted, head)

        board.posted = posted = board.posts.add(make, board.records.clock.now)
        board.orders.accept(posted.orders[-1])
        return _own(posted)

    def _when(self, order: Order) -> str:
        starts_at = self._board.event_rules.time_of(order.event or 0)
        return f"{datetime.fromtimestamp(starts_at, UTC):%Y-%m-%d %H:%M} UTC"


def start_ven(board: Board | None, config: VenConfig, path: Path) -> None:
    """`path` is that of the node's config."""
    if board is None or board.grid is None or board.grid.island:
        raise BadInput(f"{path}: [http.ven] needs a coordinator that has a grid connection")
    try:
        ven = Ven(board, config, path.parent)
    except OSError as error:
        raise BadInput(f"{path}: [http.ven] ca_file can't be used: {error}") from error
    threading.Thread(target=ven.follow, daemon=True).start()


def orders_for(
    wanted: Sequence[Call], asked: Sequence[Order], events: Events, interval: int, now: float
) -> list[Order]:
    """Returns what to post. `asked` has the VENs' earlier orders, and `events` are that interval's."""
    last_asked = {order.event: order.call for order in asked}
    standing = {event.first: event for event in to_come(events, interval)}
    withdrawn = standing.keys() - {call.first for call in wanted}
    orders = [Order(BY, now, cancel=first) for first in sorted(withdrawn) if last_asked.get(first)]
    cancelled = {event[:2] for event in events if event.cancelled_in is not None}
    for call in wanted:
        last = last_asked.get(call.first)
        if last and last == call._replace(guard_kw=last.guard_kw):  # two configs may differ on the guard
            continue
        if call[:2] in cancelled and call.first not in {*last_asked, *standing}:  # its orders are forgotten
            continue
        is_own = last is not None and call.first in standing
        has_new_end = is_own and standing[call.first].end != call.end
        orders.append(Order(BY, now, call=call, cancel=call.first if has_new_end else None))
    return orders


def _own(posted: Posted) -> list[Order]:
    return [order for order in posted.orders if order.by == BY]


def _reason(error: Exception) -> str:
    if isinstance(error, httpx.HTTPStatusError):
        return f"{error.request.url.path} answers {error.response.status_code} {error.response.reason_phrase}"
    if isinstance(error, ValidationError):
        first = error.errors()[0]
        return ": ".join([*map(str, first["loc"][-1:]), first["msg"]])[:_LONGEST_REASON]
    return (str(error) or type(error).__name__)[:_LONGEST_REASON]
