"""What the operator gives the market: its controls, the meter's reading and the wholesale prices.

Consoles post them beside the ledger, and the leader reads them once, at each gate. Every record repeats the
controls and the residual. So they outlast a leader, and the loss of what was posted.

Only records say what the controls are. A console may be reading a ledger that has lost its newest records, so
it posts an `Order`, which says only what to alter. The leader applies to the last record's controls each
order that was made after that record's newest change, and the next record lists each as a `Change`.

The leader may come to a gate late, after a pause or an outage. So each post starts at a gate that was still
open when it was made, and alters no interval before that.
"""

import math
import zlib
from collections.abc import Iterator
from itertools import accumulate
from typing import Annotated, Any, Literal, Self

import msgspec

from hushgrid.market import reliefs
from hushgrid.market.bracket import Bracket
from hushgrid.market.connection import GridBid, Terms, coarse_kw, next_bid
from hushgrid.market.event_rules import MOST_LISTED, NO_EVENTS, EventRules, Events
from hushgrid.market.events import Call, Event, Shed, Split, ceiling_over, event_at, splits_after, terms_under
from hushgrid.market.following import Gate, Step, described, follow, ordered
from hushgrid.market.outages import Outage
from hushgrid.market.past import NO_PAST, Past
from hushgrid.market.price_marks import PriceMark, PricePosts
from hushgrid.market.reliefs import ReliefCall, Reliefs
from hushgrid.market.requests import Followed, Listing
from hushgrid.market.shaping import NO_RAMP, Nomination, Planned, Ramp, RampKeys, Shape, next_shape
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Limits

Kind = Literal["prices", "controls", "reading", "nominations", "plans"]

TermKeys = Annotated[
    tuple[
        Literal["target_kw", "limit_kw", "export_limit_kw", "peak_price", "export_spread", "meter_range_kw"],
        ...,
    ],
    msgspec.Meta(max_length=6),
]
Sheds = Annotated[tuple[Shed, ...], msgspec.Meta(max_length=MOST_LISTED)]

Splits = Annotated[tuple[Split, ...], msgspec.Meta(max_length=MOST_LISTED)]

_TERM_KEYS: Any = tuple(name for name in Terms.__struct_fields__ if name != "island")
MOST_CHANGES = 100
"""Between two gates."""
REFUSED = "refused: "
"""Begins the `what` of a change that could not be made."""
BY_THE_BOARD = "the board"
"""It ends a relief whose substation is out of bounds. No token's name has a space."""
_MOST_SPANS = 2000
_MINUTES = 5
"""In an interval."""
BETWEEN_POSTS_S = 0.001
_MARK = b"HGP1"
"""Then come a checksum and a msgpack map. Earlier releases wrote the map alone. No flipped bit makes the mark
begin a map, so it can't hide the checksum."""
_HEADER_BYTES = len(_MARK) + 4


