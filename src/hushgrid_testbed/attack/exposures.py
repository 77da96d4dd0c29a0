"""The exposures that the promise owns up to, once the seals are off. They are counted apart."""

from collections.abc import Iterator, Sequence
from enum import IntEnum
from itertools import combinations

import numpy as np

from hushgrid.market.units import Flags, Ints
from hushgrid_testbed.attack.view import NO_SUM, Coalition, View
from hushgrid_testbed.transcripts.tables import Transcript

LARGEST_GROUP = 32
"""The sum of a larger group is left to the estimators."""


class Exposure(IntEnum):
    NONE = 0
    GROUP = 1
    """The coalition has the sum of a few homes, and this is one. In the rest it has the home alone."""
    TWO_TOTALS = 2
    """Two totals of its cell differ by no other honest home."""
    LATE = 3
    """Its row had left it when it was called absent, and its neighbours showed their keys."""
    ABSENT_COVER = 4
    """Every honest neighbour was absent."""
    SURROUNDED = 5
    """Every neighbour that the plan gave it colludes."""
    UNEXPLAINED = 6
    """This breaks the promise."""


class Causes:
    """What explains the exposures of one interval."""

    def __init__(self, transcripts: Sequence[Transcript]) -> None:
        self._host = np.array([agent.host for agent in transcripts[0].agents])
        inputs = [each for transcript in transcripts for each in transcript.inputs if not each.generator]
        edges = [edge for transcript in transcripts for edge in transcript.edges]
        summed = {(each.plan, each.host) for each in inputs if each.summed}
        self._was_dropped = np.isin(self._host, [each.host for each in inputs if not each.summed])
        self._ends = np.array([(edge.src, edge.dst) for edge in edges], np.int64).reshape(-1, 2)
        self._lasted = np.array([{(e.plan, e.src), (e.plan, e.dst)} <= summed for e in edges], np.bool_)
        self._plan = np.unique([edge.plan for edge in edges], return_inverse=True)[1]

    def exposures(self, coalition: Coalition, views: Sequence[View]) -> Ints:
        """Returns each agent's `Exposure`."""
        bare = [*_bare_sums(views)]
        smallest = np.min([np.where(label == NO_SUM, np.inf, homes) for label, homes in bare], axis=0)
        by_difference = np.min([smallest, *_differences(bare)], axis=0)
        is_honest = ~coalition.hosts[self._ends[:, 0]] & ~coalition.hosts[self._ends[:, 1]]
        cases = {
            Exposure.NONE: by_difference > LARGEST_GROUP,
            Exposure.GROUP: by_difference > 1,
            Exposure.TWO_TOTALS: smallest > 1,
            Exposure.SURROUNDED: self._ever_without(is_honest),
            Exposure.LATE: self._was_dropped,
            Exposure.ABSENT_COVER: self._ever_without(is_honest & self._lasted) & coalition.hosts.any(),
        }
        found = np.select(list(cases.values()), list(cases), Exposure.UNEXPLAINED)
        return found if coalition.has_the_auditor else np.where(found, Exposure.UNEXPLAINED, found)

    def _ever_without(self, edges: Flags) -> Flags:
        """Returns the agents whose host has edges in some plan, but none of these."""
        hosts = int(self._host.max()) + 1
        nodes = self._plan[:, None] * hosts + self._ends
        return np.isin(self._host, nodes[~np.isin(nodes, nodes[edges], kind="table")] % hosts)


def _bare_sums(views: Sequence[View]) -> Iterator[tuple[Ints, Ints]]:
    """For each plan, yields by agent the sum that has it under no mask or seal, and that sum's homes."""
    for groups in (view.groups for view in views):
        for own in groups.of_agent:
            yield np.where(groups.noise_kw[own] == 0, own, NO_SUM), groups.homes[own]


def _differences(bare: list[tuple[Ints, Ints]]) -> Iterator[np.ndarray]:
    """For any two sums that share a home, yields by agent the number of homes in only one, if it is such."""
    for (one, _), (other, _) in combinations(bare, 2):
        shared = (one != NO_SUM) & (other != NO_SUM)
        for own, others in {*zip(one[shared].tolist(), other[shared].tolist(), strict=True)}:
            differs = (one == own) != (other == others)
            if 0 < differs.sum() <= LARGEST_GROUP:
                yield np.where(differs, differs.sum(), np.inf)
