"""A cell's side of one pass: it puts each request to the hosts, and enters their replies in arrays.

It sees who answered, and masked running sums. `CellSumming` decides which request comes next.
"""

from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.certificate import Columns, Totals, certify, is_exact, widest_bound_kw
from hushgrid.consensus.checksum import checksums
from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.inspection import Inspection, encrypted_bytes
from hushgrid.consensus.masks import SECRET_ROUNDS
from hushgrid.consensus.open_rounds import gossip_rounds
from hushgrid.consensus.proof import KEY_BYTES, OPENING_BYTES, TRIALS, Challenge
from hushgrid.consensus.receipts import REPAIRED, names, width
from hushgrid.consensus.recovery import Fact, Recovery, Reports
from hushgrid.consensus.repair import Repair
from hushgrid.consensus.roll_call import Roll, call_roll
from hushgrid.fleet.wiring import Graph, Groups
from hushgrid.market.units import UNITS_PER_KW, Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.exchange import Exchange
from hushgrid.protocol.cell.neighbourhood import by_neighbour
from hushgrid.protocol.cell.receipt_book import ReceiptBook
from hushgrid.protocol.messages import Complaint, pack, view
from hushgrid.system.errors import Rejected

_OFF_ROSTER_FOR_ALL = 32  # a list this short costs less to send to all than to divide
_MOST_STEPS_WITHHELD = 12  # or a host could extend a recovery for ever, one silent agent at a time


