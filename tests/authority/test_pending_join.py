"""A join is pending until the home has had a record. If the board forgets it meanwhile, it joins again."""

import shutil

import pytest

from hushgrid.services.host.pending_join import INVITATION_FILE
from tests.authority.accounts import restore
from tests.authority.enrolled import AUDITOR, COORDINATOR, output_of
from tests.authority.joining import HOSTS, SERVICE, running
from tests.support import PATIENCE_S, eventually


def join(board, name: str, invitation: str) -> str:
    printed = output_of("join", invitation, "--dir", board.machine(name), "--wait-s", PATIENCE_S)
    (board.machine(name) / "bids").mkdir()
    config = board.machine(name) / "node.toml"
    config.write_text(f'bids = "bids"\n{config.read_text()}')
    return printed


@pytest.mark.processes
def test_a_join_outlives_the_loss_of_the_authority_and_its_only_auditor(tmp_path, monkeypatch):
    monkeypatch.setattr("hushgrid.cli.join._BEACON_WITHIN_S", 0.0)
    forgotten, other = "host-forgotten", "host-other"
    with running(tmp_path / "board") as board:
        first, second = board.invite("--count 2")
        board.enroll(f"backup --out {tmp_path / 'backup'}")
        board.stop(COORDINATOR)
        board.serve()
        assert "pending" in join(board, forgotten, first)
        for name in SERVICE, AUDITOR:
            board.stop(name)
        shutil.rmtree(board.machine(AUDITOR) / "data")
        restore(board.grid, tmp_path / "backup")
        board.enroll(f"recover --directory {board.machine(COORDINATOR) / 'data/adopted-directory.signed'}")
        board.start(AUDITOR, COORDINATOR)
        board.serve()
        board.await_fresh(10 * HOSTS)
        join(board, other, second)
        assert board.config(other).number == board.config(forgotten).number

        board.start(forgotten, other)
        eventually(lambda: board.exit_code(forgotten) is not None)
        assert "enrolled this home anew" in (board.machine(forgotten) / "log").read_text()
        assert board.config(forgotten).number == board.config(other).number + 1
        board.start(forgotten)
        eventually(
            lambda: not any((board.machine(each) / INVITATION_FILE).exists() for each in (forgotten, other))
        )
        assert board.exit_code(forgotten) is board.exit_code(other) is None
