"""A change that needs other steps waits for them, whatever becomes of the service or the register."""

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.hand_over import next_index
from hushgrid.fleet.authority import revoked_auditor_keys
from hushgrid.fleet.identity import read_certificate
from hushgrid.fleet.invitations import Invitation
from tests.authority.accounts import PretendAuditor, restore
from tests.authority.joining import Board, answer


@pytest.fixture
def board(tmp_path):
    """Its service has run, and is now stopped."""
    board = Board(tmp_path, 4, "--cell-hosts", 2, broker=True)
    with PretendAuditor(board).answering():
        assert next_index(board.grid, ())
        yield board


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_change_waits_though_the_service_was_stopped(board, tmp_path, is_restored):
    board.enroll(f"backup --out {tmp_path / 'backup'}")
    board.enroll("replace-auditor-key")
    key = (path := board.grid / "nodes/auditor-0/auditor.key").read_bytes()
    if is_restored:
        restore(board.grid, tmp_path / "backup")
        assert "hand-over" in board.enroll("recover")
    assert next_index(board.grid, ()) is None and path.read_bytes() in key
    board.enroll("hand-over")
    assert next_index(board.grid, ()) == board.register.signed_index


@pytest.mark.parametrize("by_hand", [False, True])
def test_so_does_a_new_pair_of_brokers(board, by_hand):
    board.enroll("brokers a:1")
    next_index(board.grid, ())
    assert set(board.register.directory.cell_pairs) == {0}
    assert board.enroll("hand-over") if by_hand else next_index(board.grid, ["a:1"])
    assert set(board.register.directory.cell_pairs) == {0, 1}


def test_a_certificate_from_a_hold_goes_with_the_directory_that_its_host_can_get(board):
    invitation, key = Invitation.parse(board.invite()[0]), Ed25519PrivateKey.generate()

    def named_as_revoked():
        board.enroll("renew host-0")
        by_hand = read_certificate(board.grid / "nodes/host-0/node.crt")
        served = x509.load_pem_x509_certificate(
            answer(board.grid, invitation, key, is_renewal=True).certificate
        )
        return {*map(revoked_auditor_keys, (by_hand, served))}

    answer(board.grid, invitation, key)
    board.enroll("new-chain --first-gate-at 4000000000")
    board.enroll("chain --deadline-s 9")
    assert named_as_revoked() == {0}
    board.enroll("hand-over")
    assert named_as_revoked() == {1}


def test_nothing_says_to_hand_out_a_held_directory_before_the_auditors_key(board, tmp_path):
    board.enroll(f"backup --out {tmp_path / 'backup'}")
    board.enroll("replace-auditor-key")
    restore(board.grid, tmp_path / "backup")
    printed = board.enroll("recover") + board.enroll("rules --min-share 0.5")
    assert "auditor.key" in printed and "First copy" not in printed


def test_a_change_waits_though_the_backup_is_from_before_the_service_first_ran(tmp_path):
    board = Board(tmp_path, 2, broker=True)
    with PretendAuditor(board).answering():
        board.enroll(f"backup --out {tmp_path / 'backup'}")
        assert next_index(board.grid, ())
        restore(board.grid, tmp_path / "backup")
        board.enroll("recover")
        board.enroll("replace-auditor-key")
        assert next_index(board.grid, ()) is None
