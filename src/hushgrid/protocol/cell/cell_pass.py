"""A cell's side of one plan of a pass. `run` is its outline.

It has one loop: ask each host for all that it owes, and call the silent absent, until nothing is owed. Then
one equation checks the total. It sees masked rows, proofs, and the keys of edges to the absent.
"""

import logging
import math
from collections.abc import Callable, Container, Set
from dataclasses import dataclass
from enum import Enum, auto
from functools import cache
from itertools import zip_longest
from typing import cast, get_args

from hushgrid.consensus.examination import Examination
from hushgrid.consensus.masks import ends_of
from hushgrid.consensus.plan import Plan
from hushgrid.consensus.tally import Tally
from hushgrid.fleet.wiring import peers
from hushgrid.market.units import Ints
from hushgrid.proof import Commitment, Member, Row, false_rows
from hushgrid.protocol import messages as m
from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.absences import Absences
from hushgrid.protocol.cell.closing import Patience, Turnout, Verdict, turnout
from hushgrid.protocol.cell.debtors import Debtors
from hushgrid.protocol.cell.echoes import HOSTS_A_ROUND
from hushgrid.protocol.cell.pass_times import Owed, PassTimes
from hushgrid.protocol.cell.patience import USUAL, Pace, is_a_crowd, weight_of
from hushgrid.protocol.cell.proof_book import ProofBook, SealsOfASet
from hushgrid.protocol.cell.roster import Roster
from hushgrid.protocol.cell.trips import far_among
from hushgrid.protocol.signing import is_signed_branch, was_signed_branch
from hushgrid.protocol.step import Context
from hushgrid.protocol.work import Work
from hushgrid.protocol.world import Membership
from hushgrid.system.errors import Rejected
from hushgrid.system.weak import weakly

log = logging.getLogger(__name__)

_HOMES = -1
"""It stands for the homes' sum, among the generators' numbers."""


class NoTotal(Enum):
    BROKEN_OFF = auto()
    FAILED = auto()
    """The total is false, though no host has lied. So the auditor has, or this machine is faulty."""


@dataclass(frozen=True, eq=False)
class Setting:
    """All that a pass takes from its preparation."""

    announce: m.Announce
    ready: dict[int, m.Ready]
    hosts: set[int]
    """Those that have a role, and those that take part only with generators."""
    plan: Plan
    extra_trips_s: dict[int, float]
    allowed_trips_s: dict[int, float]
    """The same, but for a patience. A long usual trip may be only a queue, which far hosts were spared."""
    pace: Pace
    homes: Ints
    """By host: those that may take part."""
    homes_needed: int
    were_left_out: set[int]
    """The last plan that they were in has waited for them in vain."""
    is_a_look: bool


