"""Every node needs the proof's native module, and says so as it starts."""

import subprocess
import sys

import pytest

from hushgrid.proof import curve
from hushgrid.services.proof_tables import make_proof_tables
from tests.support import free_port
from tests.testbed.cluster.runs import hushgrid

WITHOUT_IT = (
    "import sys; sys.modules['hushgrid.proof._native'] = None\n"
    "from hushgrid.cli.main import main; sys.exit(main())"
)


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    grid = tmp_path_factory.mktemp("native") / "grid"
    auditor, broker, concentrator = (f"127.0.0.1:{free_port()}" for _ in range(3))
    for command in (
        ("init", grid, "--island", "--fuse=3x25", "--auditor", auditor, "--broker", broker),
        ("enroll", grid, "host", "--homes", "1"),
        ("enroll", grid, "concentrator", "--address", concentrator),
    ):
        done = hushgrid(*command)
        assert done.returncode == 0, done.stderr
    return grid / "nodes"


@pytest.mark.processes
@pytest.mark.parametrize("role", ["host", "coordinator", "concentrator", "auditor"])
def test_a_node_without_the_native_module_says_how_to_get_it_and_does_not_start(nodes, role):
    command = [sys.executable, "-c", WITHOUT_IT, role, nodes / f"{role}-0/node.toml"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 2 and "Traceback" not in done.stderr
    assert "hushgrid.proof._native, which is missing" in done.stderr and "gcc" in done.stderr


def test_no_ladder_needs_a_table_that_was_not_made_at_the_start():
    curve.shape.cache_clear()
    curve.table.cache_clear()
    make_proof_tables((-1000.0, 17_500.0))
    made = curve.table.cache_info().misses
    for probes, roots_per_probe in ((40, 1), (1926, 1), (1926, 2)):
        curve.shape(probes, roots_per_probe)
    assert curve.table.cache_info().misses == made
