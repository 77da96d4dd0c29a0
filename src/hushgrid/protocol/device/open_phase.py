"""A host's part in a pass from the roll call on: its masked inputs, its report, and what it hands in."""

import numpy as np

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.cover import covered
from hushgrid.consensus.open_rounds import Gossip, OpenRounds, Tree
from hushgrid.consensus.receipts import REPAIRED, Receipts
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.recovery_reply import RecoveryReplies
from hushgrid.consensus.rows import Rows
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.wiring import Wiring
from hushgrid.market.units import Flags, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import pack, view
from hushgrid.system.errors import Rejected


def check_roll_call(
    roll: m.RollCall, interval: int, fleet: Fleet, wiring: Wiring, secret: SecretRounds
) -> None:
    """Raises unless it agrees with what this host knows."""
    if roll.homes < fleet.fewest_homes_at(interval):
        raise Rejected("too_few_homes")
    view(roll.present, np.bool_, len(wiring.agents))
    counted_in = view(roll.turns_in, np.int16, len(wiring.into)) != m.VOID
    routed = wiring.out.local_index[view(roll.turns_out, np.int16, len(wiring.out)) >= 0]
    if (
        (counted_in & (secret.heard.round < 0)).any()
        or np.bincount(routed).max(initial=0) > 1
        or roll.reader >= fleet.agents
        or m.FIRST_OPEN_ROUND + roll.rounds >= m.MAX_ROUNDS
    ):
        raise Rejected("impossible_roll_call")


class OpenPhase:
    def __init__(
        self,
        wiring: Wiring,
        columns: Columns,
        fanout: int,
        secret: SecretRounds,
        rounds: OpenRounds,
        roll: m.RollCall,
        home_edges_needed: Ints,
        receipts: Receipts,
    ) -> None:
        self._receipts = receipts
        self._wiring = wiring
        self._columns = columns
        self._home_edges_needed = home_edges_needed
        self.roll = roll
        self.rounds = rounds
        turns_in, turns_out = view(roll.turns_in, np.int16), view(roll.turns_out, np.int16)
        self.counted_in: Flags = turns_in != m.VOID
        self.counted_out: Flags = turns_out != m.VOID
        counted = self.counted_in, self.counted_out
        self.masked_inputs = secret.close(*counted)
        weighting = Gossip(wiring, fanout, *counted) if fanout else Tree(wiring, turns_in, turns_out)
        rounds.start(self.masked_inputs, columns.weight_unit, weighting)
        facts: dict[Fact, Rows] = {
            Fact.MASS: rounds.mass,
            Fact.OPEN_SENT: rounds.sent,
            Fact.SECRET_SENT: secret.sent,
            Fact.OPEN_HEARD: rounds.heard.total,
            Fact.SECRET_HEARD: secret.heard.total,
            Fact.MASKED_INPUT: rounds.copies,
            Fact.OWN_INPUT: self.masked_inputs,
        }
        self._replies = RecoveryReplies(wiring, facts, counted, home_edges_needed)

    def taking_part(self, fleet: Fleet) -> Flags:
        """A device checks its own cover, whatever the roll call says."""
        wiring = self._wiring
        edges = wiring.count_edges(self.counted_in, self.counted_out)
        home_edges = wiring.count_edges(
            self.counted_in & wiring.into.to_home, self.counted_out & wiring.out.to_home
        )
        is_covered = covered(fleet, wiring.generator, edges, home_edges, self._home_edges_needed)
        return view(self.roll.present, np.bool_) & is_covered

    def report(self, alive: Flags, generators: Ints) -> m.Report:
        """Each row of `generators` ends with its checksum."""
        self.rounds.assert_mass_is_conserved()
        generators = generators * alive[self._wiring.generator, None]
        senders_alive = alive[self._wiring.out.local_index]
        receivers_alive = alive[self._wiring.into.local_index]
        return m.Report(
            pass_id=self.roll.pass_id,
            alive=pack(alive.copy()),
            holding=pack((self.rounds.mass[:, -1] != 0) & alive),
            sent=pack(np.where(senders_alive, self.rounds.changed, np.int16(-1))),
            heard=pack(np.where(receivers_alive, self.rounds.heard.round, np.int16(-1))),
            masked_inputs=pack(self.rounds.has_copy & receivers_alive),
            generators=pack(generators[:, :-1].copy()),
            generators_checksum=int(generators[:, -1].sum()),
        )

    def readers_row(self) -> Ints:
        """Its mass as it is handed in. There is no row unless the reader is on this host."""
        place = np.flatnonzero(self._wiring.agents == self.roll.reader).astype(np.int32)
        return self._receipts.padded(Fact.MASS, place, self.rounds.mass[place])

    def own_inputs(self, key: int) -> tuple[Ints, Ints]:
        """As a recovery would be handed them, with their receipts."""
        places = np.arange(len(self.masked_inputs), dtype=np.int32)
        rows = self._receipts.padded(Fact.OWN_INPUT, places, self.masked_inputs)
        return rows, self._receipts.of(key, Fact.OWN_INPUT, places, rows)

    def recovery_reply(
        self, request: m.RecoveryRequest, alive: Flags, ratio: m.SignedRatio | None
    ) -> m.RecoveryReply:
        if len(request.wanted) != len(Fact):
            raise Rejected("impossible_request")
        wanted = {fact: view(about, np.int32) for fact, about in zip(Fact, request.wanted, strict=True)}
        given, rows = self._replies.answer(view(request.evicted, np.int32), wanted, alive)
        rows = [
            self._receipts.padded(fact, wanted[fact][gives], own) if len(own) else own
            for fact, gives, own in zip(Fact, given, rows, strict=True)
        ]
        receipts = [
            pack(self._receipts.of(request.key, fact, wanted[fact][gives], own) if len(own) else own)
            for fact, gives, own in zip(Fact, given, rows, strict=True)
            if request.key is not None
        ]
        return m.RecoveryReply(
            request.pass_id, request.step, [*map(pack, given)], [*map(pack, rows)], ratio, receipts
        )

    def repair_reply(self, request: m.RepairRequest, alive: Flags) -> m.RepairReply:
        giving, row = self._replies.restate(
            view(request.counted_in, np.bool_, len(self._wiring.into)),
            view(request.counted_out, np.bool_, len(self._wiring.out)),
            view(request.present, np.bool_, len(alive)) & alive,
        )
        sent = self._replies.canaries(Fact.SECRET_SENT, self._columns.first_canary, giving)
        heard = self._replies.canaries(Fact.SECRET_HEARD, self._columns.first_canary, giving)
        key, (row,) = request.key, self._receipts.padded(REPAIRED, [request.step], row[None])
        receipt = None if key is None else pack(self._receipts.of(key, REPAIRED, [request.step], row[None]))
        return m.RepairReply(
            request.pass_id, request.step, pack(giving), pack(row), pack(sent), pack(heard), receipt
        )
