"""Who leads: whoever holds the ledger's lease, until another coordinator could clear for clearly more agents.

A coordinator's *reach* is the agents that it could clear for. Without an auditor that is none. A link that is
up proves little: TCP takes seconds to notice a silent cut, and never notices a stalled peer. So a peer that
is in doubt is pinged, and stops counting until it answers. Nor do its own hosts while it has no broker,
or a concentrator whose link keeps breaking, as when only large packets are lost.

It is none, too, while the ledger says who leads but fails the leader's other requests, as when large packets
are dropped on the way. It stays so for a while after that has cost an interval or the lead.

Coordinators have no links to each other, so they share one *notice*, which the ledger's store keeps.

1. The leader posts its reach, whenever that has clearly changed.
2. A follower whose own seems clearly greater pings all its peers. If it still is, it posts an *offer*.
3. The leader resigns. For a few seconds, only the follower that made the offer may take the lead.

On direct links one more agent is clearly more, once that has lasted for longer than a host needs to dial.
The follower must then reach every generator that the leader does. Behind brokers a host that is cut off
moves by itself.

Hosts and auditors that are down or stalled answer nobody, so they move nothing. A follower that can't use the
ledger can't make an offer. And a healthy cluster writes nothing and pings no host.

A follower does keep pinging the concentrators. Those at a lost leader's site fall silent with it, and their
time then runs beside the lease, and not after it.
"""

import math
from collections import defaultdict
from collections.abc import Callable

import msgspec

from hushgrid.fleet.names import Peer, Role
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.coordinator.assignment import share_for_one
from hushgrid.protocol.coordinator.jobs import Campaign, Post, Resign
from hushgrid.protocol.ledger import Topic, Unavailable
from hushgrid.protocol.record import Record
from hushgrid.protocol.route import DIRECT, Route
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, result_of, sleep, until
from hushgrid.protocol.world import Membership

CLEARLY_MORE = 1.05
_FAR_MORE = 2.0


class Notice(msgspec.Struct, frozen=True):
    coordinator: int
    agents: int
    offer: bool
    posted_at: float
    """Only tells one notice from another. Readers time a notice by their own clocks."""
    has_lasted: bool = False
    """Its sender has long reached more than the leader, on direct links."""
    lacks: frozenset[int] = frozenset()
    """The generators' hosts that its sender does not reach, on direct links."""


