"""Sets of agents as runs give what flags by agent would."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from hushgrid.protocol import agent_runs
from hushgrid.protocol.agent_lists import runs_of
from hushgrid.protocol.record import unpack_flags
from hushgrid_testbed.simulator.cluster import make_fleet


@settings(max_examples=200, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 2), st.booleans(), st.booleans()), min_size=1, max_size=30))
def test_any_sets_in_any_cells(agents):
    cell, one, other = map(np.array, zip(*agents, strict=True))
    fleet = make_fleet(other, np.arange(len(agents)), 0.0, 1.0, host_cell=cell, cell_versions=(1, 1, 1))
    runs = agent_runs.of_cells((own, one[own.agent_numbers]) for own in map(fleet.cell, fleet.cells))
    assert runs.tolist() == runs_of(one).tolist()
    assert agent_runs.without(runs, runs_of(other)).tolist() == runs_of(one & ~other).tolist()
    assert agent_runs.count_homes(runs, fleet) == (one & ~other).sum()
    assert agent_runs.enrolled_in(fleet).tolist() == [0, len(agents)]
    assert unpack_flags(agent_runs.pack(runs), len(agents)).tolist() == one.tolist()
