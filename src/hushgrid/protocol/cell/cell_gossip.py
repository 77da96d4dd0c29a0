"""Gossip, as the cell runs it once the price is known. It gives every device the ratio by itself.

The hosts gossip on their masked rows, in the record's two columns. One is given the rest of the proved
total: the generators' rows, and what the absent have left behind. A host that dies or falls far behind takes
mass with it. Its neighbours then say what their edges to it have carried, so the cell can work out that mass,
and give it to another host. That costs only the rounds that the loss took to notice. It starts again, once,
without a few hosts whose late shares have slowed the rounds.

Nothing here can change the total, or hold up the record beyond its time.
"""

import math
from collections import Counter
from collections.abc import Iterable

from hushgrid.consensus.gossip import WEIGHT_A_HOST
from hushgrid.consensus.ratio import TOLERANCE_KW, Mass
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import peers
from hushgrid.proof import UNITS_PER_KW, Row
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.cell.closing import Patience
from hushgrid.protocol.cell.debtors import Debtors
from hushgrid.protocol.cell.patience import USUAL, is_a_crowd
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, sleep

_ROUNDS_AT_ONCE = 50
_MOST_MASS_A_WEIGHT = 1 << 8  # a row has 128 bits
_MOST_FANOUT = 64
"""A host has the fanout of all its agents together, up to this."""


