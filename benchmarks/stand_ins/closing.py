"""How long the slowest of many cells takes to close a pass, in virtual time.

    python -m benchmarks.stand_ins.closing [--cells 160] [--intervals 3] [--look-s 0.9] [--trouble pause]

The product's `CellPass` faces stand-in hosts, which answer as `DevicePass` does and compute nothing. They
have the faults and handicaps of `benchmarks.field`. The cell's process has a queue, and each message costs
it time.
"""

import argparse
import heapq
import itertools
import math
import random
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.plan import Role, make_plan
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import host_edges
from hushgrid.proof import Row
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import cell_pass, proof_book
from hushgrid.protocol.cell.absences import Absences
from hushgrid.protocol.cell.cell_pass import CellPass, Setting
from hushgrid.protocol.cell.pass_times import PassTimes
from hushgrid.protocol.cell.patience import Pace
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.route import DIRECT
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import advance
from hushgrid_testbed.simulator.cluster import make_fleet

HOMES = 2500
TROUBLES = {
    "none": "",
    "pause": "a quarter of the homes pause for 1.2 s",
    "uneven": "each of 8 groups of homes is behind by up to 0.5 s, for a while",
    "freeze": "all lines stop for 12 s, and come back over 3 s",
    "carrier": "a share of the homes is cut off for good",
    "stolen": "the cell's process stops for up to 80 ms at a time, for about a third of the time",
    "starved": "the homes' three processes stop for up to 0.25 s at a time, for a third of the time",
    "tcp": "3% of packets are lost, and are sent again after 0.27 s, and then ever more slowly",
    "overload": "the cell's process is ten times slower",
}
_SENDING_S, _READING_S, _READING_A_BID_S = 1.5e-5, 2.5e-5, 1e-4
_CLEARING_S = 4.0
_BATCH = 64


class Outcome(NamedTuple):
    took_s: float
    healthy_out: int
    far_out: int
    by_tree: float
    messages: Counter[str]
    story: str


@cache
def _fleet() -> Fleet:
    return make_fleet(np.zeros(HOMES, np.bool_), np.arange(HOMES), -500.0, 3000.0, min_homes=2, min_share=0.0)


class Home:
    def __init__(self, cell: "Cell", number: int) -> None:
        draw, terms = cell.draw.random, cell.terms
        self.cell, self.number = cell, number
        kind = draw()
        self.is_far, self.is_slow, self.is_thin = kind < 0.02, 0.02 <= kind < 0.03, 0.03 <= kind < 0.04
        self.stalls = kind > 1 - 50 / (HOMES * terms.cells)
        self.one_way_s = 0.3 if self.is_far else 0.03
        self.dies_at = _CLEARING_S * draw() if draw() < 0.02 else math.inf
        self.away = cell.trouble_of(number)
        self.role: Role | None = None
        self.has_bid = self.had_the_last_call = self.is_out = False
        self.branches: dict[int, m.Branch] = {}
        self.sent, self.sent_in, self.line_free_at = 0, dict[Any, int](), 0.0

    def hear(self, message: Any) -> None:
        cell = self.cell
        if cell.time >= self.dies_at:
            return None
        if self.away[0] <= cell.time < self.away[1]:
            return cell.at(self.away[1], self.hear, message)
        if (runs_at := cell.runs_at(self.number)) > cell.time:
            return cell.at(runs_at, self.hear, message)
        match message:
            case m.Echo():
                self._send(message)
            case m.Begin() if self.role is None:
                self.role = message.role
                if self.stalls:
                    self.away = cell.time, cell.time + 2.0
                cell.at(max(cell.time, 1.5 * self.is_slow) + 0.025, self.hear, "proved")
            case "proved":
                self.has_bid = True
                if self.role and (
                    self.role.parent is not None or len(self.branches) < len(self.role.children)
                ):
                    self._answer(m.Ask(0, 0, bid=True))
            case m.Ask() if self.role is None:
                self._send(m.Refusal(cell.plan, "not_begun"))
            case m.Ask():
                self.had_the_last_call |= message.last_call
                self._answer(message)
            case m.Branch() if self.number not in self.branches:
                self.branches[message.hosts[0]] = message
            case m.Out():
                self.is_out = True
        return self._sum_if_due()

    def _sum_if_due(self) -> None:
        role, cell = self.role, self.cell
        if not (role and self.has_bid) or self.number in self.branches or self.is_out:
            return
        if self.had_the_last_call or len(self.branches) == len(role.children):
            branch = self.branches[self.number] = m.Branch(cell.plan, [self.number, *self.branches], cell.row)
            if role.parent is None:
                self._answer(m.Ask(0, 0, bid=True, branches=[self.number]))
            else:
                self._send(branch, cell.homes[role.parent])

    def _answer(self, ask: m.Ask) -> None:
        cell, role = self.cell, self.role
        if self.is_out or role is None:
            return self._send(m.Refusal(cell.plan, "left_the_pass"))
        self.sent += 1
        if not self.has_bid:
            return self._send(m.HandIn(cell.plan, self.sent))

        def is_due(thing: Any) -> bool:
            if is_lost := self.sent_in.get(thing, 0) <= ask.heard:
                self.sent_in[thing] = self.sent
            return is_lost

        bid = m.Bid(b"", [cell.proof]) if ask.bid and is_due("bid") else None
        row = cell.row if ask.row and is_due("row") else None
        branches = [each for top, each in self.branches.items() if top in ask.branches and is_due(top)]
        keys = {edge: bytes(32) for other in ask.keys for edge in role.edges_with(self.number, other)}
        return self._send(m.HandIn(cell.plan, self.sent, bid, row, branches, keys))

    def _send(self, message: Any, parent: "Home | None" = None) -> None:
        cell = self.cell
        sending_s = 8 * len(m.encode(message)) / 500_000 if self.is_thin else 0.0
        self.line_free_at = max(self.line_free_at, cell.time) + sending_s
        deliver = parent.hear if parent else partial(cell.queue, self.number)
        arrives_at = cell.over(("from", self.number), self.line_free_at + self.one_way_s)
        cell.carry(cell.over(("to", parent.number), arrives_at) if parent else arrives_at, deliver, message)


