"""A concentrator's state machine as a node. It has no jobs, since it keeps nothing."""

from typing import Any, NoReturn

from hushgrid.protocol.cell.concentrator import ConcentratorMachine
from hushgrid.protocol.step import Job
from hushgrid.protocol.world import Membership, World
from hushgrid.services.driver import CellsDriver


class ConcentratorNode(CellsDriver):
    def __init__(self, world: World, membership: Membership) -> None:
        machine = ConcentratorMachine(world, membership)
        self.concentrator = machine.concentrator
        super().__init__(world, membership, machine, _no_job)


def _no_job(job: Job[Any]) -> NoReturn:
    raise AssertionError(f"{job} is not a concentrator's job")
