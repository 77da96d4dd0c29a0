"""The moves of an operator whose software does as it likes. Each returns once the fleet has answered."""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.cover import home_edges_needed
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.roll_call import call_roll
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import Graph
from hushgrid.market.units import Flags, Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.messages import pack, view
from hushgrid.protocol.record import Record, pack_flags, unpack_flags
from hushgrid_testbed.attack.active.balances import graph_of, usual_graph
from hushgrid_testbed.attack.active.game import AUDITORS, GATE_AT, OPERATOR, Game

_HEARTBEAT_S, _TIMEOUT_S = 1.0, 2.0
_WAIT_S = 2.5  # past the timeout, but too short for a stall
_MOST_WAITS = 4


@dataclass(eq=False)
class Pass:
    announce: m.Announce
    graph: Graph
    present: Flags
    """By agent: those that answered, and after the roll call those that it named."""
    counted: np.ndarray
    """int8 by edge: the secret round that was heard, and after the roll call the one that counts, or -1."""
    steps: int = 0


class Operator:
    def __init__(self, game: Game) -> None:
        self.game = game
        self.fleet = game.fleet
        self._numbers = itertools.count(1)
        self._nonces = itertools.count()
        self.token = b""
        self.standing()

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
            timeout_s=_TIMEOUT_S,
            heartbeat_s=_HEARTBEAT_S,
            token=self.token,
        )

    def announce(self, announce: m.Announce, other_ladders: Mapping[int, list[float]] | None = None) -> Pass:
        """`other_ladders` are shown to some hosts in place of the announcement's own."""
        graph = graph_of(self.fleet, announce)
        played = Pass(announce, graph, self.flags([]), np.full(len(graph), -1, np.int8))
        shown = {
            host: replace(announce, probes=(other_ladders or {}).get(host, announce.probes))
            for host in sorted(self.fleet.carrying - set(announce.off_roster))
        }
        for host, present in self.tell(shown, m.Present).items():
            assert isinstance(present, m.Present)
            played.present[self.fleet.agents_of(host)] = view(present.alive, np.bool_)
            played.counted[graph.into_host.of(host)] = view(present.heard, np.int8)
        return played

    def roll_calls(
        self, played: Pass, absent: Flags | None = None, tree: bool = False
    ) -> dict[int, m.RollCall]:
        """True ones, but for the `absent`. Without a tree each agent keeps its masked input as its mass."""
        graph = played.graph
        answered = played.present if absent is None else played.present & ~absent
        needed = home_edges_needed(self.fleet, self.fleet.generator, usual_graph(self.fleet).home_degree)
        roll = call_roll(graph, answered, played.counted, needed, played.announce.pass_id)
        played.present, played.counted = roll.present, roll.counted
        route = np.full_like(roll.route, -1)
        routed = np.flatnonzero(tree & (roll.route >= 0))
        route[routed] = graph.out_position[roll.route[routed]]
        deepest = max(0, int(roll.depth.max())) * tree
        return {
            host: m.RollCall(
                pass_id=played.announce.pass_id,
                homes=int(self.fleet.homes.sum()),
                present=pack(roll.present[agents := self.fleet.agents_of(host)]),
                counted_in=pack(roll.counted[graph.into_host.of(host)]),
                counted_out=pack(roll.counted[graph.out_of_host.of(host)]),
                rounds=deepest + 1,
                reader=roll.reader,
                route=pack(route[agents]),
                start=pack((deepest - roll.depth[agents]).astype(np.int16)),
            )
            for host in self._hosts_of(roll.present)
        }

    def play(self, probes: Sequence[float], absent: Flags | None = None, backups: bool = False) -> Pass:
        """An honest pass, up to the recovery."""
        played = self.announce(self.draft(probes, absent, backups))
        self.tell(self.roll_calls(played, absent), m.Report)
        return played

    def ask(self, played: Pass, questions: Mapping[Fact, Flags], of: Flags | None = None) -> None:
        """One step of a recovery. Each holder is told that the far ends of its secret sums are evicted."""
        graph, requests = played.graph, {}
        for host in self._hosts_of(played.present if of is None else of):
            wanted, evicted = [], []
            for fact in Fact:
                subjects = self._subjects(graph, fact, host)
                asked = questions[fact][subjects] if fact in questions else np.zeros(0, np.bool_)
                wanted.append(pack(np.flatnonzero(asked).astype(np.int32)))
                if fact.secret and asked.any():
                    evicted += (graph.dst if fact.at_sender else graph.src)[subjects[asked]].tolist()
            if any(map(len, wanted)):
                named = pack(np.array(evicted, np.int32))
                requests[host] = m.RecoveryRequest(played.announce.pass_id, played.steps, named, wanted)
        played.steps += 1
        self.tell(requests)

    def evict(self, played: Pass, agents: Flags) -> None:
        """Their neighbours hand in the secret sums that they share with them."""
        from_evicted, to_evicted = agents[played.graph.src], agents[played.graph.dst]
        counted = played.counted >= 0
        questions = {Fact.SECRET_SENT: counted & to_evicted, Fact.SECRET_HEARD: counted & from_evicted}
        self.ask(played, questions, of=played.present & ~agents)

    def strip(self, played: Pass) -> None:
        """Each agent is told that all its neighbours are evicted but a home, which hands in the last sum."""
        graph, kept = played.graph, np.full(self.fleet.agents, -1)
        to_homes = (played.counted >= 0) & self.fleet.homes[graph.dst]
        kept[graph.src[to_homes]] = graph.dst[to_homes]
        sent = (played.counted >= 0) & (kept[graph.src] != graph.dst)
        heard = (played.counted >= 0) & (kept[graph.dst] != graph.src)
        self.ask(played, {Fact.MASS: played.present, Fact.SECRET_SENT: sent, Fact.SECRET_HEARD: heard})

    def tell(
        self, messages: Mapping[int, m.Message], awaited: type[m.Message] | None = None
    ) -> dict[int, m.Message]:
        """Returns the awaited replies, by host, once all have come or their hosts' timeouts are over."""
        game = self.game
        replies: dict[int, m.Message] = {}
        for host, message in messages.items():
            game.send(OPERATOR, Peer("host", host), message)
        game.settle()
        refused = set()
        for waits in itertools.count():
            while game.inbox:
                _, _, _, peer, message, _ = game.inbox.pop()
                if isinstance(message, m.Recheck):
                    game.send(OPERATOR, peer, message)
                    game.settle()
                elif isinstance(message, m.Refusal):
                    refused.add(peer.number)
                elif awaited and isinstance(message, awaited) and peer.number in messages:
                    replies[peer.number] = message
            if not awaited or messages.keys() <= replies.keys() | refused or waits == _MOST_WAITS:
                break
            game.wait(_WAIT_S)
        return replies

    # With the auditor.

    def petition(self, *requests: m.AuditRequest) -> list[m.Message]:
        """Two requests go to two replicas at once."""
        self.game.inbox.clear()
        for replica, request in zip(self.game.draw.sample(AUDITORS, 2), requests, strict=False):
            self.game.send(OPERATOR, replica, replace(request, nonce=next(self._nonces)))
        self.game.settle()
        return [entry.message for entry in self.game.inbox if entry.peer.role == "auditor"]

    def standing(self) -> Flags:
        """Takes up the auditor's token, and returns the bench."""
        match self.petition(m.AskStanding(0, 0)):
            case [m.AuditStanding(token=token, bench=bench)]:
                self.token = token
                return unpack_flags(bench, self.fleet.agents)
        return self.flags([])

    def opening(self, announce: m.Announce, agents: Flags, column: int = 0) -> m.AskOpening:
        return m.AskOpening(0, 0, announce, pack_flags(agents), column)

    def open(self, announce: m.Announce, agents: Flags, columns: Iterable[int] = (0, 1)) -> None:
        for column in columns:
            self.petition(self.opening(announce, agents, column))

    def ask_canary_seals(self, announce: m.Announce) -> None:
        self.petition(m.AskCanarySeals(0, 0, announce, pack_flags(self.fleet.active), one_by_one=True))

    def record(self, announce: m.Announce, participants: Flags) -> Record:
        """Its price is at the ladder's first probe, whatever the totals."""
        return Record(
            interval=0,
            status="fresh",
            price=announce.probes[0],
            price_lo=announce.probes[0],
            price_hi=announce.probes[0],
            fill=0.0,
            packed_left_out=pack_flags(self.fleet.active & ~participants),
            homes=int((participants & self.fleet.homes).sum()),
            pass_id=announce.pass_id,
            gate_closed_at=GATE_AT,
            committed_at=self.game.wall(),
            prev_hash=None,
        )

    def have_countersigned(self, record: Record) -> None:
        self.petition(m.AskCountersignature(0, 0, record.body))

    def _subjects(self, graph: Graph, fact: Fact, host: int) -> Index:
        if fact is Fact.MASS:
            return self.fleet.agents_of(host)
        return (graph.out_of_host if fact.at_sender else graph.into_host).of(host)

    def _hosts_of(self, agents: Flags) -> list[int]:
        return sorted(set(self.fleet.host[agents].tolist()))
