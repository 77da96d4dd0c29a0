"""While the enrolment service runs, commands work, and their changes reach the nodes with no file copied."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.deployment import serving
from hushgrid.authority.hand_over import is_quiet, next_index
from hushgrid.authority.register import Register
from hushgrid.fleet.directory.index import unchecked_index
from hushgrid.fleet.invitations import Credentials, Invitation
from hushgrid.market.timetable import Timetable
from tests.authority.enrolled import Enrolled, hushgrid, output_of
from tests.authority.joining import HOSTS, PERIOD_S, answer, running
from tests.support import eventually, free_broker, free_port

ALL_KW = 10 * HOSTS


@pytest.mark.processes
def test_a_new_pair_and_the_first_concentrator_get_cells_only_once_they_run(tmp_path):
    def runners():
        return {cell["concentrator"] for cell in board.health()["cells"] if cell["hosts"]}

    def joins():
        invitation = Invitation.parse(board.invite()[0])
        return isinstance(answer(board.grid, invitation, Ed25519PrivateKey.generate()), Credentials)

    with running(tmp_path) as board:
        board.serve()
        board.enroll(f"brokers {free_broker()}")
        board.await_fresh(ALL_KW)
        assert set(board.register.directory.cell_pairs) == {0}
        board.start(*board.hand_out())
        eventually(lambda: 1 in board.register.directory.cell_pairs)
        eventually(lambda: len(board.health()["cells"]) == len(board.register.directory.cell_pairs))
        board.await_fresh(ALL_KW)

        assert "hand-over" in board.enroll(f"concentrator --address 127.0.0.1:{free_port()}")
        board.await_fresh(ALL_KW)
        assert runners() == {None} and not joins()
        board.start(*board.hand_out())
        board.enroll("hand-over")
        eventually(lambda: runners() == {None, 0})
        assert "hand-over" not in board.enroll(f"concentrator --address 127.0.0.1:{free_port()}")
        board.enroll("revoke host-3")
        board.await_fresh(ALL_KW - 10)
        assert joins()


@pytest.mark.processes
def test_a_lowered_share_ends_an_outages_stale_intervals_and_then_ends_by_itself(tmp_path):
    def is_stale():
        return board.generator().get("stale_for", "0") != "0"

    with running(tmp_path, "rules --min-share 0.9") as board:
        board.serve()
        board.stop("host-3")
        eventually(is_stale)
        assert "needs 13 homes, and then 23" in board.enroll("outage --min-share 0.5")
        board.await_fresh(ALL_KW - 10)
        board.enroll(f"outage --min-share 0.5 --hours {PERIOD_S / 3600}")
        eventually(is_stale)


def test_an_outage_is_bounded_and_can_be_ended_early(tmp_path):
    grid = Enrolled(tmp_path, 1).grid
    for options in ("0.8", "0", "nan", "0.5 --hours 73", "0.5 --hours 0"):
        assert hushgrid("enroll", grid, "outage", "--min-share", *options.split())[0] == 2
    output_of("enroll", grid, "outage", "--min-share", 0.5)
    assert Register.load(grid / "authority").directory.fleet.lowered_share == (0.5, 0, 144)
    output_of("enroll", grid, "outage", "--end")
    assert Register.load(grid / "authority").directory.fleet.lowered_share is None


@pytest.mark.parametrize(
    ("after_gate_s", "expected"),
    [(1, False), (239, False), (241, True), (284, True), (286, False), (299, False)],
)
def test_a_command_is_handed_over_at_once_only_between_two_clearings(after_gate_s, expected):
    assert is_quiet(Timetable(300, 1000, 240), 4000 + after_gate_s) == expected


@pytest.mark.parametrize(
    "line",
    [
        "replace-auditor-key",
        "hosts --count 1",
        "move auditor-0 --address 127.0.0.1:1",
        "chain --deadline-s 9",
        "new-chain --first-gate-at 4000000000",
    ],
)
def test_a_change_that_needs_other_steps_first_is_held_back(tmp_path, line):
    enrolled = Enrolled(tmp_path, 1, broker=True)
    with serving(enrolled.grid):
        enrolled.enroll(line)
        assert "hand-over" in enrolled.enroll("revoke host-0")
        assert next_index(enrolled.grid, ()) is None
        enrolled.enroll("hand-over")
        assert next_index(enrolled.grid, ()) == Register.load(enrolled.grid / "authority").signed_index


def test_the_parts_that_coordinators_may_be_fetching_outlast_later_changes(tmp_path):
    enrolled = Enrolled(tmp_path, 1, broker=True)
    handed_over = unchecked_index(next_index(enrolled.grid, ()))
    for rating_kw in (7, 8, 9):
        enrolled.enroll(f"rate 0 --rating-kw {rating_kw}")
    store = Register.load(enrolled.grid / "authority").store
    assert all(map(store.part, handed_over.hashes))
    assert store.value("select count(*) from parts") == len(handed_over.hashes) + 1