class CellPass:
    _roll: Roll
    _reports: Reports
    recovery: Recovery
    """Each is there from the request that needs it."""

    def __init__(self, graph: Graph, exchange: Exchange) -> None:
        """It is announced at once."""
        self.graph = graph
        self.exchange = exchange
        self.announce = announce = exchange.announce
        self.rounds = 0
        self.repair: Repair | None = None
        self.inspection: Inspection | None = None
        self._fleet = graph.fleet
        self._columns = Columns.of(len(announce.probes), announce.fanout, self._fleet.agents)
        self._answered = np.zeros(self._fleet.agents, np.bool_)
        self.crashed = np.zeros(self._fleet.agents, np.bool_)
        """By agent, as its own host has said."""
        self._heard = np.zeros(len(graph), np.bool_)
        self._generators = np.flatnonzero(self._fleet.generator & self._fleet.active)
        self._generator_rows = np.zeros((len(self._generators), self._columns.probes), np.int64)
        self._generator_checksums = np.zeros(len(self._generators), np.int64)
        self._questions: dict[Fact, Index] = {}
        self._asked: dict[int, list[Index]] = {}
        self.keys: Ints | None = None
        """For receipts, by agent."""
        self._receipts = ReceiptBook(self._columns)
        self._without_true_receipts: set[int] = set()
        self._steps = 0
        self._readers_word: m.SignedRatio | None = None
        self._withholding: set[int] = set()
        self._steps_withheld: defaultdict[int, float] = defaultdict(float)
        """Each step is shared among the hosts that withheld in it, since under heavy churn all do."""
        self.exchange.begin(self._announcements(), self._enter_present)

    @property
    def present(self) -> Flags:
        """From the roll call on."""
        return self._roll.present

    @property
    def signed_ratio(self) -> tuple[int, m.SignedRatio] | None:
        """The reader's host, by its number in the whole fleet, and what it has handed in. Not yet checked."""
        host = self._fleet.host_numbers[self._fleet.host[self._roll.reader]]
        return (host, self._readers_word) if self._readers_word else None

    @property
    def participants(self) -> Flags:
        """From the recovery on."""
        return (self.repair or self.recovery).participants

    @property
    def offenders(self) -> dict[int, Complaint]:
        """The hosts that gave a row with no receipt or a false one, or that a repair has named."""
        named: dict[int, Complaint] = dict.fromkeys(self._without_true_receipts, "false_receipt")
        if self.repair is None:
            return named
        named |= dict.fromkeys(self.repair.disputants(), "disputed_a_sum")
        named |= dict.fromkeys(self.repair.guilty, "spoiled_the_total")
        return named | dict.fromkeys(self.repair.unproven, "false_power")

    # Announce, and Present.

    def _announcements(self) -> dict[int, m.Announce]:
        """Without backups the graph is the usual one, and a host needs to know only of its neighbours."""
        hosts = sorted(self.exchange.roster)
        if self.announce.backups or len(self.announce.off_roster) <= _OFF_ROSTER_FOR_ALL:
            return dict.fromkeys(hosts, self.announce)
        news = by_neighbour(self.graph, self.announce.off_roster)
        usual = replace(self.announce, off_roster=[])
        return {host: replace(usual, off_roster=news[host]) if host in news else usual for host in hosts}

    def _enter_present(self, host: int, present: m.Present) -> None:
        agents = self._fleet.agents_of(host)
        edges = self.graph.into_host.of(host)
        self._heard[edges] = view(present.heard, np.bool_, len(edges))
        self._answered[agents] = view(present.alive, np.bool_, len(agents))
        self.crashed[agents] = ~self._answered[agents]

    def take_roll(self, excluded: Flags, usual: Graph) -> Roll:
        """The `usual` graph has no backup neighbours."""
        self.rounds = SECRET_ROUNDS
        self._silence_the_gone(self._answered)
        needed = home_edges_needed(self._fleet, self._fleet.generator, usual.home_degree)
        self._roll = call_roll(
            self.graph, self._answered & ~excluded, self._heard, needed, self.announce.pass_id
        )
        return self._roll

    # An inspection's two steps. Whoever is gone in them gets no roll call, so it leaves no copy.

    def ask_for_commitments(self, seed: bytes, seal_digests: Ints) -> None:
        challenge, pass_id = Challenge(seed, self.announce.ladder), self.announce.pass_id
        self.inspection = Inspection(self.graph, self._roll.counted, self._columns, challenge, seal_digests)
        requests = {
            host: m.CommitmentRequest(pass_id, call, challenge.hash, self._key_for(host) or 0)
            for host, call in self._roll_calls().items()
        }
        self.exchange.begin(requests, self._enter_commitments)

    def _enter_commitments(self, host: int, reply: m.CommitmentReply) -> None:
        assert self.inspection
        agents = len(self._fleet.agents_of(host))
        inputs = [
            row.tobytes() for row in view(reply.inputs, np.uint8, agents, encrypted_bytes(self._columns))
        ]
        to_rows = _keys_in(reply.to_rows, agents)
        to_edges = _keys_in(reply.to_edges, sum(map(len, self.inspection.edges_of(host))))
        self.inspection.commit(host, inputs, to_rows, to_edges, reply.to_noise)

    def ask_for_proofs(self) -> None:
        assert self.inspection
        request = m.ProofRequest(self.announce.pass_id, self.inspection.challenge.seed)
        self.exchange.begin(dict.fromkeys(self._present_hosts(), request), self._enter_proof)

    def _enter_proof(self, host: int, reply: m.ProofReply) -> None:
        assert self.inspection
        (into, out), proves = self.inspection.edges_of(host), self.inspection.prover_on(host) is not None
        self.inspection.answer(
            host,
            heard=view(reply.heard, np.int64, len(into)),
            sent=view(reply.sent, np.int64, len(out), TRIALS),
            seal=view(reply.seal, np.int64, TRIALS * proves),
            opening=view(reply.opening, np.uint8, OPENING_BYTES * proves).tobytes(),
        )

    # RollCall, and Report.

    def send_roll_call(self) -> None:
        calls = self._roll_calls()
        self.rounds += 1 + self._open_rounds()
        self._reports = Reports.blank(self.graph)
        self.exchange.begin(calls, self._enter_report)

    def _open_rounds(self) -> int:
        if self.announce.fanout:
            return gossip_rounds(self.announce.fanout, self._fleet.agents)
        return int(self._roll.depth.max(initial=0))

    def _present_hosts(self) -> list[int]:
        hosts: list[int] = np.flatnonzero(np.bincount(self._fleet.host[self._roll.present])).tolist()
        return hosts

    def _roll_calls(self) -> dict[int, m.RollCall]:
        graph, roll, rounds = self.graph, self._roll, self._open_rounds()
        turns = np.where(roll.counted, np.int16(m.COUNTED), np.int16(m.VOID))
        if not self.announce.fanout:  # the furthest from the reader go first
            routed = np.flatnonzero(roll.route >= 0)
            turns[roll.route[routed]] = rounds - roll.depth[routed]
        homes_present = int((roll.present & self._fleet.homes).sum())
        reader = roll.reader
        return {
            host: m.RollCall(
                pass_id=self.announce.pass_id,
                homes=homes_present,
                present=pack(roll.present.take(self._fleet.agents_of(host))),
                turns_in=pack(turns.take(graph.into_host.of(host))),
                turns_out=pack(turns.take(graph.out_of_host.of(host))),
                rounds=rounds,
                patience_s=self.exchange.open_patience_s,
                reader=reader,
            )
            for host in self._present_hosts()
        }

    def _enter_report(self, host: int, report: m.Report) -> None:
        agents = self._fleet.agents_of(host)
        into = self.graph.into_host.of(host)
        out = self.graph.out_of_host.of(host)
        self._reports.holding[agents] = view(report.holding, np.bool_, len(agents))
        self._reports.sent[out] = view(report.sent, np.int16, len(out))
        self._reports.heard[into] = view(report.heard, np.int16, len(into))
        self._reports.masked_inputs[into] = view(report.masked_inputs, np.bool_, len(into))
        if self.inspection:
            copies = into[self._reports.masked_inputs[into]]
            self.inspection.decrypt(copies, _keys_in(report.keys, len(copies)))
        if len(own := agents[self._fleet.generator[agents]]):
            rows = view(report.generators, np.int64, len(own), self._columns.probes)
            places, each = np.searchsorted(self._generators, own), checksums(rows)
            if each.sum() != report.generators_checksum:
                raise Rejected("damaged_row")
            self._generator_rows[places], self._generator_checksums[places] = rows, each
        self._reports.alive[agents] = view(report.alive, np.bool_, len(agents))
        self.crashed[agents] |= self._roll.present[agents] & ~self._reports.alive[agents]

    # The recovery, and then perhaps the repair. Each goes a step at a time.

    def begin_recovery(self) -> Flags:
        """Returns the agents that were present, and have not reported."""
        self._silence_the_gone(self._reports.alive)
        self.recovery = Recovery(self.graph, self._roll, self._reports, self._columns, bool(self.inspection))
        if self.inspection:
            self._hand_in_the_decrypted(self.inspection.decrypted)
        return self._roll.present & ~self._reports.alive

    def _hand_in_the_decrypted(self, inputs: dict[int, tuple[Ints, Ints]]) -> None:
        for host in self._present_hosts():
            if own := [agent for agent in self._fleet.agents_of(host).tolist() if agent in inputs]:
                rows, receipts = map(np.array, zip(*map(inputs.pop, own), strict=True))
                self._hand_in(host, Fact.OWN_INPUT, np.array(own, np.int32), rows, receipts)

    def _hand_in(self, host: int, fact: Fact, about: Index, rows: Ints, receipts: Ints) -> None:
        self.recovery.hand_in(fact, about, rows)
        named = names(self._fleet.host_numbers[host], fact, self._positions(fact)[about])
        self._receipts.enter(fact, host, self._steps, about, named, rows, receipts)

    def begin_repair(self, seals: Ints) -> None:
        """The auditor's on the sealed canary, by agent."""
        self.repair = Repair(
            self.graph,
            self._roll,
            self.recovery,
            self._columns,
            self.announce.pass_id,
            seals,
            self.inspection,
        )
        self.ask()

    def take_replies(self) -> bool:
        """Whoever did not answer is silent from now on. Returns whether there is more to ask."""
        if self.repair:
            return self._take_repair_replies(self.repair)
        for fact, about in self._questions.items():
            self.recovery.unanswered(fact, about)
        self._questions = self.recovery.questions()
        return any(len(about) for about in self._questions.values())

    def _take_repair_replies(self, repair: Repair) -> bool:
        """A step that some did not answer is followed by one for the copies of their masked inputs."""
        none = np.empty(0, np.int32)
        copies = none if self._asks_for_copies else repair.copies_to_ask()
        self._questions = dict.fromkeys(Fact, none) | {Fact.MASKED_INPUT: copies}
        if not self._asks_for_copies:
            repair.settle()
        return self._asks_for_copies or bool(repair.hosts_to_ask())

    @property
    def _asks_for_copies(self) -> bool:
        return len(self._questions[Fact.MASKED_INPUT]) > 0

    def stripped(self) -> int:
        return (self.repair or self.recovery).stripped()

    def ask(self) -> None:
        self._steps += 1
        for host in self._withholding:
            self._steps_withheld[host] += 1 / len(self._withholding)
        self._withholding.clear()
        if self.repair and not self._asks_for_copies:
            self.exchange.begin(self._repair_requests(self.repair), self._enter_repair_reply)
        else:
            self.exchange.begin(self._recovery_requests(), self._enter_recovery_reply)

    def _recovery_requests(self) -> dict[int, m.RecoveryRequest]:
        graph, fleet = self.graph, self._fleet
        holders = {
            fact: fleet.host[self.recovery.holders(fact, about)] for fact, about in self._questions.items()
        }
        by_host = {fact: Groups(hosts, fleet.hosts) for fact, hosts in holders.items()}
        requests = {}
        for host in np.unique(np.concatenate(list(holders.values()))).tolist():
            about = self._asked[host] = [self._questions[fact][by_host[fact].of(host)] for fact in Fact]
            evicted = np.concatenate(
                [graph.dst[about[Fact.SECRET_SENT]], graph.src[about[Fact.SECRET_HEARD]]]
            )
            wanted = [pack(self._positions(fact)[about[fact]]) for fact in Fact]
            requests[host] = m.RecoveryRequest(
                self.announce.pass_id, self._steps, pack(evicted), wanted, self._key_for(host)
            )
        return requests

    def _enter_recovery_reply(self, host: int, reply: m.RecoveryReply) -> None:
        if not len(reply.given) == len(reply.rows) == len(Fact):
            raise Rejected("impossible_answer")
        facts = []
        for fact, asked in zip(Fact, self._asked[host], strict=True):
            if len(asked):
                about = asked[view(reply.given[fact], np.bool_, len(asked))]
                rows = view(reply.rows[fact], np.int64, len(about), fact.width(self._columns))
                given = reply.receipts[fact] if len(reply.receipts) == len(Fact) else None
                facts.append((fact, about, rows, self._receipts_in(given, host, len(about))))
        keys = self._keys_by_fact(reply, {fact: len(about) for fact, about, *_ in facts})
        self._count_step(host, sum(len(about) for _, about, *_ in facts) < sum(map(len, self._asked[host])))
        for fact, about, rows, receipts in facts:
            self._hand_in(host, fact, about, rows, receipts)
            if self.inspection and fact.keyed:
                self.inspection.hand_in(fact, about, rows, keys[fact])
        if host == self._fleet.host[self._roll.reader]:
            self._readers_word = reply.ratio

    def _keys_by_fact(self, reply: m.RecoveryReply, given: dict[Fact, int]) -> dict[Fact, bytes]:
        if not self.inspection:
            return {}
        if len(reply.keys) != len(Fact):
            raise Rejected("impossible_answer")
        return {fact: _keys_in(reply.keys[fact], rows) for fact, rows in given.items() if fact.keyed}

    def _repair_requests(self, repair: Repair) -> dict[int, m.RepairRequest]:
        return {
            host: m.RepairRequest(
                pass_id=self.announce.pass_id,
                step=self._steps,
                present=pack(repair.live.take(self._fleet.agents_of(host))),
                counted_in=pack(repair.counted.take(self.graph.into_host.of(host))),
                counted_out=pack(repair.counted.take(self.graph.out_of_host.of(host))),
                key=self._key_for(host),
            )
            for host in repair.hosts_to_ask()
        }

    def _enter_repair_reply(self, host: int, reply: m.RepairReply) -> None:
        assert self.repair
        agents, canaries = self._fleet.agents_of(host), self._columns.canaries + 1
        alive = view(reply.alive, np.bool_, len(agents))
        row = view(reply.masked_inputs, np.int64, self._columns.secret)
        sent = view(reply.sent, np.int64, len(self.graph.out_of_host.of(host)), canaries)
        heard = view(reply.heard, np.int64, len(self.graph.into_host.of(host)), canaries)
        receipt = self._receipts_in(reply.receipt, host, 1)
        self._count_step(host, bool((self.repair.live[agents] & ~alive).any()))
        if self.inspection and alive.all():
            lost = [end for end in self.inspection.ends_of(host) if not self.repair.counted[end[1]]]
            rows = view(reply.given_up, np.int64, len(lost), self._columns.probes)
            self.inspection.give_up(lost, rows, _keys_in(reply.keys, len(lost)))
        self.repair.hand_in(host, alive, row.copy(), sent, heard)
        named = names(self._fleet.host_numbers[host], REPAIRED, [self._steps])
        about = np.array([host], np.int32)
        self._receipts.enter(REPAIRED, host, self._steps, about, named, row[None], receipt)

    def _receipts_in(self, given: memoryview | None, host: int, rows: int) -> Ints:
        """A reply without them does not count, or the operator could say that it had had none."""
        try:
            return view(given or b"", np.int64, rows, width(self._columns))
        except m.Malformed:
            self._without_true_receipts.add(host)
            raise

    def folds_by_host(self, weights: bytes) -> list[m.Folds]:
        return self._receipts.folds_by_host(weights)

    def take_back(self, hosts: list[int]) -> None:
        """Their receipts are false, so they count as silent, just as if they had given none."""
        self._without_true_receipts.update(hosts)
        self.recovery.take_back(np.isin(self._fleet.host, hosts))
        for host in hosts:
            self.exchange.lose(host, "false_receipt")
            if self.repair:
                self.repair.take_back(host)

    def _key_for(self, host: int) -> int | None:
        return None if self.keys is None else int(self.keys[self._fleet.agents_of(host)[0]])

    def _count_step(self, host: int, withheld: bool) -> None:
        if withheld:
            self._withholding.add(host)
            if self._steps_withheld[host] >= _MOST_STEPS_WITHHELD:
                raise Rejected("endless_recovery")

    # The certificate.

    def certify(self, canary_seals: Ints, signed: tuple[int, m.SignedRatio] | None) -> m.CellTotal | None:
        """None if it fails. In one of several cells, a reader's mass is of use only if it has `signed` it."""
        columns, participants = self._columns, self.participants
        agents = self._fleet.agent_numbers[participants]
        seals = np.zeros(columns.open, np.int64)
        seals[columns.first_canary] = canary_seals[participants].sum()
        seals[columns.checksum] = checksums(seals[: columns.checksum])
        total = (self.repair or self.recovery).total() - seals
        if not is_exact(columns, self.announce.pass_id, agents, total):
            return None
        if self.inspection and not self.repair and not self.inspection.bears_out(self.recovery):
            return None
        ratio = None if self.repair else self.recovery.ratio(self._readers())
        if ratio and self._fleet.part and not (signed and signed[1].columns == ratio[0].tolist()):
            ratio = None
        correction = ratio[1] - seals if ratio else total
        holders = self.recovery.counted_rows(Fact.MASS)[0]
        in_the_ratio = {Fact.MASS.value: holders[self._readers()[holders]]} if ratio else {}
        readers = []
        if ratio and signed:
            readers = names(signed[0], Fact.MASS, [self.graph.local_index[self._roll.reader]]).tolist()
        return m.CellTotal(
            participants=participants.tobytes(),
            total=total.tobytes(),
            correction=correction.tobytes(),
            has_ratio=ratio is not None,
            ratio=signed if ratio else None,
            repaired=self.repair is not None,
            gossiped=self._gossiped(agents, ratio[0], correction, total) if ratio else None,
            generators=self._generator_rows[participants[self._generators]].tobytes(),
            generators_checksum=int(self._generator_checksums[participants[self._generators]].sum()),
            receipts=self._receipts.summed(
                self._rows_of_the_correction(has_ratio=ratio is not None), readers
            ),
            mass_receipts=self._receipts.summed(in_the_ratio, of_the_mass=True),
        )

    def _rows_of_the_correction(self, has_ratio: bool) -> dict[int, Index]:
        counted: dict[int, Index] = {fact: self.recovery.counted_rows(fact)[0] for fact in Fact}
        if self.repair:
            hosts, silent = self.repair.counted_rows()
            copies, own = counted[Fact.MASKED_INPUT], counted[Fact.OWN_INPUT]
            return {
                REPAIRED: np.array(hosts, np.int32),
                Fact.MASKED_INPUT: copies[np.isin(self.graph.src[copies], silent)],
                Fact.OWN_INPUT: own[np.isin(own, silent)],
            }
        if has_ratio:
            counted[Fact.MASS] = counted[Fact.MASS][~self._readers()[counted[Fact.MASS]]]
        return counted

    def _readers(self) -> Flags:
        """In gossip, all that have a path to the reader. The others only ever gain mass, and never mix it."""
        readers: Flags = self._roll.depth >= 0 if self.announce.fanout else self._roll.depth == 0
        return readers

    def _gossiped(self, agents: Index, mass: Ints, correction: Ints, total: Ints) -> Totals | None:
        """None unless it agrees with the exact `total`, so that turning to that can't move the crossing.

        They differ if a home has lied about its power to only one of the two.
        """
        if not self.announce.fanout:
            return None
        totals = certify(self._columns, self.announce.pass_id, agents, mass, correction)
        errors_kw = (np.array(totals.at_probes) - total[: self._columns.probes]) / UNITS_PER_KW
        is_fine = totals.bound_kw <= widest_bound_kw(len(agents))
        return totals if is_fine and np.abs(errors_kw).max() <= totals.bound_kw else None

    def _silence_the_gone(self, agents: Flags) -> None:
        for host in self.exchange.gone:
            agents[self._fleet.agents_of(host)] = False

    def _positions(self, fact: Fact) -> Index:
        if fact.by_agent:
            return self.graph.local_index
        return self.graph.out_position if fact.at_sender else self.graph.in_position


def _keys_in(data: memoryview | bytes, count: int) -> bytes:
    return view(data, np.uint8, count * KEY_BYTES).tobytes()
