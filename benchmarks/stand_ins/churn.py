"""Joins and renewals at the real enrolment service, so many in each interval as a real one has."""

import asyncio
import math
import random
import time

from benchmarks.field.joining import PATIENCE_S, join
from benchmarks.stand_ins.deployment import Servers, serial_of
from hushgrid.authority.invitations import invite
from hushgrid.authority.storage import load_authority
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.broker_access import BrokerAccess, renewal_inbox
from hushgrid.fleet.invitations import Credentials, Invitation, Request
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.market.outlook import DAY
from hushgrid.market.timetable import Timetable
from hushgrid.transport.enrolment import Visit
from hushgrid.transport.nats import trusting

JOINING_A_DAY = 1 / 2000  # of the homes
RENEWING_A_DAY = 2 / CERTIFICATE_DAYS


class Churn:
    def __init__(self, servers: Servers, intervals: int) -> None:
        """Each interval has a join at least, and so a new directory."""
        self._servers = servers
        self._intervals = intervals
        joins = intervals * math.ceil(JOINING_A_DAY * servers.homes / DAY)
        renewals = intervals * math.ceil(RENEWING_A_DAY * servers.homes / DAY)
        self._invitations = [*invite(servers.grid, joins, time.time() + 7 * 86_400, None)]
        self._renewing = random.sample(range(servers.homes), min(renewals, servers.homes))
        self._access = BrokerAccess(load_authority(servers.grid / "authority"))
        self.joins_s: list[float] = []
        self.renewals_s: list[float] = []

    async def run(self, timetable: Timetable) -> None:
        async def timed(times_s: list[float], share: float, ask, about) -> None:
            due_at = timetable.first_gate_at + share * self._intervals * timetable.period_s
            await asyncio.sleep(due_at - time.time())
            await ask(about)
            times_s.append(time.time() - due_at)

        kinds = (self.joins_s, self._join, self._invitations), (self.renewals_s, self._renew, self._renewing)
        async with asyncio.TaskGroup() as group:
            for times_s, ask, everyone in kinds:
                for place, each in enumerate(everyone):
                    group.create_task(timed(times_s, place / len(everyone), ask, each))

    async def _join(self, invitation: Invitation) -> None:
        await join(invitation.text(), self._servers.keys.new_key())

    async def _renew(self, host: int) -> None:
        known, peer = self._invitations[0], Peer("host", host)
        key, name = self._servers.keys.of_a_first_home(host).signing_key, peer_name(peer)
        token = self._access.token(peer, serial_of(host), self._servers.expire_at, 1)
        with Visit(
            known.brokers, lambda: (trusting(known.broker_authority), token), renewal_inbox(name)
        ) as it:
            answer = await it.ask(name, Request.make(key), known.authority_key, key, PATIENCE_S)
        assert isinstance(answer, Credentials), answer
