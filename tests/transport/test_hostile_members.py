"""On real processes, members that fuzz, hoard, flood or lie cost the market and its brokers little."""

from pathlib import Path

import pytest

from benchmarks.field.bad_homes import flood, lies
from benchmarks.transport.broker_memory import measure
from benchmarks.transport.fuzz_member import fuzz

pytestmark = pytest.mark.processes(minutes=3)


@pytest.mark.parametrize("broker", [False, True])
def test_a_fuzzing_member_harms_nobody(tmp_path: Path, broker: bool) -> None:
    outcome = fuzz(tmp_path, seed=0, frames=2000, broker=broker)
    assert outcome.harmless, outcome


def test_a_fuzzing_member_harms_nobody_in_a_long_pass(tmp_path: Path) -> None:
    """It sends each neighbour more than a pass's limit on bytes, as it may by chance on a busy machine."""
    outcome = fuzz(tmp_path, seed=0, frames=8000, broker=True, long_pass=True)
    assert outcome.harmless, outcome


def test_a_home_that_sends_to_itself_costs_its_broker_little(tmp_path: Path) -> None:
    assert measure(tmp_path, "itself", connections=4, seconds=4, mbit_s=100)["peak_mb"] < 100


def test_a_home_that_subscribes_and_dials_again_and_again_costs_its_broker_little(tmp_path: Path) -> None:
    """It dials three times a second, which the guard allows."""
    assert measure(tmp_path, "redials", connections=1, seconds=12, mbit_s=150)["peak_mb"] < 100


def test_a_home_that_floods_on_200_connections_is_cut_off_and_named_with_no_restart(tmp_path: Path) -> None:
    seen = flood(tmp_path, "crowd", homes=60, cell_hosts=15, emulators=1, period_s=6.0)
    assert [peer for peer, _, _ in seen["cut_off"]] == [seen["flooder"]] * 2
    assert (seen["named_in_status"], seen["restarts"], seen["status"]) == (True, 0, ["fresh"] * 4)
    hit = {cell for left_out in seen["honest_left_out_by_cell"] for cell in left_out}
    assert {seen["cell_pairs"][cell] for cell in hit} <= {seen["cell_pairs"][1]}
    assert not seen["honest_left_out_by_cell"][-1]


def test_a_liar_in_every_cell_costs_no_pass_and_no_honest_home_its_place(tmp_path: Path) -> None:
    misdeeds = "false_edge", "false_key", "false_sum"
    seen = lies(tmp_path, homes=60, cell_hosts=15, emulators=1, misdeeds=misdeeds)
    assert (seen["status"], seen["passes"], seen["check"]) == (["fresh"] * 4, [1] * 4, 0)
    assert not any(seen["honest_left_out_by_cell"])
    left_out = dict(zip(seen["misdeeds"], seen["liars_left_out"], strict=True))
    assert left_out["false_edge"] == left_out["false_sum"] == seen["liars"] == 4
