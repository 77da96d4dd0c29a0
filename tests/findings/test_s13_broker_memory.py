"""S13: a home subscribed 2,040 times to its inbox, sent to itself and never read. A broker held 1.5 GB."""

from pathlib import Path

from benchmarks.transport.broker_memory import measure


def test_a_home_that_sends_to_itself_costs_its_broker_little(tmp_path: Path) -> None:
    assert measure(tmp_path, "itself", connections=4, seconds=4, mbit_s=100)["peak_mb"] < 100


def test_a_home_that_subscribes_and_dials_again_and_again_costs_its_broker_little(tmp_path: Path) -> None:
    """N83. It dials three times a second, which the guard allows."""
    assert measure(tmp_path, "redials", connections=1, seconds=12, mbit_s=150)["peak_mb"] < 100
