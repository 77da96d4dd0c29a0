"""A host's feed holds its own agents' bids and nothing of anyone else's."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid_testbed.cluster.feed import Feed, write_feeds

ROWS = [Row(2, "kiln", 9.25, 1, 0, 50), Row(0, "base", 1, 1, 0, 0), Row(1, "ev", 7, 0, 40, 40)]


def test_each_host_reads_only_its_own_rows(tmp_path: Path) -> None:
    paths = [tmp_path / str(host) for host in range(3)]
    write_feeds(paths, np.array([0, 0, 2], np.int32), 2, [Bids.from_rows([]), Bids.from_rows(ROWS)])
    everyone = np.arange(3, dtype=np.int32)
    first, empty, last = (Feed(path, 2).bids(1, everyone) for path in paths)
    assert first.to_bytes() == Bids.from_rows(ROWS[1:]).to_bytes()
    assert last.to_bytes() == Bids.from_rows(ROWS[:1]).to_bytes()
    assert not len(empty.agent) and not len(Feed(paths[0], 2).bids(0, everyone).agent)
    assert Feed(paths[0], 2).bids(1, everyone[1:]).agent.tolist() == [1]
    for secret in (b"kiln", np.float64(9.25).tobytes()):
        assert [secret in path.read_bytes() for path in paths] == [False, False, True]


@pytest.mark.processes
def test_a_node_loads_no_parquet_reader() -> None:
    code = "import sys, hushgrid_testbed.cluster.node, hushgrid_testbed.cluster.feed; "
    code += "sys.exit('pyarrow' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0
