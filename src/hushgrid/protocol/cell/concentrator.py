"""Running cells on a leader's orders. A concentrator does nothing else, and every coordinator has one inside.

It keeps nothing that matters: its cells' hosts and the next orders tell it all that it needs.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from typing import get_args

from msgspec.structs import replace

from hushgrid.consensus.cover import cover_in
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.attendance import Attendance
from hushgrid.protocol.cell.cell import Cell, HostMessage
from hushgrid.protocol.cell.copies import Copies
from hushgrid.protocol.cell.head_relay import HeadRelay
from hushgrid.protocol.cell.reports import COPIES, Reports
from hushgrid.protocol.cell.shelf import Shelf
from hushgrid.protocol.clocks import SleepCheck
from hushgrid.protocol.receipts import bundle
from hushgrid.protocol.route import DIRECT, Route
from hushgrid.protocol.step import Connected, Context, Disconnected, Event, Received, Senses, Step, Tick
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected

_FOR_A_CELL = frozenset(get_args(HostMessage))


class Concentrator:
    def __init__(self, context: Context, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self._fleet = membership.fleet
        self.life = context.nonce()
        self.connected: set[int] = set()
        self.route_to: Callable[[int], Route] = lambda cell: DIRECT
        """Its driver sets this to the world's."""
        self.copies = Copies()
        self._attendances: dict[int, Attendance] = {}
        """By cell."""
        self._strays: set[int] = set()
        """Connected, but of a cell that is not served here. They may not know it."""
        self._strays_told_at = -math.inf
        self.served: list[int] = []
        """The cells whose hosts link up with this node."""
        self.cells: dict[int, Cell] = {}
        self.yet_to_tick: set[int] = set()
        """The cells that the last tick had no time for."""
        self._orders: m.Orders | None = None
        self._is_behind = False
        self._moves: dict[int, int] = {}
        """From the last orders, for the next leader."""
        self._obeyed_at = -math.inf
        self._spell = 0
        self._shelf = Shelf(membership)
        self.greeted = 0
        """How many hellos its cells have taken."""
        self._greetings = iter(self._count_a_hello, None)

    def _attendance(self, cell: int) -> Attendance:
        if cell not in self._attendances:
            self._attendances[cell] = Attendance(self._context, self.copies, lambda: self.route_to(cell))
        return self._attendances[cell]

    def serve(self, cells: list[int]) -> None:
        for cell in {*cells} - {*self.served}:
            self._attendance(cell).listen()
        self.served = cells

    def obey(self, orders: m.Orders) -> None:
        """A cell that this node's directory lacks must wait for that."""
        self.follow_directory()
        if self._orders is None or orders.spell != self._orders.spell:
            self._change_leader(orders)
        elif orders.turn < self._orders.turn:
            return
        for deliver in filter(None, (orders.deliver, orders.catch_up)):
            self._shelf.keep(deliver)
        if orders.deliver:
            orders = replace(orders, requests=dict.fromkeys(orders.cells, orders.deliver))
        self._orders, self._obeyed_at = orders, self._context.now()
        self._moves = orders.moves
        self._is_behind = orders.uptime_s > self._context.now() + timeouts.READING_LAG_S
        self.serve(sorted({*orders.cells} & {*self._fleet.cells}))
        ordered = [cell for cell in orders.cells if cell in self.served]
        self.cells = {cell: self.cells.get(cell) or self._new_cell(cell, orders) for cell in ordered}
        for cell in self.cells.values():
            cell.obey(orders)

    def _change_leader(self, orders: m.Orders) -> None:
        """Its cells carry on, unless it was out of touch and another may have run them meanwhile."""
        is_next = (
            orders.spell != self._spell and self._context.now() < self._obeyed_at + timeouts.CELLS_KEPT_S
        )
        kept = [cell for cell in orders.cells if cell and cell in self.cells and is_next]
        self.cells = {cell: self.cells[cell] for cell in kept if self.cells[cell].can_carry_on(orders)}
        for cell in self.cells.values():
            cell.carry_on(orders)
        self._spell, self._shelf = orders.spell, Shelf(self._membership)

    def is_superseded(self, orders: m.Orders) -> bool:
        """Whether it is obeying the leader of a later term."""
        return self._orders is not None and orders.term < self._orders.term

    @property
    def has_orders(self) -> bool:
        return self._orders is not None

    def pause(self) -> None:
        """Stops its cells' work until the next orders."""
        self._orders = None

    def stand_down(self) -> None:
        self.cells, self._orders = {}, None

    def tick(self) -> bool:
        """Returns whether a cell has just got a reply. Many cells take turns, or it would seem to be dead."""
        self.follow_directory()
        now, due = self._context.now(), self.yet_to_tick & self.cells.keys() or self.cells.keys()
        self.yet_to_tick, has_replied = set(), False
        if self._orders is None:
            return False
        if self._strays and now - self._strays_told_at >= timeouts.STRAYS_EVERY_S:
            self._strays_told_at = now
            self._tell_strays()
        for number in sorted(due):
            if self._context.now() > now + timeouts.LEADER_TICK_S and number != min(due):
                self.yet_to_tick.add(number)
            else:
                has_replied |= self.cells[number].tick()
        return has_replied

    def is_calm(self) -> bool:
        """Returns whether the last record has been delivered, and the next gate is still far off."""
        period_s = (self._orders and self._orders.settings.period_s) or 0.0
        needed_s = max(timeouts.REDIAL_S, timeouts.SPARE_SHARE * period_s)
        return self.idle_until() - self._context.now() > needed_s

    def idle_until(self) -> float:
        """Returns when its hosts will next prepare, if the last record has been delivered. Otherwise 0."""
        orders = self._orders
        if orders is None or orders.prepare_at is None:
            return 0.0
        prepare_at = orders.prepare_at - orders.offset_s
        is_ahead = prepare_at > self._context.now()
        is_idle = is_ahead and not any(cell.delivery.newest.is_under_way() for cell in self.cells.values())
        return prepare_at if is_idle else 0.0

    def draw_graphs(self) -> None:
        """Between intervals, so that a new directory is ready before its first gate."""
        for cell in self.served:
            cover_in(self._fleet.cell(cell))

    def states(self, with_health: bool, has_an_auditor: bool = True) -> m.CellStates:
        return m.CellStates(
            spell=self._orders.spell if self._orders else 0,
            life=self.life,
            uptime_s=self._context.now(),
            version=self._fleet.version,
            greeted=self.greeted,
            cells={number: self._state_of(number, with_health) for number in self.cells if self._orders},
            moves=self._moves,
            is_behind=self._is_behind,
            has_an_auditor=has_an_auditor,
        )

    def _state_of(self, number: int, with_health: bool) -> m.CellState:
        """The leader is asked only for the records that are not on the shelf."""
        cell = self.cells[number]
        is_cut_off = self.route_to(number).is_cut or cell.delivery.newest.is_unanswered()
        state = replace(
            cell.state(with_health), awaits_the_auditor=cell.awaits_the_auditor, is_cut_off=is_cut_off
        )
        if self._orders and state.health and number not in self._orders.one_by_one:
            state = replace(state, health=replace(state.health, receipts=bundle(state.health.receipts)))
        first = state.wants_records_from
        if self._orders and first is not None and (batch := self._shelf.batch_from(first, self._orders)):
            cell.delivery.catch_up(batch)
            return replace(state, wants_records_from=None)
        return state

    def _count_a_hello(self) -> int:
        self.greeted += 1
        return self.greeted

    def step(self, event: Connected | Disconnected | Received) -> None:
        """Of a host."""
        host = event.peer.number
        if isinstance(event, Received):
            return self.hear(host, event.message)
        self.follow_directory()
        if isinstance(event, Connected):
            self.connected.add(host)
            self._arrive(host)
        else:
            self.connected.discard(host)
            self._leave(host, self._fleet.cell_of(host))

    def hear(self, host: int, message: m.Message) -> None:
        self.follow_directory()
        number = self._fleet.cell_of(host)
        self._attendance(number).hear_a_host()
        if type(message) not in _FOR_A_CELL:
            raise Rejected("unexpected_message")
        if type(message) is m.Echo:
            self._attendance(number).hear_an_echo(host)
        if cell := self.cells.get(number):
            cell.receive(host, message)  # type: ignore[arg-type]
        elif isinstance(message, m.Acted) and message.version >= self._fleet.cell(number).version:
            self._strays.discard(host)

    def hear_auditor(self, replica: Peer, seals: m.Seals) -> None:
        if seals.cell in self.cells:
            self.cells[seals.cell].hear_auditor(replica, seals)

    def note_auditors_link(self, replica: Peer) -> None:
        for cell in self.cells.values():
            cell.note_auditors_link(replica)

    def follow_directory(self) -> None:
        old, new = self._fleet, self._membership.fleet
        if new is old:
            return
        self._fleet = new
        for cell in self.cells.values():
            cell.follow_directory()
        for host in [host for host in self.connected if old.cell_of(host) != new.cell_of(host)]:
            self._leave(host, old.cell_of(host))
            self._arrive(host)

    def _arrive(self, host: int) -> None:
        number = self._fleet.cell_of(host)
        self._attendance(number).connected.add(host)
        if number in self.cells:
            self.cells[number].connected(host)
        elif number not in self.served:
            self._strays.add(host)

    def _leave(self, host: int, number: int) -> None:
        self._attendance(number).left(host)
        self._strays.discard(host)
        if number in self.cells:
            self.cells[number].disconnected(host)

    def _tell_strays(self) -> None:
        by_cell = defaultdict(list)
        for host in self._strays:
            by_cell[self._fleet.cell_of(host)].append(Peer("host", host))
        for number, peers in by_cell.items():
            self._context.send(peers, m.NewDirectory(self._membership.signed_for(number)))

    def _new_cell(self, number: int, orders: m.Orders) -> Cell:
        attendance = self._attendance(number)
        self._strays -= attendance.connected
        return Cell(self._context, self._membership, number, orders, attendance, self._greetings)


