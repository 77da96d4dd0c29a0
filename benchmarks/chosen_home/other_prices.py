"""Leads the victim to judge prices otherwise than the crowd, and then opens prices where only it responds.

    .venv/bin/python -m benchmarks.chosen_home.other_prices [TRICK ...]      one to six minutes a trick

The price stays near 55 for a day, so the crowd comes to respond below 100. A home that has learnt nothing
responds from 100 to 200. Then the operator spends one interval's exact openings there. The tricks:

    late               every record that the victim gets is marked as not the newest
    own_chain          the victim gets an altered copy of each record, with no outlooks in it
    own_announcement   the same, and its last announcement names the outlook that this leaves it with
    newcomer           none: the victim has only just started

Nobody's room or battery moves, so this is apart from `drift`. It prints a line of JSON for each trick.
"""

import argparse
import json
import sys
import tempfile
from collections.abc import Callable, Iterable
from functools import partial, reduce
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.chosen_home.town import AUDITOR, LIMITS, OPERATOR, VICTIM, VICTIM_AGENT, Town
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.price_grid import price_grid
from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.opened import to_kw
from hushgrid.protocol.record import Record, parse_record, unpack_agents
from hushgrid.protocol.signing import sign_record
from hushgrid.protocol.world import Node, World
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.coordinator.service import serve
from hushgrid.system.files import replace_file
from hushgrid.transport.config import load_config
from hushgrid_testbed.faults.injection import Relay
from tests.support import eventually

TRICKS = "late", "own_chain", "own_announcement", "newcomer"
_PRICES = np.linspace(100, 200, 16)


class Operator(Relay):
    """The real coordinator, behind a relay that alters what the victim is sent."""

    def __init__(self, trick: str, folder: Path, world: World, build: Callable[[World], Node]) -> None:
        super().__init__(world)
        self._trick, self._folder = trick, folder
        self._own_chain: dict[int, Record] = {}
        self._striking = False
        self._seals: dict[int, int] | None = None
        """By column, once it has struck."""
        self._note_sealed_totals()
        self.node = build(self)
        self.connected, self.disconnected = self.node.connected, self.node.disconnected
        self.poll = self.node.poll

    def send(self, peers: Iterable[Peer], message: m.Message) -> None:
        if isinstance(message, m.AskStanding) and message.interval % 12 == 6:  # the outlook is not changing
            self._striking = (self._folder / "strike").exists()
        if not (self._striking and isinstance(message, m.AskOpening)):
            for peer in peers:
                self.world.send([peer], self._altered(message) if peer == VICTIM else message)
        elif self._seals is None:
            self._seals = {}
            for column in np.searchsorted(message.announce.probes, _PRICES).tolist():
                self.world.send([AUDITOR], replace(message, nonce=column, column=column, exact=True))

    def receive(self, peer: Peer, message: m.Message) -> None:
        if self._seals is None or not isinstance(message, m.Opening):
            return self.node.receive(peer, message)
        if 0 <= message.nonce < len(self._sealed.announce.probes):
            self._seals[message.nonce] = int.from_bytes(message.total, "little", signed=True)
        if len(self._seals) == len(_PRICES):
            sealed = self._sealed
            totals = [
                (sealed.announce.probes[column], to_kw(sealed.total(column) - seals))
                for column, seals in sorted(self._seals.items())
            ]
            found = {"totals": totals, "left_out": unpack_agents(sealed.left_out).tolist()}
            replace_file(self._folder / "found", json.dumps(found).encode(), durable=False)

    def _altered(self, message: m.Message) -> m.Message:
        match self._trick, message:
            case "late", m.Commit():
                return replace(message, newest=False)
            case (("own_chain" | "own_announcement"), m.Commit()):
                return replace(message, records=[self._own_copy(each) for each in message.records])
            case "own_announcement", m.Begin() if self._striking:
                return replace(message, announce=replace(message.announce, outlook=FIRST_OUTLOOK.digest))
        return message

    def _own_copy(self, true: bytes) -> bytes:
        record = parse_record(true)
        before = self._own_chain.get(record.interval - 1)
        record = replace(record, rounds=0, prev_hash=before and before.hash, outlooks=[])
        return self._own_chain.setdefault(record.interval, sign_record(record, 0, self.world.membership)).body

    def _note_sealed_totals(self) -> None:
        to_bytes = SealedTotals.to_bytes

        def noting(sealed: SealedTotals) -> bytes:
            self._sealed = sealed
            return to_bytes(sealed)

        SealedTotals.to_bytes = noting


