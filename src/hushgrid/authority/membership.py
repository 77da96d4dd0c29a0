"""What the board does for members: it invites their homes, replaces their boxes, and moves them out."""

from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from hushgrid.authority.accounts import Accounts, Member
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.invitations import Inviter, withdraw
from hushgrid.fleet.directory import NO_INTERVAL
from hushgrid.fleet.invitations import Invitation
from hushgrid.fleet.names import Peer
from hushgrid.system.errors import BadInput

_NO_NEW_RATING_KW = 1.0
"""Every invitation states a rating, but that of one for a new box is not used."""


def is_yet_to_join(member: Member) -> bool:
    """A member who has moved out is not, even if a spreadsheet still lists them."""
    return member.home is None and (member.is_new or member.is_invited)


def check_have_no_home(members: Sequence[Member]) -> None:
    for member in members:
        if member.home:
            raise BadInput(f"{_named(member)} has a home. Give --replace-box, or first --move-out")


def check_have_own_box(deployment: Deployment, members: Sequence[Member]) -> None:
    for member in members:
        if member.home is None:
            raise BadInput(f"{_named(member)} has no box to replace. For a new home, give --move-in")
        if len(deployment.register.hosts.agents_of(member.home.host)) > 1:
            raise BadInput(f"{_named(member)} shares host-{member.home.host}: `renew` that with --new-key")


def invite(
    deployment: Deployment, members: Sequence[Member], expires_at: float, ratings_kw: Sequence[float | None]
) -> Iterator[Invitation]:
    """Returns an invitation for each. If it has a home, the box that uses it takes the place of the old one,
    and the home keeps its rating. Otherwise a rating also holds for the invitations that were sent before.

    They are signed as they are read, which should be after the register is saved.
    """
    if not members:
        return iter(())
    inviter = Inviter(deployment, expires_at)
    ratings_kw = [kw or each.invited_rating_kw for each, kw in zip(members, ratings_kw, strict=True)]
    homes = [
        (_NO_NEW_RATING_KW, each.home.host) if each.home else (deployment.settings.rating_of_a_home(kw), None)
        for each, kw in zip(members, ratings_kw, strict=True)
    ]
    Accounts(deployment.register).note_invitations(members, expires_at, ratings_kw)
    return (inviter.make(each.open_number, *home) for each, home in zip(members, homes, strict=True))


def rate(deployment: Deployment, members: Sequence[Member], ratings_kw: Sequence[float | None]) -> int:
    """Gives the homes that have joined those ratings. Returns how many had another."""
    pairs = zip(members, ratings_kw, strict=True)
    if not (given := {each.home.agent: kw for each, kw in pairs if each.home and kw}):
        return 0
    register, agents, new_kw = deployment.register, np.array([*given], np.int32), np.array([*given.values()])
    differs = register.directory.fleet.rating_of(agents) != new_kw
    for each_kw in np.unique(new_kw[differs]).tolist():
        register.hosts.rate(agents[differs & (new_kw == each_kw)], each_kw)
    return int(differs.sum())


def move_out(deployment: Deployment, members: Sequence[Member]) -> int:
    """Retires their homes, cuts off their boxes and ends their invitations. Returns how many had any.

    The accounts stay, since they may be owed for this month. A register that was restored can't be sure that
    it knows of every invitation, so it ends the open number in any case.
    """
    register, homes = deployment.register, [each.home for each in members if each.home]
    may_have_forgotten = register.store.fact("was_recovered")
    invited = (each for each in members if each.is_invited or (may_have_forgotten and not each.home))
    withdraw(register, {each.open_number for each in invited})
    deployment.retire(np.array([home.agent for home in homes], np.int32))
    emptied = {home.host for home in homes if not len(register.hosts.agents_of(home.host))}
    register.revoke(
        [one for host in emptied for one in register.certificates(Peer("host", host))], NO_INTERVAL
    )
    return sum(each.is_invited or each.home is not None for each in members)


def take_back(deployment: Deployment, members: Sequence[Member], agent: int) -> None:
    """Afterwards that home was never theirs, so it earns them nothing, even in earlier months."""
    for member in members:
        if agent not in member.account.agents:
            raise BadInput(f"no sheet has given agent {agent} to {_named(member)}")
        if member.is_invited and member.home and member.home.agent == agent:  # it is for that home's box
            withdraw(deployment.register, {member.open_number})
        others = tuple(each for each in member.account.agents if each != agent)
        Accounts(deployment.register).put([replace(member.account, agents=others)])


def what_accounts_lack(deployment: Deployment) -> str | None:
    """Says which changes `recover` could not get back, until the board has entered them again."""
    if (lost_from := deployment.register.store.fact("accounts_lack_from")) is None:
        return None
    return (
        f"the accounts lack changes that were made from {deployment.calendar.spelled(lost_from)} on, if "
        "any were. Restore a newer backup, or give those spreadsheets to `invite --from` again, in order: "
        "each as you did then, with --as-of if that was in an earlier month, and the last with --restored. "
        "If there were none, give the present one with that"
    )


def _named(member: Member) -> str:
    return f"account {member.account.account!r}"
