"""A host: the devices' state machine, wired to a journal and to equipment."""

import logging
from typing import Any

from hushgrid.fleet.names import Peer
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.device import jobs
from hushgrid.protocol.device.device import Device
from hushgrid.protocol.step import Job
from hushgrid.protocol.world import Membership, World
from hushgrid.services.driver import Driver
from hushgrid.services.host.equipment import Equipment
from hushgrid.services.host.journal import Journal
from hushgrid.services.host.store import Store

log = logging.getLogger(__name__)

_SAVE_AGAIN_S = 0.5


class _SaveAgain(Job[None]):
    """What a full disk refused."""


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
    ) -> None:
        self._store = Store(journal, equipment, world, membership, expire_after)
        self.device = Device(world, number, membership, timetable, self._store.recover())
        super().__init__(world, membership, self.device, self._run_and_log)
        self._saved_again_at = world.now()
        self._wiring = self.device.wiring
        self._prepare_links()

    def poll(self) -> float:
        wake_in_s = super().poll()
        if self._wiring is not self.device.wiring:
            self._wiring = self.device.wiring
            self._prepare_links()
        if (
            self._store.behind
            and not self._jobs
            and self._world.now() - self._saved_again_at >= _SAVE_AGAIN_S
        ):
            self._saved_again_at = self._world.now()
            self._start(_SaveAgain())
        return wake_in_s

    def _prepare_links(self) -> None:
        sends_to = [Peer("host", host) for host in self._wiring.out.links]
        hears_from = [Peer("host", host) for host in self._wiring.into.links]
        self._world.prepare(sends_to, hears_from)

    def _run_and_log(self, job: Job[Any]) -> Any:
        try:
            return self._run_job(job)
        except Exception as error:
            log.error("the equipment or the journal failed: %r", error)
            raise

    def _run_job(self, job: Job[Any]) -> Any:
        match job:
            case jobs.CloseGate(interval, agents):
                return self._store.close_gate(interval, agents)
            case jobs.FreezeBids(interval, agents, only_if_saved):
                return self._store.freeze(interval, agents, only_if_saved)
            case jobs.Quote(_, interval, propose, generators):
                return self._store.quote(interval, propose, generators)
            case jobs.NotePass(announce, agents):
                return self._store.note(announce, agents)
            case jobs.FollowRecord():
                return self._store.follow(job)
            case jobs.Hold(interval, agents):
                return self._store.hold(interval, agents)
            case jobs.SaveOwnPrices(prices):
                return self._store.save_prices(prices)
            case jobs.Recover():
                return self._store.recover()
            case jobs.GiveAccount(summons=summons):
                return self._store.account(summons.records_from if summons else None)
            case _SaveAgain():
                return self._store.retry()
        raise AssertionError(f"{job} is not a host's job")
