"""Moving the lead to a coordinator that reaches clearly more agents.

Coordinators have no links to each other, so they share one *notice*, which the ledger's store keeps.

1. The leader posts how many agents it reaches, whenever that has clearly changed.
2. A follower that seems to reach clearly more pings its hosts. If it really does, it posts an *offer*.
3. The leader resigns. For a few seconds, only the follower that made the offer may take the lead.

Hosts that are down or stalled answer nobody, so they move nothing. A follower that can't use the ledger
can't make an offer. And a healthy cluster writes nothing and pings nobody.
"""

import math
from concurrent.futures import Future
from functools import partial

import msgspec

from hushgrid.protocol.coordinator.clearing import Clearing, Verdict
from hushgrid.protocol.coordinator.exchange import Steps
from hushgrid.protocol.coordinator.reach import ANSWER_S, Reach
from hushgrid.protocol.ledger import Ledger
from hushgrid.protocol.world import World

_CLEARLY_MORE = 1.05
_FAR_MORE = 2.0
_SETTLE_S = 300.0
"""For so long after handing over, a coordinator must reach far more to get the lead back."""
_OFFER_ARRIVES_S = ANSWER_S + 1.5
_OFFER_STANDS_S = 3.0
_DOUBTFUL_SHARE = 0.6
"""A verdict that lost the hosts of all but this share of the agents waits for offers."""
_LONGEST_WAIT_S = 5.0
_CHECK_EVERY_S = 0.1


class HostsAreBack(Exception):
    """The hosts that a verdict left out can be reached again, so the interval should be cleared anew."""


class Notice(msgspec.Struct, frozen=True):
    coordinator: int
    agents: int
    offer: bool
    posted_at: float
    """Only tells one notice from another. Readers time a notice by their own clocks."""


class Handover:
    def __init__(self, world: World, number: int, ledger: Ledger, reach: Reach) -> None:
        self._world = world
        self._number = number
        self._ledger = ledger
        self._reach = reach
        self._posted = b""
        self._notice: Notice | None = None
        self._noticed_at: float | None = None
        self._checking_since: float | None = None
        self._handed_over_at = -math.inf
        self._repeated_interval: int | None = None

    def campaign(self, leading: bool) -> Future[tuple[bool, bytes]]:
        """Take or keep the lead, unless it is meant for another. Gives the outcome, and what to `read`."""
        known = self._posted
        making_way = self._rival() is not None

        def work() -> tuple[bool, bytes]:
            posted = self._ledger.notice()
            may_take = posted == known and not making_way  # a new notice may be an offer
            return (leading or may_take) and self._ledger.lead(), posted

        return self._world.submit(work)

    def read(self, posted: bytes) -> None:
        """Take in the store's notice. The first one seen may be of any age, so it counts as old."""
        if self._noticed_at is None:
            self._noticed_at = -math.inf
        elif posted != self._posted:
            self._noticed_at = self._world.now()
        self._posted = posted
        try:
            self._notice = msgspec.json.decode(posted, type=Notice)
        except (msgspec.DecodeError, UnicodeDecodeError):
            self._notice = None  # the leader will post another

    def lead(self) -> str | None:
        """The leader's turn, after each `read`. If it has resigned, returns why."""
        self._checking_since = None
        agents = self._reach.agents()
        if (rival := self._rival()) and _exceeds(rival.agents, agents):
            self._world.submit(self._ledger.resign)
            self._handed_over_at = self._world.now()
            return f"coordinator {rival.coordinator} reaches {rival.agents} agents, and this one {agents}"
        notice = self._notice
        if notice is None or _exceeds(notice.agents, agents) or _exceeds(agents, notice.agents):
            self._post(agents, offer=False)
        return None

    def follow(self) -> None:
        """A follower's turn, after each `read`."""
        now = self._world.now()
        agents = self._reach.agents()
        margin = _FAR_MORE if now - self._handed_over_at < _SETTLE_S else _CLEARLY_MORE
        if self._notice is None or not _exceeds(agents, self._notice.agents, margin):
            self._checking_since = None
        elif self._checking_since is None:
            self._reach.check()
            self._checking_since = self._world.now()
        elif self._checking_since <= now - ANSWER_S:
            self._post(agents, offer=True)

    def clear(self, clearing: Clearing, deadline_at: float) -> Steps[Verdict]:
        """Run a clearing. If it lost many agents, give followers time to offer before its verdict counts."""
        verdict = yield from clearing.run()
        if last := clearing.current:
            served = self._reach.agents_on(last.roster - last.gone)
            if served < _DOUBTFUL_SHARE * self._reach.enrolled:
                yield from self._await_offers(last.announce.interval, served, deadline_at)
        return verdict

    def _await_offers(self, interval: int, served: int, deadline_at: float) -> Steps[None]:
        """An offer ends the spell as leader, and this wait with it."""
        self._reach.check()
        began_at = self._world.now()
        give_up_at = min(began_at + _LONGEST_WAIT_S, deadline_at - _LONGEST_WAIT_S)
        while self._world.now() < give_up_at and not self._nobody_offers_more_than(served):
            check_at = self._world.now() + _CHECK_EVERY_S
            while self._world.now() < check_at:
                yield
            if began_at <= self._world.now() - ANSWER_S and _exceeds(self._reach.agents(), served):
                if interval == self._repeated_interval:
                    return  # they answer pings, but don't keep up with a pass
                self._repeated_interval = interval
                raise HostsAreBack

    def _rival(self) -> Notice | None:
        """Another coordinator's offer, while it stands."""
        notice = self._notice
        if notice and notice.offer and notice.coordinator != self._number:
            return None if self._notice_is_older_than(_OFFER_STANDS_S) else notice
        return None

    def _nobody_offers_more_than(self, agents: int) -> bool:
        followers_know = self._notice is not None and not _exceeds(self._notice.agents, agents)
        return followers_know and self._notice_is_older_than(_OFFER_ARRIVES_S)

    def _notice_is_older_than(self, seconds: float) -> bool:
        return self._noticed_at is not None and self._world.now() - self._noticed_at > seconds

    def _post(self, agents: int, offer: bool) -> None:
        notice = Notice(self._number, agents, offer, self._world.wall())
        self._world.submit(partial(self._ledger.post, msgspec.json.encode(notice)))


def _exceeds(agents: int, others: int, margin: float = _CLEARLY_MORE) -> bool:
    return agents > margin * others
