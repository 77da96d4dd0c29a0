"""On real processes, the board's changes reach every node although nobody copies a directory."""

import shutil

import pytest

from tests.authority.joining import HOSTS, running
from tests.support import eventually, free_port

HOST_KW = 10


@pytest.mark.processes
def test_a_join_and_a_revocation_reach_a_concentrator_that_was_away_and_lost_its_disk(tmp_path):
    concentrators = [f"concentrator --address 127.0.0.1:{free_port()}" for _ in range(2)]
    with running(tmp_path, *concentrators) as board:
        board.stop("concentrator-0")
        shutil.rmtree(board.machine("concentrator-0") / "data")
        board.enroll("hosts --count 2 --homes 5")
        board.start(*board.hand_out())
        board.serve()
        board.enroll("revoke host-3")
        board.await_fresh((HOSTS + 1) * HOST_KW)
        board.start("concentrator-0")
        board.stop("concentrator-1")
        eventually(lambda: {cell["concentrator"] for cell in board.health()["cells"]} == {None, 0})
        board.await_fresh((HOSTS + 1) * HOST_KW)
    for log in tmp_path.glob("machines/*/log"):
        assert "incomplete_directory" not in log.read_text() and "forged_directory" not in log.read_text()