class Election:
    def __init__(
        self, context: Context, number: int, membership: Membership, route: Callable[[], Route]
    ) -> None:
        """`route` gives that to the hosts which this coordinator would run itself."""
        self._route = route
        self._context = context
        self._number = number
        self._membership = membership
        self.connected: defaultdict[Role, set[int]] = defaultdict(set)
        self.pinged_at: dict[Peer, float] = {}
        """Those that have not answered since."""
        self._lost_at: dict[int, tuple[float, float]] = {}
        """By concentrator: the last two times that its link ended."""
        self.read_at = -math.inf
        """When the ledger last said who leads."""
        self._has_lease = False
        """As the ledger last said. A leader that starts over keeps it, whatever has been posted since."""
        self._posted = b""
        self._better_since: float | None = None
        self._ahead_since = math.inf
        """Since when this follower has reached any more agents than the leader, on direct links."""
        self._noticed_at = self._handed_over_at = -math.inf
        self._failing_since = math.inf
        """The first of the leader's requests that has failed since its last record."""
        self._is_stuck = False
        """On a request that it can't go on without."""
        self._no_reach_until = -math.inf

    def campaign(self) -> Work[str | None]:
        """Take or keep the lead. Returns why this coordinator must not lead, if so. Raises `Unavailable`."""
        self._context.send(self.pinged_at, m.Ping())  # a ping or its answer may have been lost
        free_if = None if self._rival() else self._posted
        campaign = Campaign(self._has_lease, free_if)
        try:
            self._has_lease, posted = yield from result_of(self._context.do(campaign))
        except Unavailable:
            self._failing_since, self._is_stuck = math.inf, False  # its lease will see to it
            raise
        if posted != self._posted and self.read_at > -math.inf:  # the first may be of any age
            self._noticed_at = self._context.now()
        self._posted = posted
        self.read_at = self._context.now()
        if self._has_lease:
            self._better_since, self._ahead_since = None, math.inf
            return self._keep_or_resign()
        self._failing_since, self._is_stuck = math.inf, False
        self._offer_if_better()
        self.ping("concentrator")
        return "another coordinator leads"

    def resign(self) -> None:
        self._has_lease = False
        self._context.do(Resign())

    def note_lost_link(self, concentrator: int) -> None:
        _, last_at = self._lost_at.get(concentrator, (0.0, -math.inf))
        self._lost_at[concentrator] = last_at, self._context.now()

    def note_failure(self, is_needed: bool) -> None:
        """Of a request to the ledger."""
        now = self._context.now()
        self._failing_since = since = min(self._failing_since, now)
        self._is_stuck = is_needed and self.read_at > since and now >= since + timeouts.STUCK_AFTER_S

    def note_success(self) -> None:
        self._is_stuck = False

    def insist_on(self, topic: Topic, data: bytes, for_s: float = math.inf) -> Work[None]:
        """Posts that until the store takes it. Meanwhile the lead may move to one that can write."""
        give_up_at = self._context.now() + for_s
        while self._context.now() < give_up_at:
            saving = self._context.save(Post(topic, data))
            yield from until(lambda: saving.done)  # noqa: B023
            if not saving.error and saving.result():
                break
            self.note_failure(is_needed=True)
            yield from sleep(self._context, timeouts.LEDGER_RETRY_S)
        self.note_success()

    def note_record(self, record: Record) -> None:
        """A stale record is small, so it may get through where the others failed."""
        if record.status == "fresh":
            self._no_reach_until = -math.inf
        elif record.reason == "deadline" and self._failing_since < math.inf:
            self._no_reach_until = self._context.now() + timeouts.NO_REACH_FOR_S
        self._failing_since = math.inf

    def reach(self) -> int:
        """Any concentrator could run any cell that is not this coordinator's own, up to its most."""
        fleet = self._membership.fleet
        hosts = set() if self._route().is_cut else self._answering("host")
        central = sum(map(fleet.cell(0).size_of, hosts))
        agents = central if self._membership.concentrators else int(fleet.host_sizes[list(hosts)].sum())
        since = self._context.now() - timeouts.NO_REACH_FOR_S
        breaking = {number for number, (earlier_at, _) in self._lost_at.items() if earlier_at > since}
        share = share_for_one(self._membership) * len(self._answering("concentrator") - breaking)
        agents += int(min(1.0, share) * (fleet.agent_count - fleet.cell(0).agent_count))
        return self.weighted(agents, central) if self._answering("auditor") else 0

    def _reach_with_the_ledger(self) -> int:
        return 0 if self._is_stuck or self._context.now() < self._no_reach_until else self.reach()

    def weighted(self, agents: int, in_cell_0: int) -> int:
        """Cell 0 of several is small, but has the generators. Without it the rest count half."""
        fleet = self._membership.fleet
        if len(fleet.cells) == 1 or not fleet.cell(0).agent_count:
            return agents
        return int(agents * (1 + in_cell_0 / fleet.cell(0).agent_count) / 2)

    def ping(self, *roles: Role) -> None:
        """All of those. `reach` is exact once `PING_ANSWER_S` has passed."""
        peers = [Peer(role, number) for role in roles for number in sorted(self.connected[role])]
        new = [peer for peer in peers if peer not in self.pinged_at]
        self.pinged_at |= dict.fromkeys(new, self._context.now())
        self._context.send(new, m.Ping())

    def _answering(self, role: Role) -> set[int]:
        overdue_at = self._context.now() - timeouts.PING_ANSWER_S
        silent = [peer for peer, at in self.pinged_at.items() if at <= overdue_at]
        return self.connected[role] - {peer.number for peer in silent if peer.role == role}

    def _keep_or_resign(self) -> str | None:
        agents, notice = self._reach_with_the_ledger(), self._notice()
        lacks, rival = self._lacks(), self._rival()
        if rival and rival.agents > _margin(rival.has_lasted and rival.lacks <= lacks) * agents:
            self.resign()
            if self._is_stuck:
                self._no_reach_until = self._context.now() + timeouts.NO_REACH_FOR_S
            if agents:  # or it could not take the lead back from one that reaches few hosts
                self._handed_over_at = self._context.now()
            return f"coordinator {rival.coordinator} reaches {rival.agents} agents, and this one {agents}"
        is_old = self._context.now() > self._noticed_at + timeouts.OFFER_STANDS_S
        margin = _margin(is_old and self._route() == DIRECT)
        # An offer that it has no cause to take is struck out, or it would stand at the next moment of doubt.
        if (
            rival
            or notice is None
            or max(agents, notice.agents) > margin * min(agents, notice.agents)
            or (is_old and notice.lacks != lacks)
        ):
            self._post(offer=False)
        return None

    def _offer_if_better(self) -> None:
        """It must stay so for as long as a ping takes, since peers come back to each at another moment."""
        has_just_led = self._context.now() - self._handed_over_at < timeouts.HANDED_OVER_FOR_S
        notice = self._notice()
        leaders_reach = notice.agents if notice else 0  # a revoked leader's notice can't be read
        agents = self._reach_with_the_ledger()
        loses_no_generator = self._lacks() <= (notice.lacks if notice else frozenset())
        is_ahead = agents > leaders_reach and self._route() == DIRECT and loses_no_generator
        self._ahead_since = min(self._ahead_since, self._context.now()) if is_ahead else math.inf
        margin = _FAR_MORE if has_just_led else _margin(self._has_long_been_ahead())
        if not self._posted or agents <= margin * leaders_reach:
            self._better_since = None
        elif self._better_since is None:
            self._better_since = self._context.now()
            self.ping("host", "auditor", "concentrator")
        elif self._context.now() >= self._better_since + timeouts.PING_ANSWER_S:
            self._post(offer=True)

    def _lacks(self) -> frozenset[int]:
        """Returns what `Notice.lacks` is. A few homes are no gain if a generator is lost for them."""
        if self._route() != DIRECT:
            return frozenset()
        cell = self._membership.fleet.cell(0)
        hosts = cell.host[cell.generator & cell.active].tolist()
        return frozenset(cell.host_numbers[host] for host in hosts) - self._answering("host")

    def _has_long_been_ahead(self) -> bool:
        return self._context.now() > self._ahead_since + timeouts.REDIAL_S + timeouts.OFFER_STANDS_S

    def _notice(self) -> Notice | None:
        try:
            return msgspec.json.decode(self._posted, type=Notice)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return None  # the leader will post another

    def _rival(self) -> Notice | None:
        """Another coordinator's offer, while it stands."""
        notice = self._notice()
        stands = self._context.now() - self._noticed_at <= timeouts.OFFER_STANDS_S
        return notice if stands and notice and notice.offer and notice.coordinator != self._number else None

    def _post(self, offer: bool) -> None:
        agents, has_lasted = self._reach_with_the_ledger(), self._has_long_been_ahead()
        notice = Notice(self._number, agents, offer, self._context.wall(), has_lasted, self._lacks())
        self._context.do(Post("notice", msgspec.json.encode(notice)))


def _margin(any_gap_counts: bool) -> float:
    return 1.0 if any_gap_counts else CLEARLY_MORE
