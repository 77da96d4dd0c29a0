"""When a member may start etcd, and when it should stop it. No I/O.

A member that is not running etcd *waits*. It leaves that state in one of four ways:

1. **Join.** Another member serves. Through it, this member has its former self removed and a new one added,
   and starts with an empty log. Raft commits both changes among the other two, and does the rest.
2. **Found.** *Every* member waits, and this one has the most complete log. It makes that log a cluster of
   one, on a port that no client knows, and invites one other member. Three empty disks are a first start.
   Two empty disks decide nothing while the third is out of reach.
3. **Accept** such an invitation, and join the founder. Clients are served only through joined members, so
   everything that they see is on two disks.
4. **Resume.** An operator has told this member, in this wait, to do without another. It and the remaining one
   start etcd on their own disks, as the members that they were.

An invitation names one *wait*, and a member begins a new wait whenever it may have changed. So the founder
and the member that accepts have both been out of any cluster since a moment when all three waited. The third
alone can commit nothing. So no record is missed, and two founders can't both come to serve.

Any two disks hold every confirmed write between them, unless one is empty or old. But a copy from the moment
at which the other member stopped can't be told from a true disk. So two members never resume by themselves.

Nothing is copied unverified. A founder invites only once its own replica is verified, and holds every record
that any member is known to have held. If it fails that, it is *damaged*, and the next in rank founds. That
loses nothing while the two other disks are intact, as every confirmed record is on one of them.

A member whose etcd crashes or does not start is not damaged: the fault may lie in its machine. It gives way
only to a member whose log is as complete.

Stopping etcd is always safe. A member stops when that is the only way to a founding or a resumption.
"""

from collections.abc import Sequence
from typing import Literal

import msgspec

from hushgrid_etcd.replica import Heads


class Status(msgspec.Struct, frozen=True, kw_only=True):
    number: int
    peer_urls: list[str]
    state: Literal["starting", "waiting", "running", "verifying", "serving"]
    """Running: etcd is up or on its way. Verifying: it has a quorum, and reads its new copy through.

    Serving: clients can reach it, it has a quorum, and its copy is verified."""
    wait: str = ""
    last: tuple[int, int] = (0, 0)
    """While it waits: the term and index at which its most complete log ends."""
    term: int = 0
    members_since: tuple[int, int] | None = None
    """While it waits: the term and index of that log's last change of members. None if it may not resume."""
    heads: Heads = {}
    """The newest records that it has verified on its disk."""
    damage: str | None = None
    """Why its disk may not be copied."""
    failures: int = 0
    """Starts of etcd since it last served."""
    copy_written_at: int = 0
    """When etcd last wrote to a copy that is not verified yet. While this changes, the copy is growing."""
    invites: str | None = None
    """A founder's: the wait that may join it."""
    resumes_with: str | None = None
    """The other member's wait, which is to resume too."""
    client_url: str = ""
    revoked: frozenset[str] = frozenset()
    """The serial numbers of the clients that it knows to be revoked."""
    shut_out: frozenset[str] = frozenset()
    """Those that it knew of when it started its etcd. The rest may still have connections open."""


Others = Sequence[Status | None]
"""What the other members say of themselves. None for one that is out of reach."""


def sponsor(me: Status, others: Others) -> Status | None:
    """The member through which this one may join."""
    heard = [other for other in others if other is not None]
    serving = [other for other in heard if other.state == "serving"]
    inviting = [other for other in heard if other.invites == me.wait]
    return next(iter(serving + inviting), None)


def invitee(me: Status, others: Others, again: Others) -> Status | None:
    """The member to invite, if this one is to found. Two equal looks prove that all waited at one moment."""
    waiting = [other for other in others if other is not None and other.state == "waiting"]
    if len(waiting) < len(others) or others != again:
        return None
    if founder([me, *waiting]) is not me:
        return None
    return min(waiting, key=lambda one: (one.failures, one.number))


def founder(members: Sequence[Status]) -> Status | None:
    """The most complete of the intact members. None if a confirmed record may be only on damaged disks."""
    intact = [one for one in members if one.damage is None]
    best = max(intact, key=lambda one: (one.last, -one.failures, -one.number), default=None)
    if len(intact) == len(members):
        return best
    written = [one for one in intact if one.last > (0, 0)]
    reach = max(one.last for one in members)
    return best if len(written) == len(members) - 1 or any(one.last == reach for one in written) else None


def partner(me: Status, others: Others, without: int | None) -> Status | None:
    """The member with which this one may resume. An operator's override names the one to do `without`."""
    heard = [other for other in others if other is not None]
    leading = [other for other in heard if other.resumes_with == me.wait]
    kept = [other for other in heard if without is not None and other.number != without]
    return next(iter(leading + [other for other in kept if not why_not_resume(me, other)]), None)


def why_not_resume(*pair: Status) -> str | None:
    """Two logs must be of one cluster. An abandoned founder's is one of its own, and could serve alone."""
    for one in pair:
        if one.state != "waiting":
            return f"member {one.number} is {one.state}, and not waiting"
        if one.damage is not None or one.members_since is None or one.last == (0, 0):
            return f"member {one.number} has no disk that it can go on from, or runs an earlier release"
    one, other = pair
    is_one_cluster = one.last[0] == other.last[0] or (0, 0) != one.members_since == other.members_since
    return None if is_one_cluster else "one of the two was away while the cluster's members changed"


def stuck(me: Status, others: Others) -> bool:
    """All wait, and none may found."""
    waiting = [other for other in others if other is not None and other.state == "waiting"]
    return len(waiting) == len(others) and founder([me, *waiting]) is None


def has_its_turn(me: Status, others: Others) -> bool:
    """To restart etcd for a revocation. Members go in order, each once the one before is back."""
    heard = [other for other in others if other is not None]
    return all(other.state in ("verifying", "serving") for other in heard) and all(
        other.shut_out >= me.revoked for other in heard if other.number < me.number
    )


def adrift(me: Status, others: Others) -> bool:
    """All are within reach and none has a quorum. If that lasts, only a founding will end it."""
    return all(one is not None and one.state not in ("verifying", "serving") for one in (me, *others))


def deserted(me: Status, others: Others, is_overdue: bool = False) -> bool:
    """All the others wait, and none of them can join this one. One that is overdue does not count."""
    heard = [other for other in others if other is not None]
    counted = heard if is_overdue and heard else others
    awaited = me.invites, me.resumes_with
    return adrift(me, counted) and all(
        other is not None and other.state == "waiting" and other.wait not in awaited for other in counted
    )
