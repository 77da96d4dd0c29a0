"""A join is pending until a record counts its bid. If the board forgets it meanwhile, it joins again."""

import shutil

import pytest

from hushgrid.services.host.pending_join import INVITATION_FILE
from tests.authority.accounts import invite, restore, table
from tests.authority.enrolled import AUDITOR, BID_HEADER, COORDINATOR, give_standing_bids, output_of
from tests.authority.joining import HOSTS, SERVICE, running
from tests.support import PATIENCE_S, eventually


def join(board, name: str, invitation: str) -> str:
    printed = output_of("join", invitation, "--dir", board.machine(name), "--wait-s", PATIENCE_S)
    config = board.machine(name) / "node.toml"
    config.write_text(f'bids = "bids"\n{config.read_text()}')
    (agent,) = board.register.hosts.agents_of(board.config(name).number)
    give_standing_bids(board.machine(name), [f"{agent},base,2,2,0,0"])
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
        (agent,) = board.register.hosts.agents_of(board.config(forgotten).number)
        (board.machine(forgotten) / "bids/bids.csv").write_text(f"{BID_HEADER}\n{agent},base,2,2,0,0\n")
        board.start(forgotten)
        eventually(
            lambda: not any((board.machine(each) / INVITATION_FILE).exists() for each in (forgotten, other))
        )
        assert board.exit_code(forgotten) is board.exit_code(other) is None


@pytest.mark.processes
def test_a_new_box_that_the_board_has_forgotten_takes_no_record_for_a_confirmation(tmp_path, monkeypatch):
    monkeypatch.setattr("hushgrid.cli.join._BEACON_WITHIN_S", 0.0)
    old, new = "host-old", "host-new"
    with running(tmp_path / "board") as board:
        board.serve()
        join(board, old, invite(board.grid, "account,enrolled_kw\nA,3\n")["A"]["invitation"])
        board.start(old)
        board.await_fresh(10 * HOSTS + 2)
        board.stop(old)
        invitation = table(board.grid, "member", "A", "--replace-box")["A"]["invitation"]
        board.enroll(f"backup --out {tmp_path / 'backup'}")
        board.stop(COORDINATOR)
        join(board, new, invitation)
        for name in SERVICE, AUDITOR:
            board.stop(name)
        shutil.rmtree(board.machine(AUDITOR) / "data")
        restore(board.grid, tmp_path / "backup")
        board.enroll(f"recover --directory {board.machine(COORDINATOR) / 'data/adopted-directory.signed'}")
        board.copy("directory.signed")
        board.start(AUDITOR, COORDINATOR, new)
        pending, log = board.machine(new) / INVITATION_FILE, board.machine(new) / "log"
        board.await_fresh(10 * HOSTS)
        eventually(lambda: not pending.exists() or (board.machine(new) / "bids/setpoints.csv").exists())
        board.await_fresh(10 * HOSTS)
        board.serve()
        eventually(lambda: not pending.exists() or board.exit_code(new) is not None)
        assert "enrolled this home anew" in log.read_text()
        board.start(new)
        board.await_fresh(10 * HOSTS + 2)
        eventually(lambda: not pending.exists())
