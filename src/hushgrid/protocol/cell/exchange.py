"""Sending hosts one request each, and waiting until each has replied or is gone, by the rule in `wait`.

Those that are late get their request again each round, as a `Hurry`. That also makes good a lost request or
reply, so there is no other acknowledgement.

The announcement is the most work for hosts, so its patience is the most that a later step can have. A later
step is seldom as slow, and in a cell nearly every one meets a home that has just died. So it goes by its own
t, unless a crowd of agents is missing. A crowd of hosts that is missing while replies keep coming is in a
queue, at a broker say. None of it is gone until they have stopped for a patience, nor late if it is over a
third of those asked.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.slow_hosts import SlowHosts
from hushgrid.protocol.messages import Complaint
from hushgrid.protocol.step import Context
from hushgrid.protocol.wait import Wait
from hushgrid.system.errors import Rejected

FromHost = m.Reply | m.Refusal

_SOON_PUT_RIGHT = ("not_caught_up", "other_directory", "still_saving")


class Exchange:
    """Lasts for one pass."""

    def __init__(
        self,
        context: Context,
        fleet: Fleet,
        request: m.Sum,
        roster: set[int],
        known: SlowHosts,
    ) -> None:
        self.announce = announce = request.announce
        self.roster = roster
        is_cell_0 = fleet.part and not fleet.cell_number  # the leader gives up on any other that is slow
        self._least_s = announce.silence_s * (timeouts.CELL_0_SILENCE if is_cell_0 else 1)
        self.patience_s = self._least_s
        """The announcement's."""
        self.gone: dict[int, Complaint] = {}
        self.refusals: dict[int, m.Refusal] = {}
        self.waits_s: list[tuple[str, float, float]] = []
        """For each wait on the hosts: for what, and from when to when in the pass."""
        self._context = context
        self._fleet = fleet
        self._known = known
        self._worth_more_time = known.slow | (known.reported if request.may_find_imbalance else set())
        """By their numbers in the whole fleet."""
        self._is_lossy = known.are_lossy(announce.interval, len(roster))
        self._overdue_s: defaultdict[tuple[int, bool], float] = defaultdict(float)
        """By host: how much more time it has had in this pass's inspection, or in its other steps."""
        self._deadline_in_s = request.deadline_in_s
        self._awake_s = 0.0
        self._looked_at = self._began_at = context.now()
        self._step: _Step | None = None

    @property
    def reset(self) -> set[int]:
        return {host for host, complaint in self.gone.items() if complaint == "disconnected"}

    @property
    def given_up(self) -> set[int]:
        """Those that are gone although their link is up."""
        return self.gone.keys() - self.reset

    @property
    def staying(self) -> set[int]:
        return self.roster - self.gone.keys()

    @property
    def open_patience_s(self) -> float:
        """For the open rounds. A tree's are less than half of the announcement's work."""
        share = 1 / 2 if self.announce.consensus == "tree" else 1
        return max(self._least_s, share * self.patience_s)

    def begin(self, requests: Mapping[int, m.Request], enter: Callable[[int, Any], None]) -> None:
        """`enter` gets each reply."""
        requests = {host: request for host, request in requests.items() if host not in self.gone}
        if not requests:
            return
        request, now = next(iter(requests.values())), self._now()
        is_first = isinstance(request, m.Announce)
        rounds = request.rounds if isinstance(request, m.RollCall) else 0
        rounds_s = rounds * self.open_patience_s / timeouts.ROUNDS_IN_A_PATIENCE
        longest_s, most_s = self.patience_s + rounds_s, self.patience_s
        if is_first:
            most_s = math.inf
            longest_s = timeouts.LONGEST_SILENCE * self.patience_s + timeouts.LONGEST_S_A_HOST * len(requests)
            longest_s = min(
                longest_s, max(self.patience_s, timeouts.LONGEST_SILENCE_SHARE * self._deadline_in_s)
            )
        work_s = timeouts.work_s(len(self.announce.probes), rounds)
        wait = Wait(now, requests, self._fleet.host_sizes, work_s, self._least_s, longest_s, most_s)
        # A tree's leaves reply at once, so their t says nothing of how long the way to the reader takes.
        earliest_at = now + rounds_s * (self.announce.consensus == "tree")
        self._step = _Step(requests, enter, wait, earliest_at, self._context.now() - self._began_at)
        self._send(requests, hurry=False)

    def move_deadline(self, in_s: float) -> None:
        self._deadline_in_s = self._context.now() - self._began_at + in_s

    def hurry(self) -> None:
        """The missing are late from now on."""
        if self._step:
            self._step.late_since = min(self._step.late_since, self._now())

    def is_complete(self) -> bool:
        """Whether every host has replied or is gone. Meanwhile it asks some again, and gives up on others."""
        if (step := self._step) is None:
            return True
        now, wait = self._now(), step.wait
        queue_ends_at = step.queue_ends_at if 3 * len(wait.missing) > len(step.requests) else 0.0
        if now >= max(wait.late_at(), step.earliest_at, queue_ends_at):
            step.late_since = min(step.late_since, now)
            wait.most_s = self.patience_s  # a third that comes only now shows how long it was left unhurried
        self.patience_s = max(self.patience_s, wait.full_patience_s)
        if is_overdue := now >= step.gone_at:
            self._give_up(step, now)
        if not wait.missing:
            ended_s = self._context.now() - self._began_at
            self.waits_s.append((step.reply.__name__, round(step.began_s, 3), round(ended_s, 3)))
            self._step = None
            return True
        if now >= max(step.late_since, step.hurry_at):
            every_s = wait.patience_s if is_overdue else wait.round_s  # or it would fill a slow line
            step.hurry_at = max(step.hurry_at, now - wait.round_s / 2) + max(
                every_s, timeouts.HURRY_S_A_HOST * len(wait.missing)
            )
            self._send({host: step.requests[host] for host in sorted(wait.missing)}, hurry=True)
        elif wait.third_s is None and now >= step.repeat_at:  # too few are asked for a loss to show otherwise
            step.repeat_at = now + (now - wait.began_at)
            self._send({host: step.requests[host] for host in sorted(wait.missing)}, hurry=False)
        return False

    def receive(self, host: int, message: FromHost) -> None:
        """Only the first answer counts, and only if it is to the request that is open."""
        step = self._step
        if step is None or message.pass_id != self.announce.pass_id or host not in step.wait.missing:
            return
        if isinstance(message, m.Refusal):
            self.refusals[host] = message
            if message.reason not in _SOON_PUT_RIGHT:
                self.lose(host, _complaint(message.reason))
        elif isinstance(message, step.reply) and message.turn == step.requests[host].turn:
            try:
                step.enter(host, message)
            except (Rejected, m.Malformed):
                self.lose(host, "nonsense")
                raise
            number, had_refused = self._fleet.host_numbers[host], self.refusals.pop(host, None)
            if step.reply is m.Report:
                self._known.silent.discard(number)
                if self._fleet.host_sizes[host] > self._fleet.host_homes[host]:
                    self._known.reported.add(number)
            step.wait.heard(host, now := self._now())
            # One that waited for a neighbour replies a round trip after it is hurried, and that is within t.
            stall_s = max(timeouts.STALL_SHARE * self._least_s, step.wait.third_s or 0.0)
            if now - step.late_since > stall_s and not had_refused:
                self._known.stalled_in[number] = self.announce.interval
                if step.inspects and self._fleet.host_sizes[host] == self._fleet.host_homes[host] == 1:
                    self._worth_more_time.add(number)  # its next reply may be behind copies of this one
            self._overdue_s[host, step.inspects] += max(0.0, self._extra_s(step, now))
            is_one_home = self._fleet.host_sizes[host] == self._fleet.host_homes[host] == 1
            if self._overdue_s[host, step.inspects] and is_one_home:
                self._known.slow.add(number)

    def lose(self, host: int, complaint: Complaint) -> None:
        if host in self.roster:
            self.gone.setdefault(host, complaint)
            if self._step:
                self._step.wait.drop(host)

    def _give_up(self, step: "_Step", now: float) -> None:
        """On those that have had their time.

        A single agent gets more even if unknown: as much as what it must send may take on a thin line. For
        its `Present` that is all that it can have, if it is one of a crowd.
        """
        fleet, wait = self._fleet, step.wait
        is_crowd = fleet.host_sizes[list(wait.missing)].sum() > timeouts.CROWD
        if now < step.late_since + self.patience_s and (is_crowd or wait.third_s is None):
            return
        affordable_s = timeouts.SLOWEST_REPLY_SHARE * (self._deadline_in_s - step.began_s)
        left_s = wait.began_at + min(timeouts.SLOWEST_REPLY_S, affordable_s) - now
        may_be_resending = self._is_lossy and self._extra_s(step, now) < timeouts.LOSSY_EXTRA_S
        for host in sorted(wait.missing):
            number, is_single = fleet.host_numbers[host], fleet.host_sizes[host] == 1
            spare_s = (
                timeouts.ONE_HOME_EXTRA_S - self._overdue_s[host, step.inspects] - self._extra_s(step, now)
            )
            more_s = spare_s if is_single and fleet.host_homes[host] else left_s
            reason = self.refusals[host].reason if host in self.refusals else None
            is_saving = reason == "still_saving" and step.reply is m.Present
            is_known = is_saving or number in self._worth_more_time
            may_have_stalled = may_be_resending and not reason and number not in self._known.silent
            if not (
                ((is_known or may_have_stalled) and more_s > 0)
                or (is_single and spare_s > 0 and self._may_be_sending(step, host, now, is_crowd))
            ):
                self._known.give_up(number, step.requests[host], self._context.now() + more_s, is_known)
                self.lose(host, "refused" if reason and not is_saving else "silent")

    def _may_be_sending(self, step: "_Step", host: int, now: float, is_crowd: bool) -> bool:
        """Whether a single agent's messages may still be on a thin line."""
        request, probes = step.requests[host], len(self.announce.probes)
        if isinstance(request, m.RecoveryRequest):
            rows = sum(len(m.view(positions, np.int32)) for positions in request.wanted)
            return now - step.wait.began_at < timeouts.THIN_ROW_S_A_PROBE * probes * rows
        if step.inspects:
            return self._extra_s(step, now) < timeouts.INSPECTED_EXTRA_S
        is_first = step.reply is m.Present
        return is_first and (is_crowd or self._extra_s(step, now) < timeouts.THIN_LINE_S_A_PROBE * probes)

    def _extra_s(self, step: "_Step", now: float) -> float:
        """How long the missing have had beyond the least patience."""
        return now - step.late_since - self._least_s

    def _send(self, requests: Mapping[int, m.Request], hurry: bool) -> None:
        """A request that goes to many hosts is encoded once."""
        audiences: dict[int, list[int]] = {}
        for host, request in requests.items():
            audiences.setdefault(id(request), []).append(host)
        for hosts in audiences.values():
            request = requests[hosts[0]]
            self._context.send(recipients(self._fleet, hosts), m.Hurry(request) if hurry else request)

    def _now(self) -> float:
        """A clock that stops while this process does, so that no host is blamed for the leader's pause."""
        now = self._context.now()
        self._awake_s += min(now - self._looked_at, timeouts.LONGEST_TICK_S)
        self._looked_at = now
        return self._awake_s