class Cell:
    def __init__(self, terms: argparse.Namespace, seed: int) -> None:
        self.terms, self.draw = terms, random.Random(seed)
        self.time: float = terms.look_s
        self.messages = Counter[str]()
        self._events: list[tuple[float, int, Any, Any]] = []
        self._serial = itertools.count()
        self._inbox = deque[tuple[int, Any]]()
        self._cost = 10 if terms.trouble == "overload" else 1
        self._struck_at = terms.look_s + self.draw.choice([0.0, self.draw.random()])
        self._lags_s = [0.5 * self.draw.random() for _ in range(8)]
        self._lines_clear_at: dict[tuple[str, int], float] = {}
        self._stops = [(0.0, 0.0)] * 3
        self.homes = [Home(self, number) for number in range(HOMES)]
        self.row, self.proof = Row.sum(terms.probes, []).data, bytes(28 * terms.probes)
        self._context = Context(
            SimpleNamespace(now=lambda: self.time, wall=None, entropy=self.draw.randbytes)
        )
        self._times = PassTimes(self._context.now, 0.0, self.time, range(HOMES))
        self._absences = Absences(self._context.now, lambda: DIRECT, lambda _: False)
        self._played = self._make_a_pass()
        self.plan = self._played.book.plan

    def trouble_of(self, home: int) -> tuple[float, float]:
        """Returns from when until when that home hears nothing."""
        chance, at = self.draw.random(), self._struck_at
        seconds = {
            "pause": 1.2 * (chance < 0.25),
            "uneven": self._lags_s[home % 8],
            "freeze": 12 + 3 * chance,
            "carrier": math.inf if chance < self.terms.carrier else 0.0,
        }
        return at, at + seconds.get(self.terms.trouble, 0.0)

    def runs_at(self, home: int) -> float:
        """Returns when the process of that home next has a core."""
        if self.terms.trouble != "starved":
            return 0.0
        process = home % 2 if home % 100 else 2
        while (stop := self._stops[process])[1] < self.time:
            start = stop[1] + self.draw.expovariate(4)
            self._stops[process] = start, start + 0.25 * self.draw.random()
        return stop[1] if stop[0] <= self.time else 0.0

    def over(self, line: tuple[str, int], arrives_at: float) -> float:
        """Returns when a packet really arrives. A lost one holds up all that follow it."""
        if self.terms.trouble != "tcp":
            return arrives_at
        again_s = 0.27
        while self.draw.random() < 0.03:
            arrives_at, again_s = arrives_at + again_s, 2 * again_s
        self._lines_clear_at[line] = max(arrives_at, self._lines_clear_at.get(line, 0.0))
        return self._lines_clear_at[line]

    def _make_a_pass(self) -> CellPass:
        fleet, homes, terms = _fleet(), self.homes, self.terms
        prompt = np.array([not (home.is_far or home.is_slow) for home in homes])
        plan = make_plan(host_edges(fleet), fleet.homes, fleet.host_homes, prompt, cover_in(fleet))
        trips_s = {home.number: 2 * (home.one_way_s - 0.03) for home in homes}
        setting = Setting(
            announce=m.Announce(0, 1, 1, 1, 0.0, [*map(float, range(terms.probes))]),
            ready={home.number: m.Ready(0, 0, {}, {}, 0.0, 1.5 * home.is_slow) for home in homes},
            hosts={*plan.roles},
            plan=plan,
            extra_trips_s=trips_s,
            allowed_trips_s=trips_s,
            pace=Pace(1.0, 60.0),
            homes=fleet.host_homes,
            homes_needed=0,
            were_left_out={home.number for home in homes if home.stalls},
            is_a_look=False,
        )
        membership: Any = SimpleNamespace(auditors=0, exchange_key_of=lambda _: bytes([9]) + bytes(31))
        self._absences.begin(fleet, 0, m.CellSettings(300.0, 240.0, 1.0, 2.0, 15.0, 120.0, 20))
        hosts: Any = self._absences, set(), lambda *_: None, lambda _: False
        return CellPass(self._context, membership, Roster(fleet), setting, *hosts, self._times, 0)

    def at(self, time: float, call: Any, message: Any) -> None:
        heapq.heappush(self._events, (time, next(self._serial), call, message))

    def carry(self, time: float, deliver: Any, message: Any) -> None:
        self.messages[type(message).__name__] += 1
        if self.draw.random() >= self.terms.loss:
            self.at(time, deliver, message)

    def queue(self, host: int, message: Any) -> None:
        self._inbox.append((host, message))

    def play(self) -> Outcome:
        played = self._played
        played.book.seals = _stop  # type: ignore[assignment]
        work, busy_until = played.run(is_the_last=True), self.time
        try:
            while True:
                while self._events and self._events[0][0] <= busy_until:
                    self.time, _, call, message = heapq.heappop(self._events)
                    call(message)
                self.time = busy_until
                for _ in range(min(_BATCH, len(self._inbox))):
                    host, message = self._inbox.popleft()
                    played.hear(host, message)
                    self.time += self._cost * (_READING_A_BID_S if getattr(message, "bid", 0) else _READING_S)
                self._absences.tick()
                if advance(work):
                    break
                for peers, message in self._context.end_step().send:
                    for home in (self.homes[peer.number] for peer in peers):
                        self.time += self._cost * _SENDING_S
                        arrives_at = self.over(("to", home.number), self.time + home.one_way_s)
                        self.carry(arrives_at, home.hear, message)
                busy_until = self.time + 0.002 * (not self._inbox)
                if self.terms.trouble == "stolen" and self.draw.random() < 0.03:
                    busy_until += 0.08 * self.draw.random()
        except _Closed:
            pass
        out = [home for home in self.homes if home.number not in played.tally.inside]
        healthy = [home for home in out if not home.stalls and home.dies_at == math.inf]
        healthy = [home for home in healthy if home.away[1] < math.inf]
        report, began_at = self._times.report(), self.terms.look_s
        story = f"most bids {(report.most_bids_s or 0) - began_at:.2f}; " + "; ".join(
            f"{each.owed} of a {'far' if self.homes[each.host].is_far else 'near'} host {each.outcome}"
            f" {each.until_s - began_at:.2f}"
            for each in report.waits
        )
        far_out, by_tree = sum(home.is_far for home in healthy), played.tally.by_tree / (HOMES - len(out))
        return Outcome(self.time - began_at, len(healthy), far_out, by_tree, self.messages, story)


