"""One plan of one pass, at one host. `_hand_in` is its outline.

It saves its bid, proves it, and sends its masked row up its tree. After that it gives whatever the cell asks
for and it can safely give. If none of its agents is `alive`, it is silent.
"""

import math
from collections.abc import Callable

import numpy as np

from hushgrid.consensus.members import members_of, seal_of
from hushgrid.consensus.plan import Role
from hushgrid.consensus.salts import salt_of
from hushgrid.fleet.exchange import public_half
from hushgrid.fleet.graph import from_bitmap, to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import peers
from hushgrid.market.units import Flags, among
from hushgrid.proof import Row
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context, timeouts
from hushgrid.protocol.clocks import Deadline
from hushgrid.protocol.device.gossiping import Gossiping
from hushgrid.protocol.device.jobs import CommitToMasks, FreezeBids, FrozenBids, NotePass, ProveBids
from hushgrid.protocol.device.masking import Masking
from hushgrid.protocol.device.seeds import Prepared
from hushgrid.protocol.signing import is_signed_branch, sign_branch
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, advance, until
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected


class _SitsOut(Exception):
    """The argument is the reason that the cell is given."""


class DevicePass:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        cell: Peer,
        begin: m.Begin,
        prepared: Prepared,
        read_by: Deadline,
    ) -> None:
        """Raises `Rejected` if its role is impossible."""
        self.cell = cell
        self.plan = begin.plan
        self.announce = begin.announce
        self.role = begin.role or Role()
        self.wiring = prepared.wiring
        self.alive = np.ones(len(self.wiring.agents), np.bool_)
        """Agents that crash are struck from it in place. One that is in the bid already stays in."""
        self.saving_s = 0.0
        """How long its disk took."""
        self.gossiping: Gossiping | None = None
        self._context = context
        self._membership = membership
        self._begin = begin
        self._fleet = self.wiring.fleet
        self._proofs = pass_context.of_a_plan(begin.announce, self._fleet, begin.plan)
        self._masking = Masking(self._proofs, prepared, self.role)
        self._homes = 0
        self._bid: m.Bid | None = None
        self._row: Row | None = None
        self._branches: dict[int, m.Branch] = {}
        """By their first host: its children's, and then its own."""
        self._had_the_last_call = False
        self._is_examined = False
        self._evidence: m.Evidence | None = None
        self._refusal: m.RefusalReason | None = None
        self._number = 0
        self._sent_in: dict[int | str, int] = {}
        """The number of the `HandIn` that last had its bid, its row, or a host's branch."""
        self._wake_at = math.inf
        self._work = self._hand_in(read_by)

    def tick(self) -> float:
        """Returns the seconds until the next is due."""
        if self._refusal or not self.alive.any():
            return math.inf
        try:
            advance(self._work)
        except _SitsOut as reason:
            self._refusal = reason.args[0]
            self._context.send([self.cell], m.Refusal(self.plan, reason.args[0]))
        return min(self._wake_at - self._context.now(), self.gossiping.tick() if self.gossiping else math.inf)

    def end(self) -> None:
        """Its work would wait for ever, and keep all its rows until the collector next ran."""
        self._work.close()

    def _hand_in(self, read_by: Deadline) -> Work[None]:
        frozen = yield from self._save_the_bids(read_by)
        bid, row = yield from self._prove(frozen)
        self._bid, self._row = bid, row
        host, parent = self.wiring.host, self.role.parent
        if self._begin.role is None or parent is not None or not self._has_all_branches():
            self.answer(m.Ask(self.plan, 0, bid=True))
        if self._begin.role is None:
            return
        yield from self._pause(self._begin.wait_s, self._has_all_branches)
        yield from until(lambda: self._had_the_last_call or self._has_all_branches())
        given = [*self._branches.values()]
        hosts = [host, *(below for branch in given for below in branch.hosts)]
        summed = Row.sum(self._proofs.probes, [row, *(Row(branch.row) for branch in given)])
        self._branches[host] = branch = m.Branch(self.plan, hosts, summed.data)
        if parent is None:
            self.answer(m.Ask(self.plan, 0, bid=True, branches=[host]))  # the bid, if it has yet to go
        else:
            self._context.send(
                peers(self._fleet, [parent]), sign_branch(branch, self._proofs, self._membership)
            )
        yield from until(lambda: self._is_examined)
        committing = self._context.do(CommitToMasks(self._masking))
        yield from until(lambda: committing.done)
        if not committing.error:
            self._evidence = m.Evidence(committing.result(), given)
            self.answer(m.Ask(self.plan, 0, evidence=True))

    def _save_the_bids(self, read_by: Deadline) -> Work[FrozenBids]:
        agents, began_at = self.wiring.agent_numbers, self._context.now()
        freezing = self._context.save(FreezeBids(self.announce.interval, agents, read_by))
        noting = self._context.save(NotePass(self.announce, agents, self._fleet))
        yield from until(lambda: noting.done)
        self.saving_s = self._context.now() - began_at
        if freezing.error:
            raise _SitsOut("no_bids")
        if (frozen := freezing.result()) is None:
            raise _SitsOut("missed_the_gate")
        if not frozen.came_from(self.announce, self._fleet):
            raise _SitsOut("other_outlook")
        if noting.error or not noting.result():
            raise _SitsOut("journal_failed")
        return frozen

    def _prove(self, frozen: FrozenBids) -> Work[tuple[m.Bid, Row]]:
        """Returns its bid and its masked row, after a whole number of steps of time."""
        membership, fleet, began_at = self._membership, self._fleet, self._context.now()
        seal_key = membership.seal_key
        if seal_key is None or fleet.version < membership.seal_key_since:
            raise _SitsOut("no_seal_key")  # the pass's directory may list an old key, which may be stolen
        bidders, generator = self._bidders(frozen), self.wiring.generator
        lacks_cover = not self._masking.covers(int((bidders & ~generator).sum()))
        down = to_bitmap(~(bidders & generator if lacks_cover else bidders))
        members = members_of(fleet, self.wiring.host, public_half(membership.proof_secret), down)
        secrets = membership.proof_secret, self._context.entropy(32)
        proving = self._context.do(ProveBids(self._proofs, members.all, frozen, fleet.limits, *secrets))
        yield from until(lambda: proving.done)
        if proving.error or not members.all:
            raise _SitsOut("lacks_cover" if lacks_cover else "no_bids")
        salt = b""
        if members.homes:
            salt = salt_of(self._proofs, proving.result()[0].input, frozen.traits, secrets[0], seal_key)
        rows = [
            proved.input
            + seal_of(self._proofs, fleet, each, seal_key, salt if each is members.homes else b"")
            for each, proved in zip(members.all, proving.result(), strict=True)
        ]
        self._homes = len(members.homes.agents) if members.homes else 0
        row = self._masking.masked([rows.pop(0)] if members.homes else [])
        yield from self._pause((began_at - self._context.now()) % timeouts.PROVING_STEP_S)
        proofs = [proved.proof for proved in proving.result()]
        return m.Bid(down, proofs, [each.data for each in rows], lacks_cover, salt), row

    def _bidders(self, frozen: FrozenBids) -> Flags:
        """Returns the agents that have a bid to give. A rating may have fallen since the gate."""
        agents, generator = self.wiring.agent_numbers, self.wiring.generator
        unsound = np.concatenate([frozen.unsound, frozen.sound.unsound_agents(self._fleet.rating_of)])
        bidders = self.alive & ~among(agents, unsound) & ~from_bitmap(self._begin.without, len(agents))
        return bidders & generator if self._begin.role is None else bidders

    def _pause(self, seconds: float, is_over: Callable[[], bool] = lambda: False) -> Work[None]:
        self._wake_at = self._context.now() + seconds
        while self._context.now() < self._wake_at and not is_over():
            yield
        self._wake_at = math.inf

    def _has_all_branches(self) -> bool:
        return len(self._branches) == len(self.role.children)

    # What it hears.

    def hear_child(self, host_number: int, branch: m.Branch) -> None:
        """A branch counts only if this host could show it as the child's own."""
        child = self._fleet.own_host.get(host_number, -1)
        if child in self._branches or self.wiring.host in self._branches:
            return
        below = self.role.children.get(child)
        if below is None or len(branch.hosts) > 1 + len(below) or not {*branch.hosts[1:]} <= {*below}:
            raise Rejected("impossible_branch")
        Row.read(branch.row, self._proofs.probes)
        if branch.hosts[0] != child or not is_signed_branch(
            host_number, branch, self._proofs, self._membership
        ):
            raise Rejected("unsigned_branch")
        self._branches[child] = branch

    def leave(self) -> None:
        self._refusal = self._refusal or "left_the_pass"

    def answer(self, ask: m.Ask) -> None:
        self._had_the_last_call |= ask.last_call
        self._is_examined |= ask.evidence
        if not self.alive.any() or ask == m.Ask(self.plan, 0, last_call=True):
            return
        if self._refusal:
            return self._context.send([self.cell], m.Refusal(self.plan, self._refusal))
        self._number += 1
        if self._row is None:
            return self._context.send([self.cell], m.HandIn(self.plan, self._number))

        def is_due(thing: int | str) -> bool:
            is_on_its_way = self._sent_in.get(thing, 0) > ask.heard
            self._sent_in[thing] = self._sent_in[thing] if is_on_its_way else self._number
            return not is_on_its_way

        keys, seeds = (self._masking.give_up(others, self._homes) for others in (ask.keys, ask.seeds))
        lacks_a_branch = not {*ask.branches} <= {self.wiring.host, *self._branches}
        hand_in = m.HandIn(
            plan=self.plan,
            number=self._number,
            bid=self._bid if ask.bid and is_due("bid") else None,
            row=self._row.data if (ask.row or lacks_a_branch) and is_due("row") else None,
            branches=[
                branch for top, branch in self._branches.items() if top in ask.branches and is_due(top)
            ],
            keys={edge.number: edge.key(self._proofs) for edge in keys},
            evidence=self._evidence if ask.evidence and self._evidence and is_due("evidence") else None,
            seeds={edge.number: edge.seed for edge in seeds},
        )
        self._context.send([self.cell], hand_in)

    def gossip(self, request: m.Gossip) -> None:
        if self._row is None or self._refusal or not self.alive.any():
            return
        if self.gossiping is None or self.gossiping.request.gossip != request.gossip:
            if not ({*request.out} <= {*self.role.out} and max(request.columns) < self._proofs.probes):
                raise Rejected("impossible_request")
            self.gossiping = Gossiping(self._context, self.cell, self._fleet, request, self._row)
        self.gossiping.answer(request)
