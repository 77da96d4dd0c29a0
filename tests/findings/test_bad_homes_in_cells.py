"""On real processes, with four cells of homes on two pairs of brokers."""

from pathlib import Path

from benchmarks.field.bad_homes import flood, lies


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
    assert seen["liars_left_out"][-1] == seen["liars"] == 4
