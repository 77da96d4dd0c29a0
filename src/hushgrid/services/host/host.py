"""A host: the devices' state machine, wired to a journal and to equipment."""

import logging
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import peers
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.traits import Traits
from hushgrid.proof import Proved, prove
from hushgrid.protocol.device import jobs
from hushgrid.protocol.device.device import Device
from hushgrid.protocol.device.proving import Prover, prove_bids
from hushgrid.protocol.device.steering import Offering
from hushgrid.protocol.messages import Contradiction
from hushgrid.protocol.record import Record
from hushgrid.protocol.releases import protocol_problem
from hushgrid.protocol.step import Job
from hushgrid.protocol.world import Membership, World
from hushgrid.services.driver import Driver
from hushgrid.services.host.bidding import Bidding
from hushgrid.services.host.entries import Entries
from hushgrid.services.host.equipment import Equipment, TakeOutlook
from hushgrid.services.host.journal import Journal
from hushgrid.services.host.last_told import LastTold
from hushgrid.services.host.reports import report_to_the_box
from hushgrid.services.host.store import Store

log = logging.getLogger(__name__)

_MOST_PROVING_THREADS = 8

_RETRY_S = 0.5


class Host(Driver):
    def __init__(
        self,
        world: World,
        number: int,
        membership: Membership,
        timetable: Timetable,
        journal: Journal,
        equipment: Equipment,
        expire_after: int = 12,
        take_outlook: TakeOutlook | None = None,
        last_told: LastTold | None = None,
        prover: Prover = prove,
        traits: Traits = Traits.NONE,
        choices_saved: Callable[[], int] = int,
    ) -> None:
        self._choices_saved = choices_saved
        self._prover = prover
        self._traits = traits | Traits.FOLLOWS_THE_OUTLOOK if take_outlook else traits
        self.own_prices: OwnPrices | None = None
        """The newest that its devices worked out."""
        self.protocol_problem: str | None = None
        """Why it sits out, if its release does not speak the protocol of its cell's pass."""
        self.linked: set[Peer] = set()
        """The servers that it is connected to."""
        self._entries = entries = Entries(journal, world)
        self._bidding = Bidding(entries, equipment, world, membership, take_outlook)
        last_told = last_told or LastTold()
        self._store = Store(entries, self._bidding, equipment, last_told, world, membership, expire_after)
        self._last_record: jobs.FollowRecord | None = None
        """Of the jobs that have been queued. The worker reads it, to spare a slow disk after an outage."""
        fleet = membership.fleet
        agents = fleet.agents_of(fleet.own_host[number])
        recovered = self._store.recover(fleet.agent_numbers[agents[fleet.generator[agents]]], timetable)
        self.device = Device(world, number, membership, timetable, recovered)
        super().__init__(world, membership, self.device, self._run_and_log)
        self._journal_ends_with = recovered.head.interval if recovered.head else None
        self.lost_intervals = 0
        """How many intervals an earlier life of it went on beyond its journal, by the cell's copy."""
        self.has_lost_choices = False
        """That copy counts more saves of its owner's choices than its disk has had."""
        self._started_in = timetable.interval_at(self.device.clock.own())
        self._retried_at = world.now()
        self._wiring = self.device.wiring
        self._prepare_links()

    @property
    def outlook_problem(self) -> str | None:
        return self._bidding.outlook_problem

    @property
    def missed_records(self) -> int:
        return self._store.missed

    @property
    def newest_record(self) -> tuple[Record | None, Contradiction | None]:
        """And why it was refused, if it was."""
        memory = self._store.state.memory
        return memory.head, memory.fault

    def connected(self, peer: Peer) -> None:
        self.linked.add(peer)
        super().connected(peer)

    def disconnected(self, peer: Peer) -> None:
        self.linked.discard(peer)
        super().disconnected(peer)

    def poll(self) -> float:
        wake_in_s = super().poll()
        self._check_protocol()
        if self._wiring is not self.device.wiring:
            self._wiring = self.device.wiring
            self._prepare_links()
        was_refused = self._entries.has_unsaved or isinstance(self._store.state, Offering)
        save_at = min(self._bidding.save_at, self._entries.rider_due_at)
        if not was_refused and (retry_in_s := save_at - self._world.now()) > 0:
            return min(wake_in_s, retry_in_s)
        if not self._jobs and self._world.now() - self._retried_at >= _RETRY_S:
            self._retried_at = self._world.now()
            self._start(jobs.Retry())
        return min(wake_in_s, _RETRY_S)

    def to_take_up(self) -> Setpoints | None:
        """For equipment that forgot its setpoints when the host stopped. Ask before the first `poll`.

        After a boot there are none. They come through `act`, once a live source has borne the journal out.
        """
        return self._store.to_take_up(self.device.agents, self._started_in)

    def mark_stale(self) -> None:
        """The last job of a host that is stopping."""
        self._start(jobs.MarkStale())

    def _start(self, job: Job[Any]) -> None:
        if isinstance(job, jobs.FollowRecord):
            self._last_record = job
        super()._start(job)

    def _check_protocol(self) -> None:
        problem = protocol_problem(self._membership.fleet, self.device.next_interval)
        if problem and problem != self.protocol_problem:
            log.warning("this host sits out: %s", problem)
        self.protocol_problem = problem

    def _prepare_links(self) -> None:
        wiring = self._wiring
        self._world.prepare(peers(wiring.fleet, wiring.out), peers(wiring.fleet, wiring.into))

    def _run_and_log(self, job: Job[Any]) -> Any:
        try:
            return self._run_job(job)
        except Exception as error:
            log.error("the equipment or the journal failed: %r", error)
            raise

    def _prove(self, job: jobs.ProveBids) -> list[Proved]:
        """Each generator has its own proof. The real prover frees the GIL, so they are made side by side."""
        if len(job.members) < 2 or self._prover is not prove:
            return prove_bids(job, self._prover)
        with ThreadPoolExecutor(min(_MOST_PROVING_THREADS, len(os.sched_getaffinity(0)))) as threads:
            return prove_bids(job, prove, threads.map)

    def _follow(self, job: jobs.FollowRecord) -> None:
        self._store.follow(job, is_last_queued=job is self._last_record)
        if job.is_for_devices:
            report_to_the_box(job.record, self._store.state.memory.followed, self.device.clock.read())

    def _run_job(self, job: Job[Any]) -> Any:
        store, bidding, head = self._store, self._bidding, self._store.state.memory.head
        match job:
            case jobs.CloseGate():
                return bidding.close_gate(job, head)
            case jobs.ForgetBids(first_to_come):
                return bidding.forget(first_to_come)
            case jobs.FreezeBids(interval, agents, read_by):
                frozen = bidding.freeze(interval, agents, read_by, head)
                return frozen and frozen._replace(traits=self._traits)
            case jobs.NotePass(announce, agents, fleet):
                return bidding.note(announce, agents, fleet)
            case jobs.TryTheDisk():
                return self._entries.journal.time_a_sync()
            case jobs.ProveBids():
                return self._prove(job)
            case jobs.CommitToMasks(masking):
                return masking.commitments()
            case jobs.FollowRecord():
                return self._follow(job)
            case jobs.Hold():
                return store.hold(job)
            case jobs.RecallCopy(setpoints):
                if self._journal_ends_with is not None and setpoints.interval < (self._started_in or 0):
                    self.lost_intervals = max(0, setpoints.interval - self._journal_ends_with)
                self.has_lost_choices |= setpoints.choices_saved > self._choices_saved()
                return store.recall(setpoints)
            case jobs.ConfirmHead():
                return store.confirm(job)
            case jobs.EndFreshness():
                return store.end_freshness()
            case jobs.MarkStale():
                return store.mark_stale()
            case jobs.ForeseeSteps(_, interval, is_short):
                return store.steps(interval, is_short)
            case jobs.GiveAccount(summons=summons):
                return self._with_the_choices(store.account(summons))
            case jobs.SaveOwnPrices(prices, has_a_slow_disk):
                self.own_prices = prices
                save = self._entries.save_as_a_rider if has_a_slow_disk else self._entries.save
                return save("prices", prices.interval, prices.to_bytes())
            case jobs.Retry():
                self._entries.retry()
                bidding.save_what_is_due()
                return store.offer()
        raise AssertionError(f"{job} is not a host's job")

    def _with_the_choices(self, account: jobs.Account) -> jobs.Account:
        if account.told is None or not (saved := self._choices_saved()):
            return account
        return account._replace(told=replace(account.told, choices_saved=saved))
