"""S9: whatever a member sends, the market stays fresh. For too large a frame it is cut off, and named."""

from pathlib import Path

import pytest

from benchmarks.transport.fuzz_member import fuzz


@pytest.mark.parametrize("broker", [False, True])
def test_a_fuzzing_member_harms_nobody(tmp_path: Path, broker: bool) -> None:
    outcome = fuzz(tmp_path, seed=0, frames=2000, broker=broker)
    assert outcome.harmless, outcome


def test_a_fuzzing_member_harms_nobody_in_a_long_pass(tmp_path: Path) -> None:
    """It sends each neighbour more than a pass's limit on bytes, as it may by chance on a busy machine."""
    outcome = fuzz(tmp_path, seed=0, frames=8000, broker=True, long_pass=True)
    assert outcome.harmless, outcome
