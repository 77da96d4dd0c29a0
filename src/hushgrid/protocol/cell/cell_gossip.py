"""Gossip, as the cell runs it once the price is known. It gives every device the ratio by itself.

The hosts gossip on their masked rows, in the record's two columns. One is given the rest of the proved
total: the generators' rows, and what the absent have left behind. A host that dies or falls far behind takes
mass with it, so the others start again without it. They do that once, too, for a few hosts whose late shares
have slowed the rounds. Nothing here can change the total, or hold up the record beyond its time.
"""

import math
from collections import Counter

from hushgrid.consensus.ratio import TOLERANCE_KW, Mass
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import peers
from hushgrid.proof import UNITS_PER_KW, Row
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.cell_pass import CellPass
from hushgrid.protocol.cell.debtors import Debtors, is_a_crowd
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, sleep

_ROUNDS_AT_ONCE = 50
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
        self._debtors = Debtors(
            context,
            fleet,
            played.setting.pace,
            lambda host: played.patience(host)._replace(work_s=_ROUNDS_AT_ONCE * timeouts.GOSSIP_ROUND_S),
            timeouts.ASK_IN_GOSSIP_EVERY_S,
        )
        self._number = self._until_round = 0
        self._errors_kw: dict[int, float] = {}
        self._late: dict[int, set[int]] = {}
        """Both are by host, once it has played the rounds that it was asked to."""

    def run(self, give_up_at: float) -> Work[bool]:
        """Returns whether every host has converged on the total. It gives up once they get no nearer."""
        worst_kw, laggards = math.inf, set[int]()
        self._number = self._context.nonce()
        while self._has_hosts_that_can_mix() and self._context.now() < give_up_at:
            slow_at = self._context.now() + timeouts.SLOW_GOSSIP_S
            can_go_on = yield from self._play(give_up_at)
            if can_go_on and not laggards and self._context.now() > slow_at:
                laggards = self._laggards()
                self._hosts -= laggards
                can_go_on = not laggards
            if not can_go_on:
                self._number, self._until_round, worst_kw = self._context.nonce(), 0, math.inf
                continue
            before_kw, worst_kw = worst_kw, max(self._errors_kw.values())
            if worst_kw <= TOLERANCE_KW or 2 * worst_kw > before_kw:
                break
        return worst_kw <= TOLERANCE_KW

    def hear(self, host: int, message: m.Estimate | m.Echo) -> None:
        if isinstance(message, m.Echo):
            self._debtors.clock.hear(host, message)
        elif message.gossip == self._number and host in self._hosts:
            error = Mass.sum([Mass.read(message.total)], [self._total])
            self._debtors.hear(host)
            if message.round >= self._until_round:
                self._errors_kw[host] = max(abs(error.low), abs(error.high)) / UNITS_PER_KW
                self._late[host] = {*self._played.setting.plan.roles[host].into}.intersection(message.late)

    def _laggards(self) -> set[int]:
        """Returns the hosts that most of their out-neighbours find late, if it helps to drop them."""
        roles = self._played.setting.plan.roles
        late = Counter(host for each in self._late.values() for host in each)
        found = {host for host in late if 2 * late[host] > len(self._hosts.intersection(roles[host].out))}
        has_converged = max(self._errors_kw.values()) <= TOLERANCE_KW
        return set() if has_converged or is_a_crowd(len(found), len(self._hosts)) else found

    def _has_hosts_that_can_mix(self) -> bool:
        """Leaves out each host that hears no other, or that no other hears. Returns whether any are left."""
        roles, hosts = self._played.setting.plan.roles, self._hosts
        while len(hosts) > 1 and (
            cut_off := {h for h in hosts if hosts.isdisjoint(roles[h].into) or hosts.isdisjoint(roles[h].out)}
        ):
            hosts -= cut_off
        return bool(hosts)

    def _play(self, give_up_at: float) -> Work[bool]:
        """Has the hosts play some more rounds. Returns False if any is lost, or the time is up."""
        self._errors_kw, self._late = {}, {}
        self._until_round += _ROUNDS_AT_ONCE
        self.rounds += _ROUNDS_AT_ONCE
        self._debtors.review(set(), self._hosts)
        while owing := self._hosts - self._errors_kw.keys():
            to_ask, absent = self._debtors.review(owing, self._hosts)
            self._hosts.difference_update(absent)
            if absent or self._context.now() >= give_up_at:
                return False
            self._ask(to_ask)
            yield from sleep(
                self._context, timeouts.REVIEW_EVERY_S, lambda: len(self._errors_kw) == len(self._hosts)
            )
        return True

    def _ask(self, hosts: list[int]) -> None:
        played, request, first = self._played, self._request, min(self._hosts)
        for host in hosts:
            role = played.setting.plan.roles[host]
            gossip = m.Gossip(
                plan=played.book.plan,
                gossip=self._number,
                columns=request.columns,
                fanout=min(_MOST_FANOUT, request.fanout * self._fleet.host_sizes.item(host)),
                rounds=self._until_round,
                hosts=len(self._hosts),
                out=[other for other in role.out if other in self._hosts],
                into=[other for other in role.into if other in self._hosts],
                extra=self._rest().to_bytes() if host == first else b"",
            )
            self._context.send(peers(self._fleet, [host]), gossip)

    def _rest(self) -> Mass:
        rows = self._played.tally.rows
        return Mass.sum(
            [self._total], (Mass.of(rows[host], self._request.columns, 0) for host in self._hosts)
        )
