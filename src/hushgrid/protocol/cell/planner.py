"""Which of a cell's hosts are ready, and the plan that they allow.

If a home would have no cover, all prepare again, with backup neighbours for the hosts that are absent or cut
off from their neighbours, and new seeds for those that have restarted.
"""

import math
from collections.abc import Callable, Set

import numpy as np

from hushgrid.consensus.cover import cover_in
from hushgrid.consensus.plan import cut_off, make_plan, with_cover
from hushgrid.fleet.graph import Edges
from hushgrid.market.units import Flags
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.cell_pass import Setting
from hushgrid.protocol.cell.patience import Missed, Pace
from hushgrid.protocol.cell.preparation import Preparation
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.cell.trips import Trips
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work, sleep

_PREPARATIONS = 3
"""For one plan. A host may show itself to be cut off only once the absent have been stepped over."""
_FEW_UNTRIED = 0.125


class Planner:
    def __init__(
        self, context: Context, roster: Roster, pace: Pace, trips: Trips, is_up_to_date: Callable[[int], bool]
    ) -> None:
        """`is_up_to_date` says whether a host is connected, and has the records and the directory."""
        self.preparation = Preparation(context, roster.fleet, pace, trips)
        self.expected: set[int] = set()
        """The hosts that have been invited, and have not been waited for in vain since."""
        self.without_cover: set[int] = set()
        """Those that the last plan lacks through no fault of their own."""
        self.faltered: set[int] = set()
        """Those that have been lost or cut off since the gate. The fleet does not wait for their cover."""
        self.is_unreliable = np.zeros(roster.fleet.hosts, np.bool_)
        """By host: whether its loss has left a home without cover. It gets no edge in a later plan."""
        self._context = context
        self._roster = roster
        self._fleet = roster.fleet
        self._pace = pace
        self._trips = trips
        self._is_up_to_date = is_up_to_date
        self._ticked_at = -math.inf
        self._up_to_date: dict[int, bool] = {}
        """By host, since the last tick."""

    def tick(self, at_once: bool = False) -> None:
        if at_once or self._context.now() >= self._ticked_at + timeouts.TICK_S:
            self._ticked_at, self._up_to_date = self._context.now(), {}
            newcomers = {*filter(self._is_up_to_date, self._fleet.carrying - self.preparation.invited)}
            self.expected |= newcomers
            self.preparation.invite(newcomers)
            self.preparation.tick()

    def ready(self) -> set[int]:
        hosts, known = self.preparation.ready.keys() & self._roster.hosts(), self._up_to_date
        known |= {host: self._is_up_to_date(host) for host in hosts - known.keys()}
        return {*filter(known.get, hosts)}

    def take_over(self, faltered: set[int], silent: set[int]) -> None:
        """Keeps what the interval had shown before it began again, so as not to wait twice for anyone."""
        self.faltered = faltered
        if silent:
            self.tick(at_once=True)
        for host in silent:
            self.preparation.doubt(host)

    def prepare(self, hosts: Set[int] | None = None) -> Work[None]:
        """Returns once each of these hosts that is here now is ready or absent. By default that is all."""
        self.tick(at_once=True)
        awaited = self._fleet.carrying if hosts is None else hosts
        while awaited := awaited & self.preparation.awaited:
            yield

    def try_the_unreliable_again(self) -> bool:
        """Does so if no other host can cover a home. Returns whether there were any to try."""
        back = self.ready() & _among(self.is_unreliable) if self.without_cover - self.faltered else set()
        self.is_unreliable[[*back]] = False
        return bool(back)

    def plan(self, request: m.Sum, were_left_out: dict[int, Missed]) -> Work[Setting]:
        fleet, roster = self._fleet, self._roster
        is_cut_off = self.is_unreliable.copy()
        for preparations_left in reversed(range(_PREPARATIONS)):
            present, edges, seed_hashes, is_bare = yield from self._await_the_seeds()
            is_cut_off |= cut_off(self.preparation.edges, edges, present)
            self.without_cover = _among(is_bare & ~is_cut_off)
            stepped_over = sorted(fleet.carrying - _among(present & ~is_cut_off))
            may_differ = stepped_over != self.preparation.stepped_over or self.preparation.has_seen_a_restart
            if request.prompt_only or not (preparations_left and self.without_cover and may_differ):
                break
            yield from self._prepare_again(stepped_over)
        self.faltered |= _among(is_bare & is_cut_off)
        for host in _among(is_bare & ~self.is_unreliable):
            roster.note(host, "isolated")
        for host in self.preparation.invited - self.preparation.ready.keys() - roster.complaints.keys():
            roster.note(host, "silent")
        ready, extra_trips_s = dict(self.preparation.ready), self.preparation.extra_trips_s()
        is_prompt = np.zeros(fleet.hosts, np.bool_)
        if ready and request.announce.consensus == "tree":
            is_near = _is_usual([extra_trips_s[host] for host in ready])
            is_prompt[[*ready]] = is_near & _is_usual([each.saving_s or 0.0 for each in ready.values()])
        if request.prompt_only:
            present &= (is_prompt & ~_with_an_untried_disk(ready, fleet.hosts)) | (fleet.host_sizes > 1)
            present[[*were_left_out]] = False
        plan = make_plan(edges, present & ~is_bare, roster.homes(), is_prompt, cover_in(fleet))
        return Setting(
            announce=request.announce,
            ready=ready,
            hosts=self.ready() & roster.hosts_with_generators() | plan.roles.keys(),
            plan=plan,
            seed_hashes=seed_hashes,
            extra_trips_s=extra_trips_s,
            allowed_trips_s=self.preparation.extra_trips_s(most_usual_s=timeouts.PROMPT_S / 2),
            pace=self._pace,
            homes=roster.homes(),
            homes_needed=request.homes_needed,
            were_left_out=were_left_out,
            is_a_look=request.prompt_only,
        )

    def _await_the_seeds(self) -> Work[tuple[Flags, Edges, dict[int, bytes], Flags]]:
        """Returns the hosts that could have a row, their agreed edges and hashes, and those with no cover.

        While any has none, seeds that were lost get a moment to be sent again.
        """
        due_at = self.preparation.changed_at + self._pace.silence_s
        while True:
            present = np.zeros(self._fleet.hosts, np.bool_)
            present[[*(self.ready() - self._roster.barred)]] = True
            edges, seed_hashes = self.preparation.agreed()
            drawn = self.preparation.edges
            lacks_a_seed = _between(present, edges) < _between(present, drawn)
            edges = edges.take(~(self.is_unreliable[edges.src] | self.is_unreliable[edges.dst]))
            is_bare = present & ~with_cover(edges, present, self._roster.homes(), cover_in(self._fleet))
            if not (is_bare.any() and lacks_a_seed) or self._context.now() >= due_at:
                return present, edges, seed_hashes, is_bare
            yield from sleep(self._context, timeouts.TICK_S)

    def _prepare_again(self, stepped_over: list[int]) -> Work[None]:
        were_ready = self.ready()
        self.preparation = Preparation(self._context, self._fleet, self._pace, self._trips, stepped_over)
        self.tick(at_once=True)
        for host in self.preparation.invited - were_ready:
            self.preparation.doubt(host)
        yield from self.prepare()


def _is_usual(times_s: list[float]) -> Flags:
    """Returns the times that don't stand out. The limit grows when the whole cell is slow."""
    return np.array(times_s) < timeouts.PROMPT_S + 3 * float(np.quantile(times_s, 0.75, method="lower"))


def _with_an_untried_disk(ready: dict[int, m.Ready], hosts: int) -> Flags:
    """Returns the hosts that have restarted, and can't say how slow their disks are, if they are few."""
    untried = [host for host, each in ready.items() if each.saving_s is None]
    return np.isin(np.arange(hosts), untried if len(untried) < _FEW_UNTRIED * len(ready) else [])


def _between(hosts: Flags, edges: Edges) -> int:
    """Returns how many of the edges have both ends among these hosts."""
    return int((hosts[edges.src] & hosts[edges.dst]).sum())


def _among(hosts: Flags) -> set[int]:
    return {*np.flatnonzero(hosts).tolist()}
