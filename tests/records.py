"""Gives a record its lists of agents, from plain numbers."""

import numpy as np

from hushgrid.protocol.agent_lists import AgentLists, Division, runs_of_numbers
from hushgrid.protocol.record import Record


def with_lists(record: Record, left_out=(), not_acted=(), enrolled=None) -> Record:
    """By default the enrolled are the record's own, or else every number up to the highest one named."""
    highest = max([0, *left_out, *(() if not_acted is None else not_acted)])
    if enrolled is not None:
        runs = _runs(enrolled)
    else:
        runs = record.lists.enrolled if record.lists else np.array([0, highest + 1])
    division = record.lists.division if record.lists else Division.by_number(int(runs.max(initial=0)))
    idle = None if not_acted is None else _runs(not_acted)
    return record.with_lists(AgentLists(division, runs, _runs(left_out), idle))


def _runs(agents):
    return runs_of_numbers(np.unique(np.array(agents, np.int64)))
