"""A host's part in a pass from the roll call on: masked inputs, open rounds, and the report."""

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.cover import covered
from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.open_rounds import Gossip, OpenRounds, Tree
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.recovery_reply import RecoveryReplies
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import pack, view
from hushgrid.system.errors import Rejected

FIRST_OPEN_ROUND = SECRET_ROUNDS + 1


def check_roll_call(roll: m.RollCall, fleet: Fleet, wiring: Wiring, secret: SecretRounds) -> None:
    """Raises unless it agrees with what this host knows."""
    if roll.homes < fleet.fewest_homes:
        raise Rejected("too_few_homes")
    agents = len(wiring.agents)
    view(roll.present, np.bool_, agents)
    view(roll.start, np.int16, agents)
    counted_in = view(roll.counted_in, np.int8, len(wiring.into))
    counted_out = view(roll.counted_out, np.int8, len(wiring.out))
    route = view(roll.route, np.int32, agents)
    routed = np.flatnonzero(route >= 0)
    if (
        ((counted_in >= 0) & (counted_in != secret.heard.round)).any()
        or (counted_out >= SECRET_ROUNDS).any()
        or (route >= len(wiring.out)).any()
        or (wiring.out.local_index[route[routed]] != routed).any()
        or (counted_out[route[routed]] < 0).any()
        or roll.reader >= fleet.agents
        or FIRST_OPEN_ROUND + roll.rounds >= m.MAX_ROUNDS
    ):
        raise Rejected("impossible_roll_call")


class OpenPhase:
    def __init__(
        self,
        wiring: Wiring,
        columns: Columns,
        fanout: int,
        secret: SecretRounds,
        roll: m.RollCall,
        home_edges_needed: Ints,
    ) -> None:
        self._wiring = wiring
        self._home_edges_needed = home_edges_needed
        self.roll = roll
        rounds_in = view(roll.counted_in, np.int8)
        rounds_out = view(roll.counted_out, np.int8)
        self.counted_in: Flags = rounds_in >= 0
        self.counted_out: Flags = rounds_out >= 0
        self.masked_inputs, secret_sent = secret.close(rounds_in, rounds_out)
        weighting: Gossip | Tree = Gossip(fanout, self.counted_out)
        if not fanout:
            weighting = Tree(view(roll.route, np.int32), view(roll.start, np.int16))
        mass = np.column_stack([self.masked_inputs, np.full(len(wiring.agents), columns.weight_unit)])
        self.rounds = OpenRounds(wiring, mass, weighting)
        self._neighbours_inputs = np.zeros((len(wiring.into), columns.secret), np.int64)
        self._input_held = np.zeros(len(wiring.into), np.bool_)
        sums = {
            Fact.MASS: self.rounds.mass,
            Fact.OPEN_SENT: self.rounds.sent,
            Fact.SECRET_SENT: secret_sent,
            Fact.OPEN_HEARD: self.rounds.heard.total,
            Fact.SECRET_HEARD: secret.heard.total,
            Fact.MASKED_INPUT: self._neighbours_inputs,
        }
        self.replies = RecoveryReplies(wiring, sums, (self.counted_in, self.counted_out), home_edges_needed)

    def taking_part(self, fleet: Fleet) -> Flags:
        """A device checks its own cover, whatever the roll call says."""
        wiring = self._wiring
        edges = wiring.count_edges(self.counted_in, self.counted_out)
        home_edges = wiring.count_edges(
            self.counted_in & wiring.into.to_home, self.counted_out & wiring.out.to_home
        )
        return view(self.roll.present, np.bool_) & covered(fleet, edges, home_edges, self._home_edges_needed)

    def hear(self, shares: m.Shares, edges: Index, rows: Ints) -> None:
        if not self.counted_in[edges].all():
            raise Rejected("void_edge")
        if shares.phase == "masked_input":
            self._neighbours_inputs[edges] = rows
            self._input_held[edges] = True
            return
        # What a device passed on would expose it, if it were evicted for want of a masked input.
        if not (has_input := self._input_held[edges]).all():
            edges, rows = edges[has_input], rows[has_input]
        self.rounds.hear(shares.round - FIRST_OPEN_ROUND, edges, rows)

    def report(self, alive: Flags) -> m.Report:
        senders_alive = alive[self._wiring.out.local_index]
        receivers_alive = alive[self._wiring.into.local_index]
        return m.Report(
            pass_id=self.roll.pass_id,
            alive=pack(alive.copy()),
            weight=pack((self.rounds.weights() * alive).astype(np.float32)),
            sent=pack(np.where(senders_alive, self.rounds.changed, -1).astype(np.int16)),
            heard=pack(np.where(receivers_alive, self.rounds.heard.round, -1).astype(np.int16)),
            masked_inputs=pack(self._input_held & receivers_alive),
        )