class ConcentratorMachine:
    """As a process of its own. Of the orders that are recent, it obeys those of the highest term."""

    def __init__(self, senses: Senses, membership: Membership) -> None:
        self._context = Context(senses)
        self._membership = membership
        self.concentrator = Concentrator(self._context, membership)
        self._heads = HeadRelay(self._context, "coordinator")
        self._sleep = SleepCheck(self._context, timeouts.LEAST_CLOCK_SLACK_S)
        self._offset_s = -math.inf
        """Of the market's time, by the last orders that it obeyed."""
        self._leader: Peer | None = None
        self._replicas: set[int] = set()
        """The auditor's that are connected."""
        self._ordered_at = self._looked_at = self._report_by = -math.inf
        self._heartbeat_s = 0.0
        self._reports = Reports({})
        self._greeted = 0
        """As it last told the leader."""
        self._is_clearing = False
        self._versions_sent: dict[Peer, int] = {}
        """Of the directory, by coordinator, on its present link. Copies would hold up the cells' states."""

    def step(self, event: Event) -> Step:
        if isinstance(event, Received) and type(event.message) in _FOR_A_CELL and event.peer.role == "host":
            return self._hear_host(event.peer.number, event.message)
        if self._heads.takes(event):
            return self._context.end_step()
        self._start_over_if_it_slept()
        try:
            match event:
                case Received(Peer("host"), message) if not isinstance(message, m.NewDirectory):
                    self.concentrator.step(event)
                case Received(Peer("coordinator"), m.Time() as time):
                    self._sleep.hear(time)
                case Tick() | Received(Peer("coordinator"), m.Orders()) if self._sleep.is_waiting:
                    pass  # orders are sent again
                case Received(Peer("coordinator") as peer, m.Orders() as orders):
                    self._obey(peer, orders)
                case Received(Peer("coordinator") as peer, m.Ping() as ping):
                    self._context.send([peer], ping)
                case Received(Peer("auditor") as peer, m.Seals() as seals):
                    self.concentrator.hear_auditor(peer, seals)
                case Received(_, m.NewDirectory()):  # the membership has it already
                    self.concentrator.follow_directory()
                case Connected(Peer("host")) | Disconnected(Peer("host")):
                    self.concentrator.step(event)
                case Connected(Peer("auditor", replica) as peer):
                    self._replicas.add(replica)
                    self.concentrator.note_auditors_link(peer)
                case Disconnected(Peer("auditor", replica)):
                    self._replicas.discard(replica)
                case Disconnected(peer):
                    self._versions_sent.pop(peer, None)
                case Received():
                    raise Rejected("unexpected_message")
                case Tick():
                    self._tick()
        except (Rejected, m.Malformed) as rejection:
            self._context.step.rejected = rejection
        at_most_s = 0.0 if self.concentrator.yet_to_tick else timeouts.LEADER_TICK_S
        self._context.step.wake_in_s = self._context.wake_in_s(at_most_s)
        return self._context.end_step()

    def _hear_host(self, host: int, message: m.Message) -> Step:
        """This is nearly every event, and is seldom answered. So it reads the clocks only if it answers."""
        context = self._context
        try:
            self.concentrator.hear(host, message)
        except (Rejected, m.Malformed) as rejection:
            context.step.rejected = rejection
        if context.step.send:
            self._start_over_if_it_slept()
        return context.end_step()

    def _start_over_if_it_slept(self) -> None:
        """If it may have been suspended, the time in its orders is behind. So it is as if restarted."""
        leaders = [self._leader] if self._leader else []
        if self._sleep.may_have_slept(leaders, self._offset_s, self._is_clearing):
            self._context.step.send.clear()
            self.concentrator.life = self._context.nonce()
            self.concentrator.stand_down()

    def _obey(self, leader: Peer, orders: m.Orders) -> None:
        if self.concentrator.is_superseded(orders):
            return
        now = self._context.now()
        self._leader, self._ordered_at = leader, now
        if orders.life != self.concentrator.life:
            return self._context.send(
                [leader], replace(self.concentrator.states(with_health=False), cells={})
            )
        version = self._membership.fleet.version
        if orders.version < version and self._versions_sent.get(leader) != version:
            self._versions_sent[leader] = version
            self._context.send([leader], m.NewDirectory(self._membership.signed))
        self._offset_s = orders.offset_s
        self.concentrator.obey(orders)
        self.concentrator.draw_graphs()
        self._is_clearing = any(cell.is_clearing for cell in self.concentrator.cells.values())
        self._reports, self._report_by = Reports(orders.held), now
        self._heartbeat_s = timeouts.heartbeat_s(orders.settings.silence_s)

    def _tick(self) -> None:
        now = self._context.now()
        if now - self._ordered_at > timeouts.ORDERS_STAND_S:
            self._leader = None
            self.concentrator.pause()
        has_replied = self.concentrator.tick()
        if self._leader and (
            has_replied or now >= min(self._report_by, self._looked_at + timeouts.ORDERS_AGAIN_S)
        ):
            self._report([self._leader] * (COPIES if has_replied else 1), now)

    def _report(self, leader: list[Peer], now: float) -> None:
        """If the leader's heartbeat is late, it sends its own, so a leader that has paused finds it alive."""
        self._looked_at = now
        states = self.concentrator.states(with_health=True, has_an_auditor=bool(self._replicas))
        news = self._reports.news(states.cells)
        if news or states.greeted != self._greeted or now >= self._report_by:
            self._greeted, self._report_by = states.greeted, now + self._heartbeat_s + timeouts.ORDERS_AGAIN_S
            self._context.send(leader, replace(states, cells=news))
