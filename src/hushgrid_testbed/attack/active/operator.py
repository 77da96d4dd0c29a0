"""The moves of an operator whose software does as it likes. Each returns once the fleet has answered.

Its concentrators are altered too, so each cell can be told what it likes. All numbers here are the whole
fleet's, and only messages have a cell's own.
"""

import dataclasses
import itertools
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.roll_call import Roll, call_roll
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import AgentLists, division_for
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.record import Record, pack_flags
from hushgrid.protocol.signing import sign_record
from hushgrid_testbed.attack.active.balances import subjects
from hushgrid_testbed.attack.active.game import AUDITORS, GATE_AT, OPERATOR, Game
from hushgrid_testbed.simulator.stores import FixedMembership
from hushgrid_testbed.transcripts.cells import cell_by_agent, cell_of_host, graph_of, own_bitmap, own_hosts

_SILENCE_S = 1.0
_MOST_HURRIES = 2


@dataclass(eq=False)
class Pass:
    announce: m.Announce
    graph: Graph
    present: Flags
    """By agent: those that answered, and after the roll call those that it named."""
    counted: Flags
    """By edge: its secret message was heard, and after the roll call whether it counts."""
    steps: int = 0


class Operator:
    def __init__(self, game: Game) -> None:
        self.game = game
        self.fleet = game.fleet
        """By the directory that it announces."""
        self._numbers = itertools.count(1)
        self._nonces = itertools.count()
        self.token = b""
        self.rushed: set[int] = set()
        """The hosts that get a `Hurry` on the heels of each request, before they have heard any neighbour."""
        self.passes: list[Pass] = []
        self.handovers = 0
        """How often it has given each cell to another concentrator."""
        self.take_token()

    def flags(self, agents: Iterable[int]) -> Flags:
        return np.isin(np.arange(self.fleet.agents), list(agents))

    # With the hosts.

    def draft(
        self, probes: Sequence[float], absent: Flags | None = None, backups: bool = False
    ) -> m.Announce:
        """The next pass's announcement. The auditor can't tell whether any host has seen it."""
        playing = self.fleet.active if absent is None else self.fleet.active & ~absent
        return m.Announce(
            interval=0,
            number=next(self._numbers),
            pass_id=self.game.draw.getrandbits(63),
            version=self.fleet.version,
            gate_closed_at=GATE_AT,
            off_roster=sorted(self.fleet.carrying - set(self._hosts_of(playing))),
            backups=backups,
            probes=list(probes),
            fanout=0,
            silence_s=_SILENCE_S,
            token=self.token,
            reader=int(self.fleet.host[self.fleet.generator][0]) if self.fleet.cell_versions else None,
        )

    def keep_cells_on(self, old: Fleet, newest: Fleet) -> None:
        """It names the newest directory to all, and runs the cells by their old ones."""
        self.fleet = dataclasses.replace(old, version=newest.version)

    def as_shown(self, announce: m.Announce, host: int) -> m.Announce:
        cell = cell_of_host(self.fleet, host)
        off_roster = own_hosts(cell, announce.off_roster)
        crashed, version = own_bitmap(cell, self.fleet, announce.crashed), cell.version if cell.part else None
        return replace(announce, off_roster=off_roster, crashed=crashed, cell_version=version)

    def announce(self, announce: m.Announce, other_ladders: Mapping[int, list[float]] | None = None) -> Pass:
        """`other_ladders` are shown to some hosts in place of the announcement's own."""
        graph = graph_of(self.fleet, *announce.stepped_over)
        played = Pass(announce, graph, self.flags([]), np.zeros(len(graph), np.bool_))
        self.passes.append(played)
        shown = {
            host: replace(
                self.as_shown(announce, host), probes=(other_ladders or {}).get(host, announce.probes)
            )
            for host in sorted(self.fleet.carrying - set(announce.off_roster))
        }
        for host, present in self.tell(shown, m.Present).items():
            assert isinstance(present, m.Present)
            played.present[self.fleet.agents_of(host)] = view(present.alive, np.bool_)
            played.counted[graph.into_host.of(host)] = view(present.heard, np.bool_)
        return played

    def roll_calls(
        self, played: Pass, absent: Flags | None = None, tree: bool = True
    ) -> dict[int, m.RollCall]:
        """True ones, but for the `absent`. Without a tree each agent keeps its masked input as its mass."""
        answered = played.present if absent is None else played.present & ~absent
        needed = home_edges_needed(self.fleet, self.fleet.generator, graph_of(self.fleet, ()).home_degree)
        rolls = [
            call_roll(
                played.graph,
                answered & (cell_by_agent(self.fleet) == cell),
                played.counted,
                needed,
                played.announce.pass_id,
            )
            for cell in self.fleet.cells
        ]
        played.present = np.any([roll.present for roll in rolls], axis=0)
        played.counted = np.any([roll.counted for roll in rolls], axis=0)
        return {host: call for roll in rolls for host, call in self._calls(played, roll, tree).items()}

    def _calls(self, played: Pass, roll: Roll, tree: bool) -> dict[int, m.RollCall]:
        """To one cell."""
        graph = played.graph
        turns = np.where(roll.counted, np.int16(m.COUNTED), np.int16(m.VOID))
        routed = np.flatnonzero(tree & (roll.route >= 0))
        deepest = max(0, int(roll.depth.max())) * tree
        turns[roll.route[routed]] = deepest - roll.depth[routed]
        return {
            host: m.RollCall(
                pass_id=played.announce.pass_id,
                homes=int(self.fleet.homes.sum()),
                present=pack(roll.present[self.fleet.agents_of(host)]),
                turns_in=pack(turns[graph.into_host.of(host)]),
                turns_out=pack(turns[graph.out_of_host.of(host)]),
                rounds=deepest,
                patience_s=_SILENCE_S,
                reader=int(self._own_agents(host, [roll.reader])[0]),
            )
            for host in self._hosts_of(roll.present)
        }

    def play(self, probes: Sequence[float], absent: Flags | None = None, backups: bool = False) -> Pass:
        """An honest pass, up to the recovery."""
        played = self.announce(self.draft(probes, absent, backups))
        self.run(played, self.roll_calls(played, absent))
        return played

    def run(self, played: Pass, calls: Mapping[int, m.RollCall]) -> None:
        """The open rounds. Then each cell's reader hands in its mass, which is that cell's sealed total."""
        self.tell(calls, m.Report)
        readers = {cell_of_host(self.fleet, host).agent_numbers[call.reader] for host, call in calls.items()}
        self.ask(played, {Fact.MASS: self.flags(readers)})

    def ask(self, played: Pass, questions: Mapping[Fact, Flags], of: Flags | None = None) -> None:
        """One step of a recovery. Each holder is told that the far ends of its secret sums are evicted."""
        graph, requests = played.graph, {}
        played.steps += 1
        for host in self._hosts_of(played.present if of is None else of):
            wanted, evicted = [], []
            for fact in Fact:
                about = subjects(graph, fact, host)
                asked = questions[fact][about] if fact in questions else np.zeros(0, np.bool_)
                wanted.append(pack(np.flatnonzero(asked).astype(np.int32)))
                if fact.secret and asked.any():
                    evicted += (graph.dst if fact.at_sender else graph.src)[about[asked]].tolist()
            if any(map(len, wanted)):
                named = pack(self._own_agents(host, evicted))
                requests[host] = m.RecoveryRequest(played.announce.pass_id, played.steps, named, wanted)
        self.tell(requests)

    def repair(self, played: Pass, counted: Flags, of: Flags | None = None) -> None:
        """One step of a repair. A host is asked for one agent's row, which says more than a sum would."""
        graph, requests = played.graph, {}
        asked = played.present if of is None else of
        played.steps += 1
        for host in self._hosts_of(asked):
            present = asked[graph.fleet.agents_of(host)]
            requests[host] = m.RepairRequest(
                pass_id=played.announce.pass_id,
                step=played.steps,
                present=pack(present & (np.cumsum(present) == 1)),
                counted_in=pack(counted[graph.into_host.of(host)]),
                counted_out=pack(counted[graph.out_of_host.of(host)]),
            )
        self.tell(requests)

    def evict(self, played: Pass, agents: Flags) -> None:
        """Their neighbours hand in the secret sums that they share with them."""
        from_evicted, to_evicted = agents[played.graph.src], agents[played.graph.dst]
        counted = played.counted
        questions = {Fact.SECRET_SENT: counted & to_evicted, Fact.SECRET_HEARD: counted & from_evicted}
        self.ask(played, questions, of=played.present & ~agents)

    def strip(self, played: Pass) -> None:
        """Each agent is told that all its neighbours are evicted but a home, which hands in the last sum."""
        graph, kept = played.graph, np.full(self.fleet.agents, -1)
        to_homes = played.counted & self.fleet.homes[graph.dst]
        kept[graph.src[to_homes]] = graph.dst[to_homes]
        sent = played.counted & (kept[graph.src] != graph.dst)
        heard = played.counted & (kept[graph.dst] != graph.src)
        self.ask(played, {Fact.OWN_INPUT: played.present, Fact.SECRET_SENT: sent, Fact.SECRET_HEARD: heard})

    def tell(
        self, messages: Mapping[int, m.Message], awaited: type[m.Message] | None = None
    ) -> dict[int, m.Message]:
        """Returns the awaited replies, by host, once all have come or hurrying has not helped."""
        game = self.game
        replies: dict[int, m.Message] = {}
        for host, message in messages.items():
            game.send(self._runner_of(host), Peer("host", host), message)
        self._hurry(messages, self.rushed)
        game.settle()
        refused = set()
        for hurries in itertools.count():
            while game.inbox:
                _, _, _, peer, message, _ = game.inbox.pop()
                if isinstance(message, m.Refusal):
                    refused.add(peer.number)
                elif awaited and isinstance(message, awaited) and peer.number in messages:
                    replies[peer.number] = message
            missing = messages.keys() - replies.keys() - refused
            if not awaited or not missing or hurries == _MOST_HURRIES:
                break
            game.wait(_SILENCE_S)
            self._hurry(messages, missing)
            game.settle()
        return replies

    # With the auditor.

    def petition(self, *requests: m.AuditRequest) -> list[m.Message]:
        """Two requests go to two replicas at once."""
        self.game.inbox.clear()
        for replica, request in zip(self.game.draw.sample(AUDITORS, 2), requests, strict=False):
            self.game.send(OPERATOR, replica, replace(request, nonce=next(self._nonces)))
        self.game.settle()
        return [entry.message for entry in self.game.inbox if entry.peer.role == "auditor"]

    def take_token(self) -> None:
        match self.petition(m.AskStanding(0, 0)):
            case [m.AuditStanding(token=token)]:
                self.token = token

    def opening(
        self, announce: m.Announce, agents: Flags, column: int = 0, exact: bool = True
    ) -> m.AskOpening:
        return m.AskOpening(0, 0, announce, pack_flags(agents), column, exact)

    def open(
        self, announce: m.Announce, agents: Flags, columns: Iterable[int] = (0, 1), exact: bool = True
    ) -> None:
        for column in columns:
            self.petition(self.opening(announce, agents, column, exact))

    def blur(self, announce: m.Announce, agents: Flags, columns: Iterable[int] = (0, 1)) -> None:
        self.open(announce, agents, columns, exact=False)

    def ask_generator_seals(self, announce: m.Announce, agents: Flags, columns: tuple[int, int]) -> None:
        self.petition(m.AskGeneratorSeals(0, 0, announce, pack_flags(agents), columns))

    def ask_canary_seals(self, announce: m.Announce) -> None:
        self.petition(m.AskCanarySeals(0, 0, announce))

    def record(self, announce: m.Announce, participants: Flags) -> Record:
        """Its price is at the ladder's first probe, whatever the totals."""
        enrolled = self.fleet.active
        lists = AgentLists.of(division_for(self.fleet), enrolled, enrolled & ~participants, None)
        return Record(
            interval=0,
            status="fresh",
            price=announce.probes[0],
            price_lo=announce.probes[0],
            price_hi=announce.probes[0],
            fill=0.0,
            homes=int((participants & self.fleet.homes).sum()),
            homes_enrolled=self.fleet.home_count,
            pass_id=announce.pass_id,
            gate_closed_at=GATE_AT,
            committed_at=self.game.wall(),
            prev_hash=None,
        ).with_lists(lists)

    def have_countersigned(self, record: Record) -> None:
        signed = sign_record(record, OPERATOR.number, FixedMembership(self.fleet, OPERATOR.number))
        for replica in AUDITORS:  # one that has just booted ends the other's term
            self.game.inbox.clear()
            self.game.send(OPERATOR, replica, m.AskTerm(next(self._nonces), 0, None))
            self.game.settle()
        terms = [entry.message.number for entry in self.game.inbox if isinstance(entry.message, m.Term)]
        self.petition(m.AskCountersignature(0, 0, signed.body, max(terms, default=0)))

    def _hurry(self, messages: Mapping[int, m.Message], hosts: set[int]) -> None:
        for host, message in messages.items():
            if host in hosts and isinstance(message, m.Request):
                self.game.send(self._runner_of(host), Peer("host", host), m.Hurry(message))

    def _runner_of(self, host: int) -> Peer:
        cell = self.game.fleet.cell_of(host)
        return Peer("concentrator", cell + self.handovers) if cell else OPERATOR

    def _own_agents(self, host: int, agents: list[int]) -> Index:
        """By the numbers of that host's cell."""
        return np.searchsorted(cell_of_host(self.fleet, host).agent_numbers, agents).astype(np.int32)

    def _hosts_of(self, agents: Flags) -> list[int]:
        return sorted(set(self.fleet.host[agents].tolist()))