class _Closed(Exception):
    """Nothing is owed."""


def _stop(*_: Any, **__: Any) -> None:
    raise _Closed


def play(terms: argparse.Namespace, seed: int) -> Outcome:
    cell_pass.was_signed_branch = lambda *_: True  # type: ignore[attr-defined, assignment]
    CellPass._total = lambda _: SimpleNamespace(participants=b"")  # type: ignore
    proof_book.verify = lambda _, proofs: SimpleNamespace(inputs={each.number: None for each, _ in proofs})  # type: ignore
    return Cell(terms, seed).play()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--cells", type=int, default=160)
    add("--intervals", type=int, default=3)
    add("--look-s", type=float, default=0.9, help="from the gate to the pass")
    add("--probes", type=int, default=120)
    add("--loss", type=float, default=0.01)
    add(
        "--trouble",
        choices=TROUBLES,
        default="none",
        help="\n".join(map(": ".join, [*TROUBLES.items()][1:])).replace("%", "%%"),
    )
    add("--carrier", type=float, default=0.4, help="the share that it takes")
    add("--seed", type=int, default=0)
    terms = parser.parse_args()
    seeds = range(terms.seed << 20, (terms.seed << 20) + terms.cells * terms.intervals)
    with ProcessPoolExecutor(10) as pool:
        cells = [*pool.map(partial(play, terms), seeds, chunksize=4)]
    for first in range(0, len(cells), terms.cells):
        slowest = max(cells[first : first + terms.cells], key=lambda each: each.took_s)
        print(f"The slowest cell took {slowest.took_s:.2f} s: {slowest.story}")
    took_s, homes = np.quantile([each.took_s for each in cells], [0.5, 0.9, 0.99]), HOMES * len(cells)
    print("Half of the cells were done in {:.2f} s, 90% in {:.2f} and 99% in {:.2f}.".format(*took_s))
    print(
        f"Healthy homes left out: {sum(each.healthy_out for each in cells) / homes:.4%},"
        f" and {sum(each.far_out for each in cells) / (0.02 * homes):.2%} of the far ones."
        f" Trees carried {np.mean([each.by_tree for each in cells]):.0%}."
    )
    messages = sum((each.messages for each in cells), Counter[str]())
    print("Messages for a home:", {kind: round(count / homes, 2) for kind, count in messages.most_common()})


if __name__ == "__main__":
    main()
