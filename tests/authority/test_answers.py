"""Neither a broker nor a restore undoes what the board has told a home, or has done."""

import shutil

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.answers import Answerer
from hushgrid.authority.deployment import opened
from hushgrid.fleet.invitations import Credentials, Invitation, Request, invited_name, open_answer
from tests.authority.accounts import with_an_auditor
from tests.authority.enrolled import hushgrid
from tests.authority.joining import answer

pytestmark = pytest.mark.processes

new_key = Ed25519PrivateKey.generate


@pytest.fixture
def board(tmp_path):
    """No leader passes anything on to its auditor."""
    with with_an_auditor(tmp_path) as board:
        yield board


def back_up(board):
    return shutil.copytree(board.grid, board.grid.with_name("backup"))


def recover(backup, *more):
    code, printed = hushgrid("enroll", backup, "recover", *more)
    assert code == 0, printed


def test_a_revoked_replica_confirms_no_join_no_command_and_no_clock(board):
    invitation = Invitation.parse(board.invite()[0])
    board.enroll("revoke auditor-0")
    assert "can't enrol anyone just now" in answer(board.grid, invitation, new_key()).reason
    assert "no node answered" in board.enroll("rate 0 --rating-kw 50")
    with opened(board.grid) as deployment:
        assert deployment.clock_problem()


def test_a_broker_that_repeats_a_request_in_another_name_gets_no_refusal_to_show_the_home(board):
    invitation, key = Invitation.parse(board.invite()[0]), new_key()
    request = Request.make(key, invitation)
    answers = Answerer(board.grid, 365).answer(
        dict.fromkeys([invited_name(invitation.grant.number), invited_name(1), "host-0"], request)
    )
    opened = [open_answer(invitation.authority_key, request, each, key) for each in answers.values()]
    assert {type(each) for each in opened} == {Credentials}


def test_a_home_that_has_just_joined_keeps_its_number_and_its_invitation_stays_used(board, tmp_path):
    backup, key = back_up(board), new_key()
    first, second = map(Invitation.parse, board.invite("--count 2"))
    joined = answer(board.grid, first, key)
    assert not isinstance(answer(backup, second, new_key()), Credentials)
    (tmp_path / "node.crt").write_bytes(joined.certificate)
    recover(backup, "--certificate", tmp_path / "node.crt")
    assert "has been used" in answer(backup, first, new_key()).reason
    assert answer(backup, first, key).host == joined.host != answer(backup, second, new_key()).host


def test_no_home_is_answered_until_the_auditor_has_its_enrolment(board, monkeypatch):
    invitation, key = Invitation.parse(board.invite()[0]), new_key()
    with monkeypatch.context() as patch:
        patch.setattr("hushgrid.authority.deployment.Deployment.tell_auditor", lambda *_: {})
        for _ in range(2):
            assert not isinstance(answer(board.grid, invitation, key), Credentials)
    assert answer(board.grid, invitation, key).host == 2


def test_a_withdrawn_invitation_stays_withdrawn(board):
    backup, (text,) = back_up(board), board.invite()
    board.enroll(f"withdraw {text}")
    assert not isinstance(answer(backup, Invitation.parse(text), new_key()), Credentials)
    recover(backup)
    assert "withdrawn" in answer(backup, Invitation.parse(text), new_key()).reason


def test_a_restored_service_does_not_replace_a_newer_offer(board):
    backup = back_up(board)
    board.enroll("revoke host-1")
    with opened(backup) as restored:
        restored.tell_auditor()
    code, printed = hushgrid("enroll", backup, "renew", "host-1")
    assert code == 2 and "recover" in printed


def test_a_revocation_that_the_operator_has_kept_back_stands(board):
    backup = back_up(board)
    board.enroll("revoke host-1")
    recover(backup)
    assert "is revoked" in hushgrid("enroll", backup, "renew", "host-1")[1]