class CellGossip:
    def __init__(
        self, context: Context, fleet: Fleet, played: CellPass, total: m.CellTotal, request: m.RunGossip
    ) -> None:
        self.rounds = 0
        self._context = context
        self._fleet = fleet
        self._played = played
        self._request = request
        self._total = Mass.sum(Mass.of(Row(row), request.columns, 0) for row in total.rows)
        self._hosts = set(played.tally.inside)
        self._debtors = Debtors(context, fleet, played.setting.pace.spare_s, self._patience)
        self._number = self._until_round = self._hosts_at_first = self._version = 0
        self._needs: dict[int, int] = {}
        """By host: the last version that changed its edges, or its extra mass."""
        self._untold: set[int] = set()
        """Those that have yet to answer that version."""
        self._given: dict[int, Mass] = {}
        self._extra: dict[int, bytes] = {}
        self._lacks_mass = False
        self._errors_kw: dict[int, float] = {}
        self._late: dict[int, set[int]] = {}
        """Both are by host, once it has played the rounds that it was asked to."""

    def run(self, give_up_at: float) -> Work[bool]:
        """Returns whether every host has converged on the total. It gives up once they get no nearer."""
        worst_kw, laggards = math.inf, set[int]()
        self._start()
        while True:
            began_at = self._context.now()
            if not (yield from self._play(give_up_at)):
                return False
            before_kw, worst_kw = worst_kw, max(self._errors_kw[host] for host in self._hosts)
            if worst_kw <= TOLERANCE_KW:
                return True
            took_s, left_s = self._context.now() - began_at, give_up_at - self._context.now()
            if not laggards and took_s > timeouts.SLOW_GOSSIP_S and (laggards := self._laggards()):
                self._hosts -= laggards
                self._start()
                worst_kw = math.inf
            elif not _may_converge(before_kw, worst_kw, took_s, left_s):
                return False

    def hear(self, host: int, message: m.Estimate | m.Echo) -> None:
        if isinstance(message, m.Echo):
            self._debtors.hear_an_echo(host, message)
        elif message.gossip == self._number and host in self._hosts:
            error = Mass.sum([Mass.read(message.total)], [self._total])
            if message.version < self._needs.get(host, 0):
                return self._debtors.hear(host)
            self._given[host] = Mass.read(message.given)
            self._untold.discard(host)
            self._debtors.hear(host, has_paid=message.round >= self._until_round)
            if message.round >= self._until_round:
                self._errors_kw[host] = max(abs(error.low), abs(error.high)) / UNITS_PER_KW
                self._late[host] = {*self._played.setting.plan.roles[host].into}.intersection(message.late)

    def _patience(self, host: int) -> Patience:
        """No place in the total is at stake."""
        setting = self._played.setting
        usual = setting.pace.patience(self._fleet, host, USUAL, setting.extra_trips_s[host])
        return usual._replace(work_s=usual.silence_s + _ROUNDS_AT_ONCE * timeouts.GOSSIP_ROUND_S)

    def _laggards(self) -> set[int]:
        """Returns the hosts that most of their out-neighbours find late, if it helps to drop them."""
        roles = self._played.setting.plan.roles
        late = Counter(host for each in self._late.values() for host in each)
        found = {
            host
            for host in self._hosts & late.keys()
            if 2 * late[host] > len(self._hosts.intersection(roles[host].out))
        }
        return set() if is_a_crowd(len(found), len(self._hosts)) else found

    def _start(self) -> None:
        self._hosts -= self._unable_to_mix(self._hosts)
        self._number, self._until_round, self._hosts_at_first = self._context.nonce(), 0, len(self._hosts)
        self._given = {}
        self._hand_out_the_rest()

    def _neighbours(self, hosts: Iterable[int]) -> set[int]:
        roles = self._played.setting.plan.roles
        return self._hosts.intersection(
            other for host in hosts for other in (*roles[host].out, *roles[host].into)
        )

    def _unable_to_mix(self, doubted: set[int]) -> set[int]:
        """Returns those that hear no other host or that no other hears, and any that are so without them."""
        roles, rest = self._played.setting.plan.roles, set(self._hosts)
        while len(rest) > 1 and (
            cut_off := {h for h in doubted if rest.isdisjoint(roles[h].into) or rest.isdisjoint(roles[h].out)}
        ):
            rest -= cut_off
            doubted = self._neighbours(cut_off) & rest
        return self._hosts - rest

    def _lose(self, hosts: set[int]) -> None:
        if hosts:
            self._hosts -= hosts
            hosts = hosts | self._unable_to_mix(self._neighbours(hosts))
            self._hosts -= hosts
            self._untold -= hosts
            self._lacks_mass = True
            self._tell(self._neighbours(hosts))

    def _tell(self, hosts: set[int]) -> None:
        self._version += 1
        self._needs |= dict.fromkeys(hosts, self._version)
        self._untold |= hosts
        self._ask(sorted(hosts))

    def _play(self, give_up_at: float) -> Work[bool]:
        """Has the hosts play some more rounds. Returns False if none is left, one has lied, or time is up."""
        self._errors_kw, self._late = {}, {}
        self._until_round += _ROUNDS_AT_ONCE
        self.rounds += _ROUNDS_AT_ONCE
        self._debtors.review(set(), self._hosts)
        while (owing := self._hosts - self._errors_kw.keys() | self._untold) or self._lacks_mass:
            if self._context.now() >= give_up_at:
                return False
            to_ask, absent = self._debtors.review(owing, self._hosts)
            self._lose({*absent})
            self._ask([host for host in to_ask if host in self._hosts])
            if self._lacks_mass and not self._untold:
                if not self._hand_out_the_rest():
                    return False
                self._tell({*self._extra})
            step_in_s = self._debtors.next_step_at - self._context.now()
            yield from sleep(self._context, step_in_s, self._have_all_answered)
        return bool(self._hosts)

    def _have_all_answered(self) -> bool:
        return not self._untold and self._errors_kw.keys() >= self._hosts

    def _ask(self, hosts: list[int]) -> None:
        played, request = self._played, self._request
        for host in hosts:
            role = played.setting.plan.roles[host]
            gossip = m.Gossip(
                plan=played.book.plan,
                gossip=self._number,
                columns=request.columns,
                fanout=min(_MOST_FANOUT, request.fanout * self._fleet.host_sizes.item(host)),
                rounds=self._until_round,
                hosts=self._hosts_at_first,
                out=[other for other in role.out if other in self._hosts],
                into=[other for other in role.into if other in self._hosts],
                extra=self._extra.get(host, b""),
                version=self._version,
            )
            self._context.send(peers(self._fleet, [host]), gossip)

    def _hand_out_the_rest(self) -> bool:
        """One host gets all of the total, and of the first weights, that the hosts do not hold among them.

        Returns False if that is more or less than there can be.
        """
        rows, columns = self._played.tally.rows, self._request.columns
        weights = Mass(0, 0, self._hosts_at_first * WEIGHT_A_HOST)
        given = (self._given[host] for host in self._hosts & self._given.keys())
        own = (Mass.of(rows[host], columns, WEIGHT_A_HOST) for host in self._hosts)
        rest = Mass.sum([self._total, weights, *given], own)
        self._extra = {min(self._hosts): rest.to_bytes()} if self._hosts else {}
        self._lacks_mass = False
        largest = max(abs(rest.low), abs(rest.high))
        return 0 <= rest.weight <= weights.weight and largest <= _MOST_MASS_A_WEIGHT * weights.weight


def _may_converge(before_kw: float, worst_kw: float, took_s: float, left_s: float) -> bool:
    """Returns whether the error has halved, and would be small enough in time at twice its last pace."""
    return 2 * worst_kw <= before_kw and (
        math.log(worst_kw / TOLERANCE_KW) * took_s < 2 * math.log(before_kw / worst_kw) * left_s
    )