class CellPass:
    def __init__(
        self,
        context: Context,
        membership: Membership,
        roster: Roster,
        setting: Setting,
        absences: Absences,
        not_ready: set[int],
        on_loss: Callable[[int, m.Complaint], None],
        is_saving: Callable[[int], bool],
        times: PassTimes,
        among: int,
    ) -> None:
        """The hosts that are `not_ready` could have had a place in the plan. `among` is as in `Sum`."""
        self.setting = setting
        self.present = set(setting.hosts)
        self.lost: set[int] = set()
        self.overdue: set[int] = set()
        """Those of the lost that answered, and did not pay."""
        self.bare: set[int] = set()
        """The hosts whose homes are out because their last cover was lost."""
        self.silent_crowd: set[int] = set()
        """If it has broken off for a crowd that is in doubt, these are the hosts that still owe something."""
        self.book = ProofBook(context, membership, roster.fleet, setting.announce)
        self.tally = Tally(setting.plan, self.book.context)
        self._patiences = cache(weakly(self._patience))
        self._context = context
        self._membership = membership
        self._roster = roster
        self._absences = absences
        self._not_ready = not_ready
        self._among = among if setting.hosts.isdisjoint(absences.lost) else 0
        """No host is left out early twice."""
        self._on_loss = on_loss
        self._is_saving = is_saving
        self._times = times
        self._fleet = roster.fleet
        self._spare_homes = int(setting.homes[[*setting.plan.roles]].sum()) - setting.homes_needed
        self._withouts = roster.withouts()
        self._debtors = Debtors(
            context, self._fleet, setting.pace.spare_s, weakly(self.patience), weakly(self._suspect)
        )
        self._far = far_among(setting.extra_trips_s)
        self._near = sorted(setting.hosts - self._far)
        self._has_most_bids = False
        self._owing_branch: set[int] = set()
        """The roots whose children have had their turn."""
        self._examination: Examination | None = None
        self._examined: set[int] = set()
        self._not_begun: set[int] = set()
        """Those that may have lost their `Begin`. They get it again with their next ask."""
        self.behind: set[int] = set()
        """Those that say they lack a record. They have been sent it, and need no disk to take it."""
        self._senders: set[int] = set()
        """Those that have been asked for a proof or a row. On a thin line, all else waits behind that."""
        self._heard: dict[int, int] = {}
        """By host: the number of its newest `HandIn`."""
        self._awaited: set[int] = set()
        """Those that owed anything at the last review, and have paid nothing since."""
        self._gone: dict[int, m.Complaint] = {}
        """Those that will pay no more. Each is left out as soon as it owes anything."""
        self._echoed: set[int] = set()
        """Since the last review."""
        self._sounded_at = -math.inf
        self.is_held_up = False
        """It waits for hosts whose patience is over, since they are in doubt, or most hosts are silent."""

    @property
    def missing(self) -> set[int]:
        """Returns the hosts that it has gone on without."""
        return self._not_ready | self.lost

    @property
    def bidding_s(self) -> float:
        """How long most hosts took to bid."""
        return self._debtors.crowd.took_s

    def run(self, is_the_last: bool) -> Work[m.CellTotal | NoTotal]:
        """Unless it `is_the_last` plan, it breaks off if it loses a crowd."""
        crowd = {*self._near} - self.setting.were_left_out
        self._debtors.have_been_asked(self.present - crowd, crowd)
        self._begin(self._in_order_of_beginning())
        self._not_begun = set(self.present)
        self._times.begin_a_plan()
        return (yield from self.add_up(is_the_last))

    def add_up(self, is_the_last: bool = True) -> Work[m.CellTotal | NoTotal]:
        """Doing it again mends a total that has been damaged since, and a replica that lacks the proofs."""
        while (yield from self._collect(is_the_last)):
            self._times.reach("all_rows_s")
            total = self._total()
            seals = yield from self.book.seals(total.participants, one_by_one=self._examination is not None)
            self._times.reach("seals_s")
            false = self._false_rows(total, seals)
            if self._name_the_liars(false, seals):
                continue
            if not false:
                self._exclude_the_spoiler()
                return total
            if self._examination:
                log.error("a total is false, and no host is at fault. Check the auditor, and this machine")
                return NoTotal.FAILED
            self._examination = Examination(self.tally, self.book.context, self._seed_hash)
            self._examined = set(self.tally.inside)
            self._patiences.cache_clear()
        return NoTotal.BROKEN_OFF

    def _seed_hash(self, edge: int) -> bytes:
        src, dst = ends_of(edge)
        return self.setting.ready[src].sent.get(dst, b"")

    def _collect(self, is_the_last: bool) -> Work[bool]:
        """Returns True once nothing is owed, or False once the pass is not worth finishing."""
        checked_at, expected = self._context.now(), 0
        while not self._has_lost_too_many(is_the_last):
            if has_all_bids := self.present <= self.book.members.keys():
                self._times.reach("all_bids_s")
            while has_all_bids and self.book.has_a_batch:
                self._check_proofs()
            if has_all_bids or self._context.now() >= checked_at + timeouts.CHECK_PROOFS_EVERY_S:
                checked_at = self._context.now()
                self._check_proofs()
            if not ((owing := self._owing()) or self.tally.owing_branch):
                return self._end_the_debts(has_all=True)
            to_ask, absent = self._debtors.review(owing, self.present, self._near)
            self._times.follow(owing, self._owed_by, self._debtors.silent_s)
            self._give_up_trees(absent.keys() & self._echoed & self._owing_branch)
            silent = self._beyond_doubt(owing, absent)
            if not is_the_last and self._waits_only_for_a_crowd(owing, absent.keys()):
                self.silent_crowd, self.is_held_up = owing, False
                return False
            self.overdue.update(host for host in silent if absent[host] == "overdue")
            lost = sorted({*silent} | (owing & self._gone.keys()))
            self._times.leave_out(lost)
            for host in lost:
                self._lose(host, self._gone.get(host, "silent"))
            self._ask([host for host in to_ask if host in self.present])
            if has_all_bids and not (lost or self._examination) and expected != len(self.tally.inside):
                expected = len(self.tally.inside)
                self.book.expect(self._participants())
            self._awaited = owing | self.tally.owing_branch
            while self._awaited and not lost and self._context.now() < self._debtors.next_step_at:
                yield
                if self.book.has_a_batch and self._has_most_bids:
                    self._check_proofs()
        return self._end_the_debts(has_all=False)

    def _end_the_debts(self, has_all: bool) -> bool:
        self.is_held_up = False
        self._absences.end_a_plan()
        return has_all

    def _give_up_trees(self, roots: set[int]) -> None:
        """A root that has bid and returns echoes is alive, so only the asks for its branch are being lost."""
        for root in roots & self.book.members.keys():
            self.tally.give_up_a_tree(root)
            self._debtors.start_again(root)

    def _beyond_doubt(self, owing: set[int], absent: dict[int, Verdict]) -> list[int]:
        """Returns those of the absent that are left out now. A look has no doubts."""
        absences, echoed, self._echoed = self._absences, self._echoed, set()
        if self.setting.is_a_look:
            return sorted(absent)
        absences.follow("pass", owing)
        absences.follow("echo", self._debtors.doubted - echoed)
        absences.note_verdicts(absent)
        at_work = {host for host, why in absent.items() if why == "overdue"}
        among = self._among if absences.may_borrow else 0
        in_doubt = absences.in_doubt(owing | self.missing, among) if absent else set()
        if is_a_crowd(len(at_work), len(self.present)):  # a new plan would only begin their work again
            in_doubt |= at_work
        self.is_held_up = not in_doubt.isdisjoint(absent) or self._debtors.is_held_up
        return sorted(absent.keys() - in_doubt)

    def _waits_only_for_a_crowd(self, owing: set[int], absent: Set[int]) -> bool:
        """A new plan without the crowd then fits in its wait, and needs none of its neighbours' keys.

        Lossy lines lose as many echoes as a crowd does, so the same hosts must have stayed silent.
        """
        has_lost_a_crowd = self._debtors.clock.crowd_s >= timeouts.CROWD_S and not self.setting.is_a_look
        if not (has_lost_a_crowd and owing and owing <= absent) or self._examination:
            return False
        if not is_a_crowd(len(owing | self._debtors.suspects), len(self.present)):
            return False
        return self._can_spare(owing) and not self._absences.expects_any(owing | self.missing)

    def _can_spare(self, hosts: Set[int] = frozenset()) -> bool:
        """Returns whether it has enough homes, even without those."""
        return int(self.setting.homes[[*self.lost.union(self.bare, hosts)]].sum()) <= self._spare_homes

    def _has_lost_too_many(self, is_the_last: bool) -> bool:
        """No key is shown for a crowd that has restarted, since the cell holds many of their rows."""
        setting, gone = self.setting, self.lost & self._gone.keys()
        is_worth_a_new_plan = is_a_crowd(len(gone), len(setting.hosts)) and not is_the_last
        return is_worth_a_new_plan or not self._can_spare()

    def _exclude_the_spoiler(self) -> None:
        """If the total is true since one host alone left the examination, that would spoil the next plan."""
        gone = self._examined - self.tally.inside - self.bare
        if len(gone) == 1 and gone <= self.lost:
            host = gone.pop()
            self._roster.bar(host, self._roster.complaints.get(host, "silent"))

    def _name_the_liars(self, false: list[int], seals: SealsOfASet) -> bool:
        """Leaves out the generators whose rows are false, and whoever an examination has caught."""
        liars: list[tuple[int, Member | None]] = [
            each for each in self._generators() if each[1].number in false
        ]
        homes = {host: member.number for host, member in self._homes()} if self._examination else {}
        if self._examination and seals.by_member.keys() >= {*homes.values()}:
            sealed = {host: self.book.inputs[each] + seals.by_member[each] for host, each in homes.items()}
            liars += [(host, None) for host in sorted(self._examination.liars(sealed))]
        for host, member in liars:
            self._name(host, member, "spoiled_the_total")
        return bool(liars)

    # What is owed.

    def _owing(self) -> set[int]:
        """A root waits for its children until it is asked for its branch.

        It owes that only once they have bid or are absent, since a child sends its row just after its bid.
        Until then it is doubted, so that a dead root is timed beside a slow child.
        """
        tally, examination = self.tally, self._examination
        owing = self.present - self.book.members.keys()
        due: set[int] = set()
        self._has_most_bids = turnout(len(owing), len(self.present)) is Turnout.NEARLY_ALL
        if self._has_most_bids:
            self._times.reach("most_bids_s")
        if self._has_most_bids and not self._debtors.crowd.is_slow:
            roles = self.setting.plan.roles
            due = tally.owing_branch.difference(roles[host].parent for host in owing & tally.inside)
            if self._context.now() >= self._sounded_at + timeouts.A_HOMES_SILENCE + 4 * self._debtors.queue_s:
                self._sounded_at = self._context.now()
                self._debtors.doubt(self._soon_to_owe() - due - owing)
        owing.update(tally.owing_row, tally.owing_keys, tally.owing_cuts)
        self._debtors.expect(due - self._owing_branch - owing)
        self._owing_branch = due
        owing |= due
        return owing.union(examination.owing_evidence, examination.owing_seeds) if examination else owing

    def _soon_to_owe(self) -> set[int]:
        """Returns the roots. While only a few hosts are silent, it adds those that would owe their keys."""
        silent = self._debtors.suspects
        few = silent if len(silent) <= HOSTS_A_ROUND and not self.setting.is_a_look else ()
        return self.tally.owing_branch | (
            self.present & set().union(*map(self.setting.plan.neighbours_of, few))
        )

    def _owed_by(self, host: int) -> Owed:
        """Returns the first of a debtor's debts."""
        if host not in self.book.members:
            return "bid"
        if host in self.tally.owing_row:
            return "row"
        if host in self.tally.owing_keys:
            return "keys"
        return "evidence" if self._examination else "branch"

    def _ask(self, hosts: list[int]) -> None:
        """A scout gets no second `Begin`, or it would be at work when the rest of its crowd is not."""
        self._begin(sorted(self._not_begun.intersection(hosts) - self._debtors.crowd.hosts))
        tally, cuts, examination = self.tally, self.tally.owing_cuts, self._examination
        evidence, seeds = (examination.owing_evidence, examination.owing_seeds) if examination else ((), {})
        for host in hosts:
            ask = m.Ask(
                plan=self.book.plan,
                heard=self._heard.get(host, 0) + self._is_worth_a_copy(host),
                bid=host not in self.book.members,
                row=host in tally.owing_row,
                branches=[host] if host in tally.owing_branch else cuts.get(host, []),
                keys=[sum(ends_of(edge)) - host for edge in tally.owing_keys.get(host, ())],
                evidence=host in evidence,
                seeds=seeds.get(host, []),
                last_call=host in self._owing_branch,
            )
            if ask.bid or ask.row or ask.branches:
                self._senders.add(host)
            copies = 1 + bool(ask.keys and self._debtors.is_new(host))  # some cell would lose each round's
            self._context.send(peers(self._fleet, [host] * copies), ask)

    def _suspect(self, host: int) -> list[int]:
        """Returns its neighbours. The far ones are asked for their keys now, which saves their round trip."""
        neighbours = self.setting.plan.neighbours_of(host)
        for far in filter(self._far.__contains__, neighbours):
            if self.tally.spend(far, host):
                ask = m.Ask(self.book.plan, self._heard.get(far, 0), keys=[host])
                self._context.send(peers(self._fleet, [far, far]), ask)
        return neighbours

    def _is_worth_a_copy(self, host: int) -> bool:
        """A host sends a thing twice if the cell claims to have heard its next `HandIn`."""
        sending_s = 3 * self.book.context.probes * timeouts.SENDING_S_A_PROBE
        return host in self._far and sending_s < self.setting.extra_trips_s[host]

    def _begin(self, hosts: list[int]) -> None:
        setting = self.setting
        self._not_begun.difference_update(hosts)
        for host in hosts:
            own = setting.plan.roles.get(host), self._withouts.get(host, b""), 0.0
            begin = m.Begin(self.book.plan, setting.announce, setting.ready[host].exchange, *own)
            self._context.send(peers(self._fleet, [host]), begin)

    def _in_order_of_beginning(self) -> list[int]:
        """Far hosts are first, and twice, since a loss costs them most. Each tree's hosts are together."""
        roles, far = self.setting.plan.roles, sorted(self._far & self.present)

        def root_of(host: int) -> int:
            return host if (role := roles.get(host)) is None or role.parent is None else role.parent

        return [*far, *far, *sorted(self._near, key=root_of)]

    def patience(self, host: int) -> Patience:
        tally = self.tally
        is_bidding = host not in self.book.members
        owes_a_row = host in tally.owing_row or host in tally.owing_branch or self._examination is not None
        is_sending = is_bidding or owes_a_row or host in self._senders
        gives_evidence = self._examination is not None and not self._debtors.was_silent_before(host)
        return self._patiences(host, is_bidding, is_sending, host in self.behind, gives_evidence)

    def _patience(
        self, host: int, is_bidding: bool, is_sending: bool, is_behind: bool, gives_evidence: bool
    ) -> Patience:
        """A host has time for work only while it bids or is examined. A look halves a home's patience."""
        setting, probes = self.setting, self.book.context.probes
        role = setting.plan.roles.get(host)
        if self._fleet.host_sizes.item(host) > 1:
            rows = 1
        else:  # on a thin line, its branch may get ahead of its proof, and of its row
            rows = 2 + (self.book.will_be_long(host) if is_bidding else 1)
        rows += len(role.children) if role and gives_evidence else 0
        weight = weight_of(self._fleet, host, setting.is_a_look)
        usual = setting.pace.patience(
            self._fleet, host, weight, setting.allowed_trips_s[host], probes, rows * is_sending
        )
        if weight == USUAL:
            return Patience(usual.silence_s / 2, usual.silence_s / 2, usual.trip_s)
        if is_bidding and not is_behind:
            return usual._replace(work_s=usual.work_s + 2 * timeouts.A_HOMES_WORK_S * self._is_saving(host))
        work_s = min(usual.work_s, setting.pace.spare_s) if self._examination else 0.0
        return usual._replace(work_s=max(usual.silence_s, work_s))

    # What it hears.

    def _note_gone(self, host: int, complaint: m.Complaint) -> None:
        """It stays in if it has paid all that it will ever owe, since its bid is on its disk."""
        self._gone.setdefault(host, complaint)
        self._awaited.discard(host)

    def note_back(self, host: int) -> None:
        """A host that has been away may only now learn of the pass, and needs its time to bid."""
        self._debtors.start_again(host)

    def hear(self, host: int, message: m.HandIn | m.Refusal | m.Echo) -> None:
        if isinstance(message, m.Echo):
            self._echoed.add(host)
            self._debtors.hear_an_echo(host, message)
        elif message.plan != self.book.plan or host not in self.present or host in self._gone:
            return
        elif isinstance(message, m.Refusal):
            self._take_refusal(host, message.reason)
        else:
            try:
                self._take(host, message)
            except Rejected:
                self._roster.exclude(host, "nonsense")
                self._note_gone(host, "nonsense")
                raise

    def _take_refusal(self, host: int, reason: m.RefusalReason) -> None:
        match reason:
            case "not_begun" | "not_caught_up":
                self._not_begun.add(host)
                self._debtors.hear(host)
                self._debtors.crowd.hear(host, is_at_work=False)
                if reason == "not_caught_up":
                    self.behind.add(host)
                elif host not in self.behind:  # its time for work runs, and it can't start without a `Begin`
                    self._debtors.ask_at_once(host)
                return None
            case "not_prepared" | "left_the_pass":
                return self._note_gone(host, "disconnected")
            case "lacks_cover" if self.setting.homes.item(host) > 1:
                self._note_its_last_home(host, lacks_cover=True)
                return self.present.discard(host)
        complaint = cast(m.Complaint, reason if reason in get_args(m.Complaint) else "refused")
        self._roster.exclude(host, complaint)
        self._note_gone(host, complaint)

    def _take(self, host: int, hand_in: m.HandIn) -> None:
        """Only the first of each thing counts."""
        tally, examination, held = self.tally, self._examination, self._things_held()
        self._not_begun.discard(host)
        self.behind.discard(host)
        one_was_lost = hand_in.number > self._heard.get(host, 0) + 1
        self._heard[host] = max(self._heard.get(host, 0), hand_in.number)
        if hand_in.bid and host not in self.book.members:
            self._take_bid(host, hand_in.bid)
        if host in tally.inside:
            if hand_in.row is not None:
                tally.take_row(host, Row.read(hand_in.row, self.book.context.probes))
            shown = self._branches(host, hand_in.branches, tally.owing_branch)
            for top, branch in shown.items():
                tally.take_branch(top, *branch)
            for edge, key in hand_in.keys.items():
                tally.take_key(host, edge, key)
        if host in tally.inside and examination:
            if hand_in.evidence:
                masks = {edge: Commitment.read(point) for edge, point in hand_in.evidence.masks.items()}
                given = self._branches(host, hand_in.evidence.given, ())
                examination.take_evidence(host, masks, given, self._lapsed(hand_in.evidence.given))
            for edge, seed in hand_in.seeds.items():
                examination.take_seed(host, edge, seed)
        has_paid = self._things_held() > held and host in self.book.members
        self._debtors.hear(host, has_paid)
        self._debtors.crowd.hear(host, is_at_work=not one_was_lost)
        if one_was_lost:
            self._debtors.ask_at_once(host)
        if has_paid:
            self._awaited.discard(host)

    def _take_bid(self, host: int, bid: m.Bid) -> None:
        if any(
            out & ~down for out, down in zip_longest(self._withouts.get(host, b""), bid.down, fillvalue=0)
        ):
            raise Rejected("impossible_bid")
        self.book.take(host, bid)
        if not self.setting.is_a_look:
            self._absences.hear_a_bid(host)
        homes = self.book.members[host].homes
        if bid.lacks_cover or (homes and len(homes.agents) == 1):
            self._note_its_last_home(host, bid.lacks_cover)

    def _note_its_last_home(self, host: int, lacks_cover: bool) -> None:
        """The plan may have relied on that host's homes to hide each other. The next plan will not."""
        if self.setting.homes.item(host) > 1 and host in self.tally.inside:
            self._roster.has_one_home[host] = self.setting.plan.needs_cover[host] = True
            if lacks_cover or self.tally.is_bare(host):
                self.bare.add(host)
                self._roster.note(host, "isolated")
                self._leave_out(host)

    def _things_held(self) -> int:
        tally, examination = self.tally, self._examination
        held = len(self.book.members) + len(tally.rows) + len(tally.branches) + len(tally.masks)
        return held + (examination.held if examination else 0)

    def _branches(
        self, host: int, branches: list[m.Branch], roots: Container[int]
    ) -> dict[int, tuple[frozenset[int], Row]]:
        """A root may give its own. Any other must be of one of the host's children.

        The child must have signed it. That its certificate has lapsed since is not the parent's fault.
        """
        read = {}
        for branch in branches:
            top, context = branch.hosts[0], self.book.context
            if top == host and host not in roots:
                continue
            if top != host and not (
                top in self.setting.plan.roles[host].children
                and was_signed_branch(self._fleet.host_numbers[top], branch, context, self._membership)
            ):
                raise Rejected("unsigned_branch")
            read[top] = frozenset(branch.hosts), Row.read(branch.row, context.probes)
        return read

    def _lapsed(self, branches: list[m.Branch]) -> set[int]:
        """Returns the hosts whose certificates on these branches no longer stand."""
        numbers, context = self._fleet.host_numbers, self.book.context
        return {
            each.hosts[0]
            for each in branches
            if not is_signed_branch(numbers[each.hosts[0]], each, context, self._membership)
        }

    # Who is left out.

    def _check_proofs(self) -> None:
        for host, member in self.book.check():
            self._name(host, member, "false_power" if self.book.has_kept_its_key(host) else "refused")

    def _name(self, host: int, member: Member | None, complaint: m.Complaint) -> None:
        """Leaves out a generator alone, or else the host's homes and its row."""
        if member and member.number in self.book.generator_rows:
            self._roster.exclude_generator(host, member, complaint)
            self.book.inputs.pop(member.number, None)
        else:
            self._roster.bar(host, complaint)
            self._leave_out(host)

    def _lose(self, host: int, complaint: m.Complaint) -> None:
        self.present.discard(host)
        self.lost.add(host)
        self._roster.note(host, complaint)
        if not self.setting.is_a_look:
            self._absences.leave_out([host], of_its_plan=True)
            self._on_loss(host, complaint)
        self._context.send(peers(self._fleet, [host]), m.Out(self.book.plan))
        self._leave_out(host)

    def _leave_out(self, host: int) -> None:
        for bare in filter(self.setting.homes.item, self.tally.leave_out(host)):
            self.bare.add(bare)
            self._roster.note(bare, "isolated")

    # The total.

    def _homes(self) -> list[tuple[int, Member]]:
        members = self.book.members
        return [(host, homes) for host in self.tally.inside if (homes := members[host].homes)]

    def _generators(self) -> list[tuple[int, Member]]:
        every = ((host, each) for host in self.present for each in self.book.members[host].generators)
        return sorted(
            (each for each in every if each[1].number in self.book.inputs), key=lambda each: each[1].number
        )

    def _participants(self) -> bytes:
        return self.book.participants(member for _, member in (*self._homes(), *self._generators()))

    def _total(self) -> m.CellTotal:
        book = self.book
        homes, generators = ([member for _, member in each] for each in (self._homes(), self._generators()))
        rows = [self.tally.total(), *(book.generator_rows[each.number] for each in generators)]
        inputs = [Commitment.sum([book.inputs[each.number] for each in homes])]
        inputs += [book.inputs[each.number] for each in generators]
        return m.CellTotal(
            participants=self._participants(),
            rows=[row.data for row in rows],
            inputs=[each.data for each in inputs],
            was_examined=self._examination is not None,
            by_tree=self.tally.by_tree,
            hosts=len(self.tally.inside),
            plan=book.plan,
        )

    def _false_rows(self, total: m.CellTotal, seals: SealsOfASet) -> list[int]:
        """The equation: each row must commit to its proved inputs and its seals."""
        numbers = [_HOMES, *(generator.number for _, generator in self._generators())]
        points = seals.by_member | {_HOMES: seals.of_the_homes}
        if not points.keys() >= {*numbers}:
            return [_HOMES]
        rows = zip(numbers, total.rows, total.inputs, strict=True)
        return false_rows({each: (Row(row), Commitment(inputs) + points[each]) for each, row, inputs in rows})