class _Step:
    """One request to each of some hosts, and the wait for their replies."""

    def __init__(
        self,
        requests: Mapping[int, m.Request],
        enter: Callable[[int, Any], None],
        wait: Wait,
        earliest_at: float,
        began_s: float,
    ) -> None:
        self.requests = requests
        self.reply = m.REPLIES[type(next(iter(requests.values())))]
        self.inspects = self.reply in (m.CommitmentReply, m.ProofReply)
        self.enter = enter
        self.wait = wait
        self.earliest_at = earliest_at
        self.began_s = began_s
        self.repeat_at = wait.began_at + max(wait.patience_s, timeouts.REPEAT_S_A_HOST * len(requests))
        self.late_since = math.inf
        self.hurry_at = -math.inf

    @property
    def queue_ends_at(self) -> float:
        wait = self.wait
        latest_at = wait.late_at() + timeouts.PATIENCES_FOR_A_CROWD * wait.full_patience_s
        return min(wait.crowd_heard_at + wait.patience_s, latest_at)

    @property
    def gone_at(self) -> float:
        return max(self.late_since + self.wait.patience_s, self.queue_ends_at)


def recipients(fleet: Fleet, hosts: Iterable[int]) -> list[Peer]:
    """A host of many agents is listed twice: one message lost to it would hold all of them up."""
    sizes = fleet.host_sizes
    return [Peer("host", fleet.host_numbers[host]) for host in hosts for _ in range(m.copies(sizes[host]))]


def _complaint(reason: m.RefusalReason) -> Complaint:
    match reason:
        case "missed_the_gate" | "gate_not_closed" | "second_token" | "no_seal_key" | "other_outlook":
            return reason
    return "refused"
