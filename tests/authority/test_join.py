"""An invitation enrols one home, once, whatever goes wrong, and is good for nothing else."""

import asyncio
import contextlib
import itertools
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority import storage
from hushgrid.authority.answers import Answerer
from hushgrid.authority.register import Register
from hushgrid.fleet import invitations
from hushgrid.fleet.authority import request_pem
from hushgrid.fleet.broker_access import answer_subject, request_subject
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.identity import read_certificate, read_key
from hushgrid.fleet.invitations import GRACE_S, Credentials, Invitation, Request, invited_name, open_answer
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.transport.enrolment import Visit
from hushgrid.transport.nats import trusting
from hushgrid.transport.parts import Parts, split
from hushgrid.transport.session import PART_BYTES
from tests.authority.enrolled import hushgrid
from tests.authority.joining import Board, Crash, answer, crashing, running
from tests.support import PATIENCE_S, eventually

replace = msgspec.structs.replace


@pytest.fixture(scope="module")
def board(tmp_path_factory):
    with running(tmp_path_factory.mktemp("board")) as board:
        board.serve()
        yield board


def join(invitation: str, folder: Path) -> tuple[int, str]:
    """With little wait for the beacon, which is another test's business."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("hushgrid.cli.join._BEACON_WITHIN_S", 0.0)
        return hushgrid("join", invitation, "--dir", folder, "--wait-s", PATIENCE_S)


def issued_for(board, invitation: str) -> list:
    return [
        each for each in board.register.issued if each.serial == Invitation.parse(invitation).grant.number
    ]


def used(board, folder):
    (invitation,) = board.invite()
    assert join(invitation, folder / "first")[0] == 0
    return invitation


def expired(board, _):
    return board.invite("--days 1e-9")[0]


def long_expired(board, _):
    """So long that the brokers refuse it too."""
    with pytest.MonkeyPatch.context() as patch:
        then = time.time() - GRACE_S - 2 * 86_400
        patch.setattr(time, "time", lambda: then)
        return board.invite("--days 1")[0]


def withdrawn(board, _):
    (invitation,) = board.invite()
    board.enroll(f"withdraw {invitation}")
    return invitation


def cut_short(board, _):
    return board.invite()[0][:-5]


def made_to_last(board, folder):
    invitation = Invitation.parse(text := expired(board, folder))
    longer = msgspec.msgpack.encode(replace(invitation.grant, expires_at=time.time() + 1000))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Invitation, "grant", Invitation.parse(text).grant)
        return replace(invitation, signed_grant=invitation.signed_grant[:64] + longer).text()


def from_another_board(board, folder):
    (other,) = Board(folder / "other", 0, broker=True).invite()
    real = Invitation.parse(board.invite()[0])
    return replace(
        Invitation.parse(other), brokers=real.brokers, broker_authority=real.broker_authority
    ).text()


@pytest.mark.processes
@pytest.mark.parametrize(
    ("spoil", "said"),
    [
        (used, "has been used"),
        (expired, "expired on"),
        (long_expired, "expired on"),
        (withdrawn, "withdrawn"),
        (cut_short, "cut short"),
        (made_to_last, "forged"),
        (from_another_board, "forged"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_a_bad_invitation_gets_a_clear_error_and_changes_nothing(board, tmp_path, spoil, said):
    invitation = spoil(board, tmp_path)
    before = board.books
    code, printed = join(invitation, tmp_path / "new/home")
    assert code == 2 and said in printed and len(printed.splitlines()) == 1, printed
    assert board.books == before and not (tmp_path / "new").exists()


@pytest.mark.processes
def test_an_invitation_is_found_in_a_members_row_but_none_is_picked_from_several(board):
    first, second = board.invite("--count 2")
    sheet = f'"account","name","invitation"\n"A-1","Ann","{first}"\n'
    assert Invitation.parse(sheet) == Invitation.parse(first)
    with pytest.raises(BadInput, match="not one invitation"):
        Invitation.parse(f'{sheet}"A-2","Bob","{second}"\n')


@pytest.mark.processes
def test_no_change_of_one_character_makes_another_invitation(board):
    (text,) = board.invite()
    assert Invitation.parse(f" {text[:70]}\r\n{text[70:]}\n") == Invitation.parse(text)
    for at in range(len(text)):
        with contextlib.suppress(BadInput):
            assert Invitation.parse(text[:at] + "01"[text[at] == "0"] + text[at + 1 :]) == Invitation.parse(
                text
            )


@pytest.mark.processes
def test_a_folder_that_has_joined_is_kept_and_so_is_the_second_invitation(board, tmp_path):
    first, second = board.invite("--count 2")
    (tmp_path / "letter").write_text(first)
    (tmp_path / "home.toml").write_text("my own")
    assert join(tmp_path / "letter", tmp_path)[0] == 0
    files = {path: path.read_bytes() for path in tmp_path.iterdir()}
    code, printed = join(second, tmp_path)
    assert code == 2 and "enrolled node already" in printed
    assert join(first, tmp_path)[0] == 0
    assert files == {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert files[tmp_path / "home.toml"] == b"my own" and not issued_for(board, second)
    assert f"by invitation {Invitation.parse(first).grant.number}" in board.enroll("list")


@pytest.mark.processes
def test_of_four_that_use_one_invitation_at_once_one_joins(board, tmp_path):
    (invitation,) = board.invite()
    hosts = board.register.directory.fleet.hosts
    command = [sys.executable, "-m", "hushgrid.cli", "join", invitation, "--wait-s", str(PATIENCE_S), "--dir"]
    joins = [
        subprocess.Popen([*command, tmp_path / name], stderr=subprocess.PIPE, text=True) for name in "abcd"
    ]
    errors = sorted(each.communicate()[1] for each in joins)
    assert errors[0] == "" and all("has been used" in error for error in errors[1:]), errors
    (winner,) = tmp_path.iterdir()
    (issued,) = issued_for(board, invitation)
    assert issued.key == read_key(winner / "node.key").public_key().public_bytes_raw()
    assert board.register.directory.fleet.hosts == hosts + 1


@pytest.mark.processes
def test_a_home_that_crashes_at_each_write_in_turn_joins_once(board, tmp_path):
    (invitation,) = board.invite()
    hosts = board.register.directory.fleet.hosts
    files = (
        "node.key daily.key authority.crt node.crt directory.signed broker-authority.crt broker.jwt "
        "pending-invitation node.toml home.toml"
    )
    for name in files.split():
        with pytest.raises(Crash), crashing(lambda path, name=name: path.name == name):
            join(invitation, tmp_path)
    code, printed = join(invitation, tmp_path)
    assert code == 0, printed
    assert sorted(path.name for path in tmp_path.iterdir()) == sorted(files.split())
    assert read_certificate(tmp_path / "node.crt").serial_number == issued_for(board, invitation)[0].serial
    assert board.register.directory.fleet.hosts == hosts + 1


@pytest.mark.processes
def test_a_service_that_crashes_at_any_write_enrols_the_home_once(board):
    for write in itertools.count():
        invitation, key = Invitation.parse(board.invite()[0]), Ed25519PrivateKey.generate()
        hosts, first = board.register.directory.fleet.hosts, None
        writes_left = itertools.count(write, -1)

        def step_or_crash(path, left=writes_left, step=storage._naming):  # which is round every use of SQLite
            if next(left) == 0:
                raise Crash
            return step(path)

        with contextlib.suppress(Crash), pytest.MonkeyPatch.context() as patch:
            patch.setattr(storage, "_naming", step_or_crash)
            first = answer(board.grid, invitation, key)
        assert answer(board.grid, invitation, key).host == hosts
        assert "has been used" in answer(board.grid, invitation, Ed25519PrivateKey.generate()).reason
        assert board.register.directory.fleet.hosts == hosts + 1
        if first:
            break
    assert write > 5


@pytest.mark.processes
def test_an_operator_that_sees_every_message_enrols_nobody_and_reads_no_credentials(board):
    invitation, key = Invitation.parse(board.invite()[0]), Ed25519PrivateKey.generate()
    name, real = invited_name(invitation.grant.number), Request.make(key, invitation)
    own = Ed25519PrivateKey.generate()
    swapped = replace(Request.peek(real), signing_request=request_pem(own))
    own_grant = replace(invitation.grant, key=own.public_key().public_bytes_raw()).signed(own)
    forgeries = [
        real[:64] + msgspec.msgpack.encode(swapped),
        invitations._sign(own, invitations._REQUEST, swapped),
        invitations._sign(own, invitations._REQUEST, replace(swapped, signed_grant=own_grant)),
        Request.make(own),
    ]
    rubbish = [random.Random(at).randbytes(at) for at in range(100)]
    rubbish += [real[:at] + bytes([real[at] ^ 1]) + real[at + 1 :] for at in range(len(real))]
    answerer, before = Answerer(board.grid, 365), board.books
    for forgery in forgeries:
        signed = answerer.answer({name: forgery})[name]
        assert open_answer(invitation.authority_key, forgery, signed, own).is_final
    for each in rubbish:
        answerer.answer({name: each})
    assert board.books == before

    signed = answerer.answer({name: real})[name]
    given = open_answer(invitation.authority_key, real, signed, key)
    assert isinstance(given, Credentials)
    secrets = key.private_bytes_raw(), invitation.key, given.token.encode()
    assert not any(secret in real + signed for secret in secrets)
    assert ExchangeKey(key).public == board.register.directory.exchange_key(given.host)
    with pytest.raises(Rejected):
        open_answer(invitation.authority_key, Request.make(key, invitation), signed, key)


@pytest.mark.processes
def test_only_a_home_that_joined_and_still_stands_is_renewed(board, tmp_path):
    def renew(key_file: Path, days: float = 1000):
        key = read_key(key_file)
        request = Request.make(key)
        signed = Answerer(board.grid, days).answer({"host": request})["host"]
        return open_answer(board.register.authority.key.public_key(), request, signed, key)

    assert "did not join by invitation" in renew(board.machine("host-1") / "node.key").reason
    for name, said in (("revoke", "revoked"), ("retire", "retired")):
        assert join(board.invite()[0], tmp_path / name)[0] == 0
        first, before = read_certificate(tmp_path / name / "node.crt"), board.books
        host = renew(tmp_path / name / "node.key", days=365).host
        assert board.books == before
        renewed = x509.load_pem_x509_certificate(renew(tmp_path / name / "node.key").certificate)
        assert renewed.serial_number == first.serial_number
        assert (renewed.not_valid_after_utc - first.not_valid_after_utc).days == 1000 - 365
        board.enroll(f"{name} host-{host}")
        assert said in renew(tmp_path / name / "node.key", days=3000).reason


@pytest.fixture
def own_board(tmp_path):
    """Once a backup has recovered, the original is behind the nodes, and of no use to another test."""
    with running(tmp_path / "board") as board:
        board.serve()
        yield board


@pytest.mark.processes
def test_a_restored_service_signs_nothing_until_it_has_relearnt_what_is_used(own_board, tmp_path):
    board, backup = own_board, tmp_path / "backup"
    shutil.copytree(board.grid, backup)
    invitation = Invitation.parse(used(board, tmp_path))
    kept = board.machine("auditor-0") / "data/adopted-directory.signed"
    eventually(lambda: kept.read_bytes() == (board.grid / "directory.signed").read_bytes())
    unconfirmed = Board(tmp_path / "other", 0, broker=True)
    for folder, each in ((backup, invitation), (unconfirmed.grid, Invitation.parse(unconfirmed.invite()[0]))):
        before = len(Register.load(folder / "authority").issued)
        assert not answer(folder, each, Ed25519PrivateKey.generate()).is_final
        assert len(Register.load(folder / "authority").issued) == before
    code, printed = hushgrid("enroll", backup, "recover")
    assert code == 0, printed
    assert "has been used" in answer(backup, invitation, Ed25519PrivateKey.generate()).reason
    assert isinstance(answer(backup, invitation, read_key(tmp_path / "first/node.key")), Credentials)


@pytest.mark.processes
def test_only_one_service_runs(board, monkeypatch):
    monkeypatch.setattr("hushgrid.system.process._PREDECESSOR_EXIT_S", 0.0)
    assert "running already" in hushgrid("enroll", board.grid, "serve")[1]


def visit(invitation: Invitation, inbox: str, token: str | None = None) -> Visit:
    context = trusting(invitation.broker_authority)
    return Visit(invitation.brokers, lambda: (context, token or invitation.token), inbox)


@pytest.mark.processes
def test_an_invitation_reads_and_writes_nothing_else_at_the_broker(board):
    invitation, other = map(Invitation.parse, board.invite("--count 2"))
    name, others = invited_name(invitation.grant.number), invited_name(other.grant.number)
    own = answer_subject(name)

    async def refusal(inbox: str, subject: str | None = None, size: int = 1) -> str:
        with visit(invitation, inbox) as holder:
            while "it said" not in str(holder.failures):
                if subject:
                    holder._client.publish(subject.encode(), bytes(size))
                assert await holder.hear() is None
            return str(holder.failures)

    async def try_all() -> None:
        reading = (
            ">",
            "hushgrid.all.*.*",
            "hushgrid.host-0.*",
            answer_subject(others),
            request_subject("*"),
            "$SYS.>",
        )
        writing = own, request_subject(others), f"hushgrid.coordinator-0.{name}", "hushgrid.host-0.enrolment"
        async with asyncio.timeout(PATIENCE_S):
            tries = [*map(refusal, reading), *(refusal(own, subject) for subject in writing)]
            for each in tries:
                assert "Permissions Violation" in await each
                await asyncio.sleep(0.2)  # or the guard would cut it off, for dialling so often
            assert "Maximum Payload" in await refusal(own, request_subject(name), 10_000)

    asyncio.run(try_all())


@pytest.mark.processes
def test_a_flood_with_a_used_invitation_is_cut_off_and_costs_its_home_and_the_others_nothing(board, tmp_path):
    text = used(board, tmp_path)
    invitation = Invitation.parse(text)
    name, request = (
        invited_name(invitation.grant.number),
        Request.make(Ed25519PrivateKey.generate(), invitation),
    )

    async def flood() -> None:
        async with asyncio.timeout(PATIENCE_S):
            with visit(invitation, answer_subject(name)) as holder:
                while not holder.is_refused:
                    for _ in range(100):  # a host may send more
                        holder._client.publish(request_subject(name).encode(), request)
                    await holder.hear()
                    await asyncio.sleep(0.05)

    asyncio.run(flood())
    assert "an invitation" in (board.machine("broker-0") / "log").read_text()
    assert join(text, tmp_path / "first")[0] == 0
    assert join(board.invite()[0], tmp_path / "second")[0] == 0


def test_a_directory_of_many_parts_comes_whole_or_not_at_all():
    whole, parts = random.Random(0).randbytes(3 * PART_BYTES), Parts(4 * PART_BYTES)
    first, second, last = split(whole)
    assert not any(map(parts.add, [first, last, second, last, b"", first, second]))
    assert [*map(parts.add, [first, second, last])] == [None, None, whole]
    assert not any(map(Parts(PART_BYTES).add, [first, second, last]))