def operate(trick: str, config: str) -> None:
    serve(load_config(Path(config), CoordinatorConfig), partial(Operator, trick, Path(config).parent))


def play(trick: str, intervals: int, folder: Path) -> dict:
    silence_s = 1.0 if trick.startswith("own") else 5.0  # each gate waits for a home that takes no record
    with Town(folder, 3, silence_s) as town:
        for node in (AUDITOR, *town.crowd, *([] if trick == "newcomer" else [VICTIM])):
            town.start(node)
        program = f"import sys, {__spec__.name} as attack; attack.operate(*sys.argv[1:])"
        town.start(OPERATOR, "-c", program, trick, town.path(OPERATOR, "node.toml"))
        _await_interval(town, intervals)
        if trick == "newcomer":
            town.start(VICTIM)
        eventually(town.victims_bid)
        _await_interval(town, _interval(town) + 3)
        town.path(OPERATOR, "strike").touch()
        eventually(town.path(OPERATOR, "found").exists)
        found = json.loads(town.path(OPERATOR, "found").read_text())
        crowd = reduce(Bids.joined, (Bids.from_bytes(town.path(h, "bids").read_bytes()) for h in town.crowd))
        status = town.status()
        return {
            "trick": trick,
            "interval": _interval(town),
            **_judge(found, town.victims_bid(), crowd),
            "same_outlook": town.shares_the_crowds_outlook(),
            "it_says": status["bid_problem"] or status["reason"],
            "missed_records": status.get("missed_records"),
        }


def _judge(found: dict, victim: Bids, crowd: Bids) -> dict:
    prices, totals_kw = np.array(found["totals"]).T
    counted = VICTIM_AGENT not in found["left_out"]
    read_kw, true_kw = totals_kw[0] - totals_kw, _curve_kw(victim, prices[:1]) - _curve_kw(victim, prices)
    its_steps, crowds_steps = (
        np.diff(_curve_kw(bids, price_grid(LIMITS))) < -1e-9 for bids in (victim, crowd)
    )
    return {
        "counted": counted,
        "its_response_kw": round(float((victim.p_max_kw - victim.p_min_kw).sum()), 3),
        "read_kw": round(float(read_kw[-1]), 3),
        "error_kw": round(float(np.abs(read_kw - true_kw).max()), 6),
        "steps_where_it_responds": int(its_steps.sum()),
        "steps_where_it_is_alone": int((its_steps & ~crowds_steps).sum()) if counted else 0,
    }


def _curve_kw(bids: Bids, prices: Iterable[float]) -> np.ndarray:
    return np.array([bids.power_kw(price).sum() for price in prices])


def _interval(town: Town) -> int:
    path = town.path(town.crowd[0], "interval")
    return int(path.read_text()) if path.exists() else -1


def _await_interval(town: Town, last: int) -> None:
    while (now := _interval(town)) < last:
        eventually(lambda: _interval(town) > now)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tricks", nargs="*", default=TRICKS, metavar="TRICK")
    parser.add_argument("--intervals", type=int, default=320, help="before the operator strikes")
    arguments = parser.parse_args()
    if unknown := set(arguments.tricks) - set(TRICKS):
        sys.exit(f"no such trick: {unknown.pop()}")
    for trick in arguments.tricks:
        with tempfile.TemporaryDirectory() as folder:
            print(json.dumps(play(trick, arguments.intervals, Path(folder))), flush=True)


if __name__ == "__main__":
    main()