class Change(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    number: int
    by: str
    """The name of the token that made it."""
    at: float
    """That of its order."""
    what: str


class Controls(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """As the newest change left them."""

    changes: Annotated[tuple[Change, ...], msgspec.Meta(min_length=1, max_length=MOST_CHANGES)]
    """Those of the last gate that had any, with the newest last."""
    generators_out: tuple[int, ...]
    """They are left out of each pass, and set to zero."""
    terms: Terms | None
    """In place of those in the config."""
    events: Annotated[Events, msgspec.Meta(max_length=MOST_LISTED)] = ()
    """A record that has none leaves the key out, so that those from before events keep their hashes."""
    supplier: Followed | None = None
    ramp: RampKeys = {}
    """Those keys of the config's `Ramp` that the operator has replaced."""
    outages: tuple[Outage, ...] = ()
    sheds: Sheds = ()
    reliefs: Reliefs = ()
    splits: Splits = ()
    unposted: TermKeys = ()
    """Those keys of `terms` that no order has named. They still follow the config."""

    @property
    def number(self) -> int:
        return self.changes[-1].number

    def shed_of(self, event: Event) -> Shed | None:
        return next((shed for shed in self.sheds if shed.is_of(event)), None)

    def events_at(self, interval: int) -> Events:
        """Returns the events, of which one that sheds has the cap of that interval."""
        sheds = (self.shed_of(event) if interval in event.intervals else None for event in self.events)
        pairs = zip(self.events, sheds, strict=True)
        return tuple(event._replace(cap_kw=shed.cap_at(interval)) if shed else event for event, shed in pairs)


class Order(msgspec.Struct, frozen=True, omit_defaults=True):
    """What it does not name stays as it is."""

    by: str
    at: float
    """Each order is later than the one before, so this also tells them apart."""
    generators: dict[int, bool] = {}
    """True takes one out, and false brings it back."""
    terms: dict[str, float] = {}
    """By a key of `Terms` or of `Ramp`."""
    restores_terms: bool = False
    """To the config's."""
    call: Call | None = None
    shed: Shed | None = None
    """It goes with its own `call`."""
    cancel: int | None = None
    """The first interval of the event to cancel."""
    listing: Listing | None = None
    first_interval: int = 0
    """It starts at this interval's gate. No earlier record lists it, however late that is written."""
    outage: Outage | None = None
    relief: ReliefCall | None = None
    end_relief: int | None = None
    """The first interval of the relief to end."""

    @property
    def agents(self) -> set[int]:
        """Returns the generators that it is about. It replaces their outages."""
        return {*self.generators, *([self.outage.agent] if self.outage else [])}

    @property
    def event(self) -> int | None:
        """Returns the first interval of the event that it calls or cancels."""
        return self.call.first if self.call else self.cancel

    def describe(self, before: Terms | None = None) -> str:
        parts = [f"generator {agent} {'out' if out else 'back'}" for agent, out in self.generators.items()]
        for name, value in self.terms.items():
            old = f" from {getattr(before, name):.12g}" if hasattr(before, name) else ""
            parts.append(f"{name}{old} to {value:.12g}")
        if self.outage:
            parts.append(self.outage.describe())
        if self.restores_terms:
            parts.append("back to the config's terms")
        if self.cancel is not None:
            parts.append(f"event {self.cancel} cancelled")
        if self.call:
            parts.append(self.call.describe())
        if self.shed:
            parts.append(f"to shed {self.shed.shed_kw:.12g} kW against the plan")
        if self.relief:
            parts.append(self.relief.describe())
        if self.end_relief is not None:
            parts.append(f"relief {self.end_relief} ended")
        if self.listing:
            parts.append("a new list of events")
        return ", ".join(parts)

    def applied_to(self, before: Controls | None, configured: Terms | None, gate: Gate) -> Controls:
        """With this as the only change. One that is impossible or not allowed is listed, and does nothing."""
        out = set(before.generators_out if before else ())
        terms, ramp = (before.terms, before.ramp) if before else (None, RampKeys())
        in_force = terms_in_force(configured, before) if configured else None
        step = old = _step_of(before)
        outages = before.outages if before else ()
        sheds = before.sheds if before else ()
        listed = before.reliefs if before else ()
        unposted = before.unposted if before and terms else _TERM_KEYS
        try:
            if self.outage and self.outage.agent in out:
                raise ValueError("it is out already")
            after = self._terms_after(terms, ramp, in_force), self._events_after(step, in_force, gate)
            ((terms, ramp), step), listed = after, self._reliefs_after(listed, step.events, gate)
        except (ValueError, TypeError) as error:
            what = f"{REFUSED}{self.describe()}, as {error}"
        else:
            followed = described(old.events, step.events, gate.interval) if self.listing else []
            spared = (each.agent for each in outages if self.generators.get(each.agent) is False)
            followed += [f"generator {agent} stays in, as its outage is cancelled" for agent in spared]
            what = ", ".join(followed) or self.describe(in_force)
            out = {agent for agent in out | set(self.generators) if self.generators.get(agent, True)}
            others = (each for each in outages if each.agent not in self.agents)
            outages = tuple(sorted([*others, *filter(None, [self.outage])]))
            sheds = self._sheds_after(sheds, step.events)
            unposted = tuple(name for name in unposted if name not in self.terms)
        change = Change(before.number + 1 if before else 1, self.by, self.at, what)
        return Controls(
            (change,),
            tuple(sorted(out)),
            terms,
            step.events,
            step.followed,
            ramp,
            outages,
            sheds,
            listed,
            unposted=unposted if terms else (),
        )

    def _reliefs_after(self, listed: Reliefs, events: Events, gate: Gate) -> Reliefs:
        if self.relief:
            return reliefs.called(listed, self.relief, gate.interval, gate.rules, events, gate.recorded)
        return listed if self.end_relief is None else reliefs.ended(listed, self.end_relief, gate.interval)

    def _sheds_after(self, sheds: Sheds, events: Events) -> Sheds:
        others = (each for each in sheds if self.call is None or each.first != self.call.first)
        return tuple(each for each in (*others, self.shed) if each and any(map(each.is_of, events)))

    def _events_after(self, step: Step, in_force: Terms | None, gate: Gate) -> Step:
        if (self.call or self.listing) and (in_force is None or in_force.island):
            raise ValueError("this market is an island")
        return follow(self.listing, gate) if self.listing else ordered(step, self.call, self.cancel, gate)

    def _terms_after(
        self, terms: Terms | None, ramp: RampKeys, in_force: Terms | None
    ) -> tuple[Terms | None, RampKeys]:
        if not self.terms:
            return (None, {}) if self.restores_terms else (terms, ramp)
        if in_force is None or in_force.island:
            raise ValueError("this market is an island")
        others: dict[str, Any] = dict(self.terms)
        given: Any = {name: float(others.pop(name)) for name in Ramp.__struct_fields__ if name in others}
        ramp = ramp | given
        Ramp(**ramp)  # it checks them
        return Terms(**msgspec.structs.asdict(in_force) | others) if others else terms, ramp


class Reading(msgspec.Struct, frozen=True):
    interval: int
    """Of the record that was in force, or -1 before the first."""
    import_kw: float
    number: int = 0
    """Counts those from MQTT, so that a value that has come again is not taken for the first time it came."""
    came_at: float | None = None
    taken_at: float | None = None
    """Both are Unix seconds. This one is by the meter's clock, if the meter gave it."""
    substation: int = 0
    """Zero is the grid connection."""
    earlier_kw: float = 0.0
    earlier: int = 0
    """The sum and the number of the plausible readings that it has replaced in its interval."""

    @property
    def mean_kw(self) -> float:
        return (self.earlier_kw + self.import_kw) / (self.earlier + 1)

    def after(self, last: "Reading | None", terms: Terms) -> Self:
        """Returns it with the readings of its interval so far. One that is sent again counts once."""
        if last is None or last.interval != self.interval:
            return self
        is_repeated = self.taken_at is not None and self.taken_at == last.taken_at
        if is_repeated or not terms.is_plausible(last.import_kw):
            return msgspec.structs.replace(self, earlier_kw=last.earlier_kw, earlier=last.earlier)
        return msgspec.structs.replace(
            self, earlier_kw=last.earlier_kw + last.import_kw, earlier=last.earlier + 1
        )

    def replaces(self, earlier: "Reading | None") -> bool:
        """Returns whether it takes the place of one that was posted before it. An older one does not."""
        if earlier is None or earlier.interval != self.interval:
            return earlier is None or earlier.interval < self.interval
        return self.taken_at is None or earlier.taken_at is None or self.taken_at >= earlier.taken_at

    def while_held(self, timetable: Timetable) -> Self | None:
        """Returns a late one as of the next interval, if all of the minute that it averages lies in that."""
        at, minute_s = self.taken_at or self.came_at or 0.0, (timetable.period_s or 0.0) / _MINUTES
        is_within = timetable.interval_at(at - minute_s) == timetable.interval_at(at) == self.interval + 1
        return msgspec.structs.replace(self, interval=self.interval + 1) if is_within else None

    def is_late(self, timetable: Timetable) -> bool:
        """Returns whether it came after the one gate at which it could count. It is then not posted."""
        gate_at = timetable.gate_at(self.interval + 1)
        return gate_at is not None and self.came_at is not None and self.came_at >= gate_at


class Span(msgspec.Struct, frozen=True, array_like=True):
    """A wholesale price, from one interval up to but not including another."""

    first: int
    end: int
    price: float


class AtGate(msgspec.Struct, frozen=True):
    """What an interval is cleared with."""

    bid: GridBid | None = None
    controls: Controls | None = None
    price_mark: PriceMark | None = None
    lacks_its_price: bool = False
    """A confirmed price may have been lost, so the interval must not be cleared."""
    nomination_mark: PriceMark | None = None
    meter_offset_kw: float = 0.0
    """The mean of the last interval's readings, less the newest of them."""

    @property
    def generators_out(self) -> tuple[int, ...]:
        return self.controls.generators_out if self.controls else ()

    def figures(self, at: Bracket | None, limits: Limits, last_import_kw: float | None) -> dict[str, Any]:
        """A record's fields."""
        marks = {"price_mark": self.price_mark, "nomination_mark": self.nomination_mark}
        grid = self.bid.figures(at, limits, last_import_kw) if self.bid else {}
        return {"controls": self.controls, "meter_offset_kw": self.meter_offset_kw} | marks | grid


class Restored(msgspec.Struct, frozen=True):
    """When prices were taken from a backup, and the first interval that it had no record of."""

    at: float
    interval: int


class Posted(msgspec.Struct, frozen=True):
    """What all the posts come to."""

    orders: Annotated[tuple[Order, ...], msgspec.Meta(max_length=MOST_CHANGES)] = ()
    """The newest, oldest first, whether or not a record has listed them."""
    reading: Reading | None = None
    wholesale: tuple[Span, ...] = ()
    """The newest to be posted is last, and wins."""
    first_gate_at: float | None = None
    """Of the chain that all this is for. None if gates have no period, or if an earlier release posted it."""
    was_damaged: bool = False
    """So some was dropped. It outlasts new readings, and stands until the next prices or order."""
    revoked: dict[Kind, int] = {}
    """A coordinator whose posts of that kind went with its key. It stands until the next of that kind."""
    priced_at: float = 0.0
    """When an earlier release last posted prices."""
    restored: Restored | None = None
    """Until prices are next posted."""
    last_intervals: dict[float, int] = {}
    """By an order's `at`. If no record has listed it by then, it was lost, and no old copy brings it back."""
    price_posts: PricePosts | None = None
    """Which post has each price. Without these, a record has no mark."""
    nominations: tuple[Nomination, ...] = ()
    """In order. No two overlap."""
    nominated_from: int = 0
    earlier_nominations: tuple[Nomination, ...] = ()
    """Intervals before `nominated_from` have these, since their gates closed before the newest were made."""
    nomination_posts: PricePosts = PricePosts((), 0)
    plan: tuple[Planned, ...] = ()
    """In order, by the half hour."""
    substation_reading: Reading | None = None
    """Only one substation is relieved at a time."""
    held_reading: Reading | None = None
    """It came while devices waited for its interval's record. It steers nothing, and counts for the mean."""

    @classmethod
    def for_chain(cls, data: bytes, timetable: Timetable) -> Self:
        """Nothing that was posted for another counts, since each chain numbers its intervals from 0."""
        posted, first_gate_at = cls.from_bytes(data), timetable.gate_at(0)
        own = posted if posted.first_gate_at in (None, first_gate_at) else cls()
        return msgspec.structs.replace(own, first_gate_at=first_gate_at)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        """What is missing or damaged is as if nothing had been posted, but for `was_damaged`."""
        try:
            return msgspec.msgpack.decode(checked(data) or data, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return cls(was_damaged=bool(data))

    @classmethod
    def is_intact(cls, data: bytes) -> bool:
        return bool(checked(data)) or not cls.from_bytes(data).was_damaged

    def to_bytes(self) -> bytes:
        return with_checksum(msgspec.msgpack.encode(self))

    def with_reading(self, reading: Reading) -> Self:
        return msgspec.structs.replace(self, reading=reading) if reading.replaces(self.reading) else self

    def with_prices(self, spans: list[Span], interval: int) -> Self:
        """`spans` have no gaps. Forgets what they cover, and what ended before `interval`. May overflow."""
        first, end = spans[0].first, spans[-1].end
        before = (Span(old.first, min(old.end, first), old.price) for old in self.wholesale)
        after = (Span(max(old.first, end), old.end, old.price) for old in self.wholesale)
        kept = [old for old in (*before, *after) if old.end > max(old.first, interval)]
        if len(kept) + len(spans) > _MOST_SPANS:
            raise OverflowError(f"At most {_MOST_SPANS} prices can wait for their gates")
        return msgspec.structs.replace(self, wholesale=(*kept, *spans))

    def wholesale_price(self, interval: int) -> float | None:
        covering = (span.price for span in reversed(self.wholesale) if span.first <= interval < span.end)
        return next(covering, None)

    def nomination(self, interval: int) -> Nomination | None:
        return next((each for each in self.nominations if each.first <= interval < each.end), None)

    def nominated_at(self, interval: int, mark: PriceMark | None) -> Self:
        """Returns it with the nominations that stood at that gate. `mark` is that of an earlier record.

        Where the mark shows that a newer post has been lost, an older one does not come back.
        """
        known = self.earlier_nominations if interval < self.nominated_from else self.nominations
        for lost in self.nomination_posts.lost(mark, interval):
            parts = (
                msgspec.structs.replace(each, first=first, end=end)
                for each in known
                for first, end in (
                    (each.first, min(each.end, lost.first)),
                    (max(each.first, lost.end), each.end),
                )
                if first < end
            )
            known = tuple(parts)
        return msgspec.structs.replace(self, nominations=known)

    def load_kw(self, substation: int, interval: int) -> float | None:
        read = self.substation_reading
        return read.import_kw if read and (read.substation, read.interval) == (substation, interval) else None

    def waiting(self, recorded: Controls | None, interval: int) -> list[Order]:
        """`recorded` are the newest record's controls, and `interval` is the next."""
        unlisted = (order for order in self.orders if recorded is None or order.at > recorded.changes[-1].at)
        return [order for order in unlisted if interval <= self.last_intervals.get(order.at, interval)]

    def starts(self, recorded: Controls | None, interval: int) -> list[tuple[int, Order]]:
        """Returns the orders that wait, each after the interval whose record will list it.

        None waits for longer than a later one, so a clock that was far ahead holds up nobody's orders.
        """
        waiting = self.waiting(recorded, interval)
        firsts = accumulate((max(order.first_interval, interval) for order in reversed(waiting)), min)
        return [*zip([*firsts][::-1], waiting, strict=True)]

    def with_order(
        self, order: Order, recorded: Controls | None, interval: int = 0, last_interval: int | None = None
    ) -> Self:
        """It is put after every other, whatever its console's clock says. May overflow."""
        if len(waiting := self.waiting(recorded, interval)) >= MOST_CHANGES:
            raise OverflowError(f"{MOST_CHANGES} changes are waiting for the next gate")
        earlier: list[Order | Change] = [*self.orders, *(recorded.changes if recorded else ())]
        at = max([order.at, *(each.at + BETWEEN_POSTS_S for each in earlier)])
        first = order.first_interval
        if any(each.first_interval == first + 1 for each in waiting):
            first += 1  # that gate has just closed by another console's clock
        orders = (*self.orders, msgspec.structs.replace(order, at=at, first_interval=first))[-MOST_CHANGES:]
        ends = self.last_intervals | ({} if last_interval is None else {at: last_interval})
        ends = {each.at: ends[each.at] for each in orders if each.at in ends}
        return msgspec.structs.replace(self, orders=orders, last_intervals=ends)

    def controls_after(
        self,
        recorded: Controls | None,
        configured: Terms | None,
        interval: int = 0,
        rules: EventRules = NO_EVENTS,
    ) -> Controls | None:
        """Returns those of that interval's record, which follows the one that has `recorded`."""
        due = [(first, order) for first, order in self.starts(recorded, interval) if first == interval]
        forced = [(interval, order) for order in _forced(recorded, interval, rules)]
        controls = _applied(forced[: MOST_CHANGES - len(due)] + due, recorded, configured, rules)[0]
        if controls is None or recorded is None:
            return controls
        if controls is not recorded:
            splits = splits_after(recorded.splits, recorded.events, controls.events)
            controls = msgspec.structs.replace(controls, splits=splits)
        return self._with_its_sheds(controls) if controls.events else controls

    def _with_its_sheds(self, controls: Controls) -> Controls:
        """A leader of 0.3.1 carries an event over without its shedding. The order that called it has that."""
        listed = (each for each in self.orders if each.call and each.at <= controls.changes[-1].at)
        called = {order.call[:4]: order.shed for order in listed if order.call}
        dropped = (called.get(event[:4]) for event in controls.events if not controls.shed_of(event))
        sheds = tuple(filter(None, dropped))
        return msgspec.structs.replace(controls, sheds=controls.sheds + sheds) if sheds else controls

    def controls_to_come(
        self, recorded: Controls | None, configured: Terms | None, interval: int, rules: EventRules
    ) -> Controls | None:
        """Returns them as they will be once every order that waits has started."""
        return _applied(self.starts(recorded, interval), recorded, configured, rules)[0]

    def gate_to_come(
        self,
        recorded: Controls | None,
        configured: Terms | None,
        interval: int,
        rules: EventRules,
        first: int,
    ) -> Gate:
        """Returns the gate of interval `first`, as one more order would find it."""
        controls, gate = _applied(self.starts(recorded, interval), recorded, configured, rules)
        return _moved(gate, first, controls)

    def at_gate(
        self,
        interval: int,
        terms: Terms | None,
        tariff: float,
        last: AtGate,
        scheduled_kw: float | None,
        rules: EventRules = NO_EVENTS,
        ramp: Ramp = NO_RAMP,
        is_private: bool = False,
        past: Past = NO_PAST,
    ) -> AtGate:
        """`terms` and `ramp` are the config's, as is the `tariff`, which applies where no price is posted.

        `last` is from the record before, and `scheduled_kw` is its net power, or None if it is stale.
        If the fleet `is_private`, the bands show no more of the meter's reading than a coarse residual does.
        """
        controls = self.controls_after(last.controls, terms, interval, rules)
        if controls and controls.reliefs:
            listed = (each for each in controls.reliefs if each.is_listed_in(interval, rules))
            known = {each.first for each in last.controls.reliefs} if last.controls else ()
            steered = (
                each.steered(
                    interval,
                    self.load_kw(each.substation, interval - 1),
                    past.before_the_last(each),
                    is_new=each.first not in known,
                )
                for each in listed
            )
            controls = msgspec.structs.replace(controls, reliefs=tuple(steered))
        if terms is None:
            return AtGate(None, controls)
        price, events = self.wholesale_price(interval), controls.events_at(interval) if controls else ()
        reading = self.reading if self.reading and self.reading.interval == interval - 1 else None
        bid = next_bid(
            terms_under(terms_in_force(terms, controls), events, interval),
            tariff if price is None else price,
            last.bid.residual_kw if last.bid else 0.0,
            reading.import_kw if reading else None,
            scheduled_kw,
        )
        if terms.island:
            return AtGate(bid, controls)
        shown = coarse_kw if is_private and not event_at(events, interval - 1) else float
        offset_kw = round(reading.mean_kw - reading.import_kw, 3) if reading and not bid.meter_stale else 0.0
        last_kw = scheduled_kw if last.bid else None
        if last.bid and scheduled_kw is None and reading and not bid.meter_stale:
            last_kw = shown(reading.import_kw - bid.residual_kw)
        ramp, before = ramp_in_force(ramp, controls), last.bid.shape if last.bid else None
        schedule = self.nominated_at(interval, last.nomination_mark)
        nomination = schedule.nomination(interval)
        following = nomination and schedule.nomination(nomination.end)
        figures = last_kw, shown(bid.residual_kw), following, bid.terms.target_kw, offset_kw
        shape = next_shape(before, interval, ramp, nomination, *figures)
        if scheduled_kw is None and last_kw is not None:  # no schedule gives the reading back
            shape = msgspec.structs.replace(shape or Shape(), last_kw=last_kw)
        for planned in (each for each in self.plan if each.first <= interval < each.end):
            shape = msgspec.structs.replace(shape or Shape(), planned_kw=planned.import_kw)
        ceiling = ceiling_over(bid.terms, events, interval)
        bid = msgspec.structs.replace(
            bid, shape=shape, ceiling=ceiling, last=past.schedule if last.bid else None
        )
        if self.price_posts is None:
            return AtGate(bid, controls, meter_offset_kw=offset_kw)
        mark = self.price_posts.mark_after(last.price_mark, interval)
        lacks_its_price = self.price_posts.lacks(last.price_mark, interval)
        nominated = self.nomination_posts.mark_after(last.nomination_mark, interval)
        return AtGate(bid, controls, mark, lacks_its_price, nominated, offset_kw)


def _forced(recorded: Controls | None, interval: int, rules: EventRules) -> Iterator[Order]:
    """Yields an order for each relief that may not go on, and for each outage whose ramp is over.

    They are dated before every order that waits.
    """
    at = recorded.changes[-1].at if recorded else 0.0
    for relief in reliefs.must_end(recorded.reliefs if recorded else (), interval, rules):
        at = math.nextafter(at, math.inf)
        yield Order(BY_THE_BOARD, at, end_relief=relief.first)
    for outage in recorded.outages if recorded else ():
        if outage.out_from <= interval:
            at = math.nextafter(at, math.inf)
            yield Order(outage.by, at, {outage.agent: True})


def _applied(
    starts: list[tuple[int, Order]], recorded: Controls | None, configured: Terms | None, rules: EventRules
) -> tuple[Controls | None, Gate]:
    controls, gate = recorded, Gate(rules)
    changes: tuple[Change, ...] = ()
    for interval, order in starts:
        gate = _moved(gate, interval, controls)
        controls = msgspec.structs.replace(
            order.applied_to(controls, configured, gate), splits=gate.rules.splits
        )
        changes += controls.changes
        if order.event is not None:
            gate = gate._replace(base=_step_of(controls))
    return msgspec.structs.replace(controls, changes=changes) if controls and changes else recorded, gate


def _moved(gate: Gate, interval: int, controls: Controls | None) -> Gate:
    return gate.moved_to(interval, _step_of(controls))._replace(rules=rules_under(gate.rules, controls))


def rules_under(rules: EventRules, controls: Controls | None) -> EventRules:
    """Returns rules that count a month's events as those controls have them."""
    if controls is None:
        return rules
    return reliefs.counting(rules, controls.reliefs)._replace(splits=controls.splits)


def _step_of(controls: Controls | None) -> Step:
    return Step(controls.events, controls.supplier) if controls else Step()


def with_checksum(body: bytes) -> bytes:
    return _MARK + zlib.crc32(body).to_bytes(4) + body


def checked(data: bytes) -> bytes:
    """What `with_checksum` was given. Empty if it is damaged."""
    body = data[_HEADER_BYTES:]
    return body if data == with_checksum(body) else b""


def ramp_in_force(configured: Ramp, controls: Controls | None) -> Ramp:
    return msgspec.structs.replace(configured, **controls.ramp) if controls else configured


def terms_in_force(configured: Terms, controls: Controls | None) -> Terms:
    """Where a posted key and one of the config cross, the target gives way to the limit."""
    if controls is None or controls.terms is None or configured.island:
        return configured
    keys = msgspec.structs.asdict(controls.terms) | {
        name: getattr(configured, name) for name in controls.unposted
    }
    return Terms(**keys | {"target_kw": min(keys["target_kw"], keys["limit_kw"])})
