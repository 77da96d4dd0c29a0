"""A record, held against what this host's journal says of its pass."""

from typing import Any, NamedTuple

import msgspec
import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index, among
from hushgrid.protocol.agent_lists import are_in
from hushgrid.protocol.contradiction import contradiction
from hushgrid.protocol.device.frozen import Frozen, past
from hushgrid.protocol.device.generator_lines import at_its_prices, on_their_lines
from hushgrid.protocol.messages import Announce, Contradiction
from hushgrid.protocol.record import Record


class NotedPass(NamedTuple):
    """A pass that the host has joined, and which of its agents were in that pass's directory."""

    announce: Announce | None
    """None if the note is *blank*: it stands for any pass of its interval."""
    retired: list[int]
    """Agents whose bids are frozen, but which are no longer in this pass's directory."""
    enrolled_below: int
    """Agents from this number on were not yet in it."""

    def stands_for(self, later: "NotedPass") -> bool:
        """Returns whether a later pass needs no note of its own, if this is the first of its interval.

        A host that has joined late may have lost its disk since an earlier pass, which then had other bids.
        """
        return self[1:] == later[1:] and (self.announce is None or self.announce.number == 1)

    def without_outsiders(self, bids: Bids) -> Bids:
        if not self.retired and past(bids.agent) <= self.enrolled_below:
            return bids
        return bids.select(~np.isin(bids.agent, self.retired) & (bids.agent < self.enrolled_below))


_OLD_PLACES = {
    "interval": 1,
    "number": 2,
    "pass_id": 3,
    "version": 4,
    "gate_closed_at": 5,
    "probes": 8,
    "token": 11,
}
"""Where release 0.2 saved an announcement's fields, in an array."""


def passes_to_bytes(passes: list[NotedPass]) -> bytes:
    """Announcements are saved by their fields' names, so that the wire's form may change."""
    return msgspec.msgpack.encode(
        [(each.announce and msgspec.structs.asdict(each.announce), *each[1:]) for each in passes]
    )


def passes_from_bytes(data: bytes) -> list[NotedPass]:
    passes = []
    for saved, *rest in msgspec.msgpack.decode(
        data, type=list[tuple[dict[str, Any] | list[Any] | None, list[int], int]]
    ):
        if saved is None:
            passes.append(msgspec.convert([None, *rest], NotedPass))
            continue
        if isinstance(saved, list):
            fields = {name: saved[at] for name, at in _OLD_PLACES.items() if at < len(saved)}
        else:
            fields = {name: saved[name] for name in Announce.__struct_fields__ if name in saved}
        passes.append(msgspec.convert([[Announce.__struct_config__.tag, *fields.values()], *rest], NotedPass))
    return passes


def announcements(passes: list[NotedPass]) -> list[Announce]:
    return [each.announce for each in passes if each.announce]


def as_recalled(saved: list[NotedPass]) -> list[NotedPass]:
    """Returns all that an earlier life may have joined, which is more than it saved."""
    is_open = saved and saved[0].stands_for(saved[0])
    return [*saved, saved[0]._replace(announce=None)] if is_open else saved


class Judged(NamedTuple):
    record: Record
    frozen: Frozen | None
    """The bids of its interval, if the host has them."""
    joined: NotedPass | None
    """The pass of a fresh record, if the journal holds it and the bids that went into it."""
    fault: Contradiction | None

    @property
    def is_lost(self) -> bool:
        """Whether it is fresh, and the host can't work out the setpoints of any home that took part."""
        return self.record.status == "fresh" and self.joined is None

    def able_to_follow(self, agents: Index) -> Index:
        """Returns those of the agents that had a sound bid in its pass, which may have named no device."""
        if not (self.joined and self.frozen) or self.fault:
            return agents[:0]
        return agents[(agents < self.frozen.enrolled_below) & ~among(agents, self.frozen.unsound)]

    def counts_any_of(self, agents: Index) -> bool:
        """Returns whether the record counts a bid that this host made for one of these agents."""
        lists, able = self.record.lists, self.able_to_follow(agents)
        return lists is not None and bool(are_in(lists.participants, able).any())

    def followers(self, setpoints: Setpoints, agents: Index) -> Index:
        """Returns who followed the record, by its setpoints. An agent with no device has none to show that.

        One that sat its peak event out has followed nothing.
        """
        followed: Index = setpoints.agent[setpoints.were_followed]
        if len(followed) or not len(setpoints.agent):  # or else the record came too late
            able = self.able_to_follow(agents)
            followed = np.union1d(followed, able[~among(able, setpoints.agent)])
        return np.setdiff1d(followed, sitting_out(self.record, setpoints))


def sitting_out(record: Record, setpoints: Setpoints) -> Index:
    """Returns the agents that must not confirm acting on the record, as their bids had the mark for that.

    A failing generator's always counts. A home's counts only in an event, so a pause is otherwise secret.
    """
    marked = setpoints.opted_out
    return marked if record.event else marked[among(marked, np.array([*record.generators], marked.dtype))]


def judge(record: Record, frozen: Frozen | None, passes: list[NotedPass], fleet: Fleet) -> Judged:
    if record.status != "fresh" or frozen is None:
        return Judged(record, frozen, None, None)
    named = (each for each in passes if each.announce and each.announce.pass_id == record.pass_id)
    blank = (_as_listed(each, record, frozen) for each in passes if each.announce is None)
    joined = next(named, None) or next(blank, None)
    fault = contradiction(record, joined.announce, fleet.limits) if joined else None
    if not fault and not _lines_are_true(record, frozen, joined, fleet):
        fault = "wrong_generator"
    return Judged(record, frozen, joined, fault)


def _as_listed(blank: NotedPass, record: Record, frozen: Frozen) -> NotedPass:
    """Only the record can say which agents its pass's directory had. Any may have been retired since."""
    agents = np.unique(frozen.whole.agent)
    unlisted = agents[~are_in(record.lists.enrolled, agents)] if record.lists else agents[:0]
    return blank._replace(retired=[*blank.retired, *unlisted.tolist()])


def _lines_are_true(record: Record, frozen: Frozen, joined: NotedPass | None, fleet: Fleet) -> bool:
    """Whether each of this host's generators that took part has the line that its own bid gives."""
    bids = joined.without_outsiders(frozen.sound) if joined else frozen.sound
    generators = fleet.generator_numbers
    own = generators[among(generators, bids.agent) & ~among(generators, record.left_out)]
    if not joined:  # the pass's directory may have lacked one, or retired it
        own = own[np.isin(own, list(record.generators))]
    if not len(own):
        return True
    if record.bracket is None:
        return False
    return len(on_their_lines(at_its_prices(bids, record, own, fleet.limits), record, own)) == len(own)
