"""A home's connection to its cell's pair of brokers: when to dial which, and when to give one up."""

import json
import logging
import math
import random
import time
from collections.abc import Callable

import msgspec

from hushgrid.fleet.broker_access import QUEUE_GROUPS, beacon_subject, sparse_beacon_subject, subject
from hushgrid.system.addresses import parse_address
from hushgrid.transport.beacon import CHECK_AFTER_S, GO_BACK_SHARE, Beacon
from hushgrid.transport.broker_links import CONNECTED
from hushgrid.transport.nats import ANSWER_S
from hushgrid.transport.route_check import MOST_REDIAL_S
from hushgrid.transport.whereabouts import Move
from hushgrid_testbed.cluster.roster import Enrolled

from .box import Box
from .cell import Cell
from .compiled import native

PING_AFTER_S = CHECK_AFTER_S
_REDIAL_WITHIN_S_A_HOST = 0.001

_read_beacon = msgspec.msgpack.Decoder(Beacon).decode
log = logging.getLogger("hushgrid.swarm")


class Broker:
    """It outlives its home's crashes, as the number of its queue group must."""

    __slots__ = (
        "_address",
        "_box",
        "_enrolled",
        "_group",
        "_hears_few",
        "_left_alive_at",
        "_pinged_at",
        "_state",
        "cell",
    )

    def __init__(self, cell: Cell, enrolled: Enrolled) -> None:
        self.cell = cell
        self._enrolled = enrolled
        self._group = random.randrange(QUEUE_GROUPS)
        self._state = "down"
        self._pinged_at = 0.0
        self._hears_few = False

    @property
    def is_up(self) -> bool:
        return self._state == "up"

    @property
    def _is_astray(self) -> bool:
        return self.cell.first_broker not in (None, self._address)

    def start(self, box: Box) -> None:
        self._box, brokers = box, self.cell.brokers
        self._left_alive_at: float | None = None
        self._address = self.cell.first_broker or brokers[self._enrolled.number % len(brokers)]
        self._dial()

    def own_move(self) -> Move | None:
        alive_at = self._left_alive_at
        return None if alive_at is None else Move(self._address, time.monotonic() - alive_at)

    def log_in(self) -> None:
        self._state = "logging in"
        options = {"jwt": self._enrolled.token, "verbose": False, "tls_required": True}
        native.write(self._box.seat, f"CONNECT {json.dumps(options)}\r\nPING\r\n".encode())

    def hear_pong(self, speak_first: Callable[[], None]) -> None:
        if self._state != "logging in":
            return
        self._state, self._group = "up", (self._group + 1) % QUEUE_GROUPS
        name = f"host-{self._enrolled.number}"
        beacons, inbox = beacon_subject(self.cell.fleet.cell_number, "*"), subject("*", name)
        native.write(self._box.seat, f"SUB {beacons} 1\r\nSUB {inbox} {self._group} 2\r\n".encode())
        log.info(CONNECTED, extra={"fields": {"node": name, "address": self._address}})
        speak_first()

    def hear_beacon(self, payload: bytes) -> None:
        """Between gates, a home that is astray may follow its concentrator back to their first broker."""
        beacon = _read_beacon(payload)
        self._choose_beacons(few=beacon.broker == self._address and not self._is_astray)
        is_invited = beacon.is_calm and beacon.broker == self.cell.first_broker
        if self._is_astray and is_invited and random.random() < GO_BACK_SHARE:
            self.leave("it goes back to its cell's first broker")

    def mind_the_quiet(self, heard_at: float, now: float) -> None:
        """Pings a broker that has been quiet, and leaves one that stays so."""
        if self._pinged_at < heard_at and self._state != "dialling":
            self._pinged_at = now
            if self.is_up:
                self._choose_beacons(few=False)
                native.write(self._box.seat, b"PING\r\n")
        elif now > self._pinged_at + ANSWER_S:
            self.leave("it does not answer", now - heard_at)

    def leave(self, why: str, quiet_s: float = 0.0) -> None:
        if self._state == "down":
            return
        self._left_alive_at = time.monotonic() - quiet_s if self.is_up else self._left_alive_at or -math.inf
        native.hang_up(self._box.seat)
        fields = {"node": f"host-{self._enrolled.number}", "address": self._address, "error": why}
        log.warning("can't use a broker", extra={"fields": fields})
        others = [each for each in self.cell.brokers if each != self._address]
        self._state, self._address = "down", random.choice(others or self.cell.brokers)
        within_s = min(_REDIAL_WITHIN_S_A_HOST * self.cell.fleet.hosts, MOST_REDIAL_S)
        self._box.later(random.uniform(0, max(1.0, within_s)), self._dial)

    def _choose_beacons(self, *, few: bool) -> None:
        if self.is_up and few != self._hears_few:
            self._hears_few, (old, new) = few, (1, 3) if few else (3, 1)
            beacons = (sparse_beacon_subject if few else beacon_subject)(self.cell.fleet.cell_number, "*")
            native.write(self._box.seat, f"SUB {beacons} {new}\r\nUNSUB {old}\r\n".encode())
            native.want_every_beacon(self._box.seat, not few)

    def _dial(self) -> None:
        self._state, self._hears_few = "dialling", False
        native.want_every_beacon(self._box.seat, True)
        name, port = parse_address(self._address)
        try:
            native.dial(self._box.seat, name, str(port))
        except OSError as error:
            self.leave(str(error))
