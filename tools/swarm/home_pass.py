"""One plan of one pass at one home. It says what the product's `DevicePass` says, and as soon."""

from collections.abc import Callable
from typing import cast

from hushgrid.proof.curve import native as proofs
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.device.masking import Masking
from hushgrid.protocol.signing import sign_branch
from hushgrid.protocol.world import Membership

from .box import Box
from .cell import Cell
from .keys import Keys
from .seeds import Exchange

Send = Callable[[int, m.Message], None]


class HomePass:
    __slots__ = (
        "_bid_kw", "_box", "_branches", "_edges", "_evidence", "_exchange", "_fleet", "_had_the_last_call",
        "_has_left", "_has_waited", "_host", "_is_examined", "_keys", "_number", "_prover", "_role", "_row",
        "_send", "_sent_in", "_server", "_shown", "_wait_s", "plan",
    )  # fmt: skip

    def __init__(
        self, box: Box, cell: Cell, keys: Keys, send: Send, server: int, begin: m.Begin, exchange: Exchange
    ) -> None:
        assert begin.role
        plan = cell.plan(begin)
        self.plan = begin.plan
        self._box = box
        self._keys = keys
        self._send = send
        self._server = server
        self._role = begin.role
        self._wait_s = begin.wait_s
        self._prover = plan.prover
        self._bid_kw = plan.bids_kw[keys.number]
        self._exchange = exchange
        self._edges = exchange.edges
        self._fleet = cell.fleet
        self._host = keys.host
        self._row: bytes | None = None
        self._branches: dict[int, m.Branch] = {}
        """By their first host: its children's, and then its own."""
        self._has_waited = self._had_the_last_call = self._is_examined = self._has_left = False
        self._evidence: m.Evidence | None = None
        self._shown: Masking | None = None
        self._number = 0
        self._sent_in: dict[int | str, int] = {}
        """The number of the `HandIn` that last had its bid, its row, or a host's branch."""
        box.work_after(box.save_the_bid(begin.announce.interval) + timeouts.PROVING_STEP_S, self._prove)

    # Its times. When the product's change, these two methods change with them.

    def _end_the_wait(self) -> None:
        self._has_waited = True
        self._sum_if_due()

    def _is_time_to_sum(self) -> bool:
        has_all_branches = len(self._branches) == len(self._role.children)
        return has_all_branches or (self._has_waited and self._had_the_last_call)

    # What it does by itself.

    def _prove(self) -> None:
        if self._has_left:
            return
        bid, self._row = self._bid()
        self._number = self._sent_in["bid"] = self._number + 1
        if self._role.parent is None and self._is_time_to_sum():
            self._sent_in[self._host] = self._number
            return self._sum_if_due(bid)
        self._send(self._server, m.HandIn(self.plan, self._number, bid))
        if not self._is_time_to_sum():
            self._box.later(self._wait_s, self._end_the_wait)
        return self._sum_if_due()

    def _bid(self) -> tuple[m.Bid, bytes]:
        """It is the same each time, so the few homes that are asked again need not make all keep theirs."""
        return self._prover.bid(self._keys, self._bid_kw, self._edges, self._host, self._role)

    def _sum_if_due(self, bid: m.Bid | None = None) -> None:
        """A root may have its bid go with its branch."""
        if self._row is None or self._has_left or self._host in self._branches or not self._is_time_to_sum():
            return
        context, hosts, row = self._prover.context, [self._host], self._row
        if given := self._branches.values():
            hosts += [below for branch in given for below in branch.hosts]
            row = proofs.add_rows(context.probes, (row, *[branch.row for branch in given]), 1 + len(given))
        self._branches[self._host] = branch = m.Branch(self.plan, hosts, row)
        if bid:
            self._send(self._server, m.HandIn(self.plan, self._number, bid, branches=[branch]))
        elif self._role.parent is None:
            self.answer(m.Ask(self.plan, 0, branches=[self._host]))
        else:
            parent = self._fleet.host_numbers[self._role.parent]
            self._send(parent, sign_branch(branch, context, cast(Membership, self._keys)))
        if self._is_examined:
            self._box.work_after(0.0, self._give_evidence)

    def _give_evidence(self) -> None:
        if self._evidence is None and not self._has_left:
            given = [branch for top, branch in self._branches.items() if top != self._host]
            self._evidence = m.Evidence(self._masking.commitments(), given)
            self.answer(m.Ask(self.plan, 0, evidence=True))

    @property
    def _masking(self) -> Masking:
        """Most homes are never asked to show anything."""
        self._shown = self._shown or Masking(self._prover.context, self._exchange.prepared(), self._role)
        return self._shown

    # What it hears.

    def hear_child(self, branch: m.Branch) -> None:
        """It takes the signature on trust, since no server can tell."""
        if branch.hosts[0] in self._role.children and self._host not in self._branches:
            self._branches.setdefault(branch.hosts[0], branch)
            self._sum_if_due()

    def leave(self) -> None:
        self._has_left = True
        self._row = None
        self._branches.clear()

    def hear_ask(self, ask: m.Ask) -> None:
        if ask != m.Ask(self.plan, 0, last_call=True):
            self.answer(ask)
        if ask.evidence and not self._is_examined and self._host in self._branches:
            self._box.work_after(0.0, self._give_evidence)
        self._had_the_last_call |= ask.last_call
        self._is_examined |= ask.evidence
        self._sum_if_due()

    def answer(self, ask: m.Ask) -> None:
        if self._has_left:
            return self._send(self._server, m.Refusal(self.plan, "left_the_pass"))
        self._number += 1
        if self._row is None:
            return self._send(self._server, m.HandIn(self.plan, self._number))

        def is_due(thing: int | str) -> bool:
            if is_lost := self._sent_in.get(thing, 0) <= ask.heard:
                self._sent_in[thing] = self._number
            return is_lost

        keys = self._masking.give_up(ask.keys, homes=1) if ask.keys else ()
        seeds = self._masking.give_up(ask.seeds, homes=1) if ask.seeds else ()
        lacks_a_branch = not {*ask.branches} <= {self._host, *self._branches}
        hand_in = m.HandIn(
            plan=self.plan,
            number=self._number,
            bid=self._bid()[0] if ask.bid and is_due("bid") else None,
            row=self._row if (ask.row or lacks_a_branch) and is_due("row") else None,
            branches=[each for top, each in self._branches.items() if top in ask.branches and is_due(top)],
            keys={edge.number: edge.key(self._prover.context) for edge in keys},
            evidence=self._evidence if ask.evidence and self._evidence and is_due("evidence") else None,
            seeds={edge.number: edge.seed for edge in seeds},
        )
        return self._send(self._server, hand_in)
