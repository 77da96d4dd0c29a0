"""After a restore the register is as the board confirmed it, or `settle` refuses and says what is missing."""

import random
import shutil
from dataclasses import dataclass, field
from types import SimpleNamespace
from unittest import mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.authority import node_folders
from hushgrid.authority.certificates import Issued
from hushgrid.authority.deployment import Deployment, opened
from hushgrid.fleet.broker_access import MOST_REQUEST_BYTES
from hushgrid.fleet.broker_keys import operator_key
from hushgrid.fleet.directory import ConflictingDirectory
from hushgrid.fleet.invitations import Invitation, Request
from hushgrid.fleet.names import Credential, parse_peer
from hushgrid.transport.revocations import KeptPages
from tests.authority.accounts import PretendAuditor, invite, restore, table, use
from tests.authority.enrolled import COORDINATOR, hushgrid
from tests.authority.joining import Board, answer
from tests.authority.pay import export, settled
from tests.zones import clock_at, moment

NOW = moment("2026-01-10", "UTC")
MONTHS = "2026-01", "2026-02", "2026-03"
DELIVERING = [agent for agent in range(60) if agent % 3]


@pytest.fixture
def board(tmp_path):
    options = "--first-gate-at", NOW, "--period-s", 86_400, "--zone", "UTC", "--cell-hosts", 4
    with clock_at(NOW + 1):
        board = Board(tmp_path, 2, *options, broker=True)
        events = range(1, 3), range(30, 32), range(60, 62)
        board.ledger = export(board, "ledger", 85, *events, homes=DELIVERING)
        board.auditor, board.backup = PretendAuditor(board), tmp_path / "backup"
        board.enroll(f"backup --out {board.backup}")
        with board.auditor.answering():
            yield board


def enter(board, rows, *options):
    return invite(board.grid, f"account,enrolled_kw,agent\n{rows}\n", *options)


def paid(board, month=MONTHS[0], offline=False):
    return settled(board.grid, month, [board.ledger], offline=offline)


@dataclass
class Promised:
    """What one member has been told."""

    kw_from: dict[str, int]
    state: str
    homes: list[int] = field(default_factory=list)
    invitation: dict[str, str] | None = None

    def credit(self, month):
        kw = self.kw_from[max(since for since in self.kw_from if since <= month)]
        return 10 * kw * any(home in DELIVERING for home in self.homes)


class Story:
    """Plays random commands, and keeps its own account of what each has confirmed."""

    def __init__(self, board, seed):
        self.board, self.lot, self.backups = board, random.Random(seed), [board.backup]
        self.members, self.unowned, self.min_share = {}, [0, 1, 2, 3, 4, 6, 7, 8, 9, 10], 0.75

    def new_member(self):
        name, kw = f"M-{len(self.members)}", self.lot.randrange(1, 9)
        if self.unowned and self.lot.random() < 0.4:
            self.members[name] = Promised({"": kw}, "joined", [agent := self.unowned.pop()])
            enter(self.board, f"{name},{kw},{agent}")
        else:
            self.members[name] = Promised({"": kw}, "invited", [], enter(self.board, f"{name},{kw},")[name])

    def change_kw(self):
        for name, member in self._one(lambda _: True):
            month, kw = self.lot.choice(MONTHS), self.lot.randrange(1, 9)
            enter(self.board, f"{name},{kw},", "--kw-from", month)
            member.kw_from[month] = kw

    def join(self):
        for _, member in self._one(lambda each: each.invitation):
            host = use(self.board.grid, member.invitation).host
            member.homes += self.board.register.hosts.agents_of(host).tolist()
            member.state, member.invitation = "joined", None

    def replace_box(self):
        for name, member in self._one(lambda each: each.state == "joined" and each.homes[-1] > 10):
            member.invitation = table(self.board.grid, "member", name, "--replace-box")[name]
            member.state = "awaits a new box"

    def move(self):
        for name, member in self._one(lambda each: each.homes):
            if member.state == "moved out":
                member.invitation = table(self.board.grid, "member", name, "--move-in")[name]
                member.state = "invited"
            else:
                self.board.enroll(f"member {name} --move-out")
                member.state, member.invitation = "moved out", None

    def change_a_rule(self):
        self.min_share = self.lot.randrange(100) / 100
        self.board.enroll(f"rules --min-share {self.min_share}")

    def change_the_auditors_key(self):
        for command in ("replace-auditor-key", "hand-over", "revoke-auditor-keys"):
            self.board.enroll(command)

    def back_up(self):
        self.backups.append(self.board.grid.with_name(f"backup-{len(self.backups)}"))
        self.board.enroll(f"backup --out {self.backups[-1]}")

    def lose_the_disk(self):
        restore(self.board.grid, self.lot.choice(self.backups))
        self._recover()

    def lose_what_no_node_has_seen(self):
        """Either the directory beside the register survives, or a new backup does."""
        self.board.auditor.is_up = False
        self.change_a_rule()
        self.change_kw()
        self.board.auditor.is_up = True
        if self.lot.random() < 0.5:
            restore(self.board.grid, self.lot.choice(self.backups), whole_disk=False)
        else:
            self.back_up()
            restore(self.board.grid, self.backups[-1])
        self._recover()

    def _recover(self):
        """This auditor never says that it uses a version, so a hold that the backup lacks comes back."""
        self.board.enroll("recover")
        self.board.enroll("hand-over")

    def _one(self, is_fit):
        fit = [each for each in self.members.items() if is_fit(each[1])]
        return self.lot.sample(fit, min(1, len(fit)))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_backups_lost_disks_and_new_keys_among_the_boards_commands_change_nothing(board, seed):
    story = Story(board, seed)
    work = story.new_member, story.change_kw, story.join, story.join, story.replace_box, story.move
    upkeep = story.change_a_rule, story.change_the_auditors_key, story.back_up
    faults = story.lose_the_disk, story.lose_what_no_node_has_seen
    for step in story.new_member, *story.lot.choices(2 * work + upkeep + faults, k=50), story.lose_the_disk:
        step()
        states = {name: row["state"] for name, row in table(board.grid, "member").items()}
        assert states == {name: each.state for name, each in story.members.items()}
        assert board.register.servers.charter.min_share == story.min_share
    for month in MONTHS:
        assert paid(board, month)[0] == {name: each.credit(month) for name, each in story.members.items()}


@pytest.mark.parametrize("is_up", [True, False])
def test_nobody_is_paid_from_a_backup_that_has_not_been_recovered(board, is_up):
    enter(board, "A,5,1")
    board.enroll(f"backup --out {(backup := board.grid.with_name('later'))}")
    enter(board, "A,8,1")
    restore(board.grid, backup, whole_disk=is_up)
    board.auditor.is_up = is_up
    credits, printed = paid(board)
    assert credits is None and "recover" in printed


@pytest.mark.parametrize("most_bytes", [10, 100], ids=["too large", "crowded out"])
def test_changes_that_the_nodes_could_not_keep_are_asked_for_and_a_leaver_is_paid(
    board, monkeypatch, most_bytes
):
    monkeypatch.setattr("hushgrid.authority.account_rows.MOST_NOTED_BYTES", most_bytes)
    enter(board, "A,5,1")
    board.enroll("member A --move-out")
    enter(board, "B,3,2")
    restore(board.grid, board.backup)
    assert "the accounts lack changes that were made from 2026-01-10" in board.enroll("recover")
    enter(board, "B,3,2")
    credits, printed = paid(board)
    assert credits is None and "--restored" in printed
    assert enter(board, "A,5,1", "--restored") == {}
    assert paid(board)[0] == {"A": 50, "B": 30}


def test_what_was_entered_into_a_backup_before_recovering_gives_way_and_is_asked_for(board):
    enter(board, "A,5,1")
    restore(board.grid, board.backup)
    (sheet := board.grid.with_name("other.csv")).write_text("account,enrolled_kw\nB,3\n")
    assert hushgrid("enroll", board.grid, "invite", "--from", sheet)[0] == 2
    board.auditor.is_up = False
    enter(board, "B,3,1")
    board.auditor.is_up = True
    assert "the accounts lack changes" in board.enroll("recover")
    assert [*table(board.grid, "member")] == ["A"] and paid(board)[0] is None


def test_a_leaver_is_paid_though_the_certificate_of_its_box_is_lost(board, monkeypatch):
    monkeypatch.setattr("hushgrid.authority.members.JOINS_NOTED", 0)
    use(board.grid, enter(board, "A,5,")["A"])
    use(board.grid, table(board.grid, "member", "A", "--replace-box")["A"])
    board.enroll("member A --move-out")
    restore(board.grid, board.backup)
    board.enroll("recover")
    assert paid(board)[0] == {"A": 50}


@pytest.mark.parametrize("is_up", [True, False])
def test_moving_out_ends_an_invitation_that_was_made_since_the_backup(board, is_up):
    enter(board, "A,5,1")
    board.enroll("member A --move-out")
    board.auditor.is_up = is_up
    invitation = table(board.grid, "member", "A", "--move-in")["A"]
    board.auditor.is_up = True
    restore(board.grid, board.backup)
    board.enroll("recover")
    board.enroll("member A --move-out")
    assert "withdrawn" in use(board.grid, invitation).reason


@pytest.mark.parametrize("has_certificate", [True, False])
def test_a_home_that_only_a_lost_auditor_knew_of_cannot_pass_for_the_next_to_join(
    board, tmp_path, has_certificate
):
    first, second = ({"invitation": each} for each in board.invite("--count 2"))
    held, empty = shutil.copy(board.grid / "directory.signed", tmp_path), PretendAuditor(board)
    forgotten = use(board.grid, first)
    (path := tmp_path / "node.crt").write_bytes(forgotten.certificate)
    restore(board.grid, board.backup)
    board.auditor.is_up = False
    printed = board.enroll(f"recover --directory {held}" + f" --certificate {path}" * has_certificate)
    with empty.answering():
        joined = use(board.grid, second)
    issued = (Issued.of(x509.load_pem_x509_certificate(each.certificate)) for each in (forgotten, joined))
    shown = (
        Credential(parse_peer(each.node), each.serial, each.expires_at, each.signed_at) for each in issued
    )
    assert [*map(board.register.directory.has_revoked, shown)] == [True, False]
    assert (joined.host != forgotten.host) == ("No directory has host-2" in printed) == has_certificate


def test_nor_can_it_if_the_auditor_is_back_with_the_coordinators_directory(board):
    empty = PretendAuditor(board)
    forgotten = use(board.grid, {"invitation": board.invite()[0]})
    restore(board.grid, board.backup)
    empty.started_at = NOW + 600
    with clock_at(NOW + 1200), empty.answering():
        board.enroll("recover")
    each = Issued.of(x509.load_pem_x509_certificate(forgotten.certificate))
    shown = Credential(parse_peer(each.node), each.serial, each.expires_at, each.signed_at)
    assert board.register.directory.has_revoked(shown)


def test_a_node_refuses_a_higher_version_that_has_forgotten_a_change(board):
    board.enroll("rules --min-share 0.5")
    board.copy("directory.signed")
    coordinator, board.auditor.is_up = board.membership(COORDINATOR), False
    restore(board.grid, board.backup)
    for currency in ("EUR", "AUD"):
        board.enroll(f"currency {currency}")
    with pytest.raises(ConflictingDirectory):
        coordinator.adopt((board.grid / "directory.signed").read_bytes())
    assert "was not made from" in coordinator.conflict and coordinator.fleet.min_share == 0.5


def test_giving_the_sheets_again_in_order_does_not_undo_a_backdated_kw(board, monkeypatch):
    with clock_at(moment("2026-02-05", "UTC")):
        with monkeypatch.context() as too_large:
            too_large.setattr("hushgrid.authority.account_rows.MOST_NOTED_BYTES", 10)
            enter(board, "A,5,1")
        enter(board, "A,8,1", "--kw-from", "2026-01")
        restore(board.grid, board.backup)
        board.enroll("recover")
        enter(board, "A,5,1")
        enter(board, "A,8,1", "--kw-from", "2026-01", "--restored")
    assert paid(board, "2026-02")[0] == {"A": 80}


def test_a_backup_settles_nothing_until_a_node_has_shown_that_it_lacks_nothing(board, tmp_path):
    enter(board, "A,5,1")
    board.enroll(f"backup --out {tmp_path / 'later'}")
    enter(board, "A,8,1")
    restore(board.grid, tmp_path / "later")
    board.auditor.is_up = False
    credits, printed = paid(board, offline=True)
    assert credits is None and "came from a backup" in printed
    board.auditor.is_up = True
    board.enroll("recover")
    board.auditor.is_up = False
    assert paid(board, offline=True)[0] == {"A": 80}


@pytest.mark.parametrize("kind", ["backup", "plain copy", "early copy"])
def test_nodes_tell_an_old_copys_versions_from_their_own_however_many_it_signs(board, kind):
    if kind == "plain copy":
        board.enroll("currency USD")
    if kind != "backup":
        board.backup = shutil.copytree(board.grid / "authority", board.grid.with_name("copy"))
    board.enroll("rules --min-share 0.5")
    board.copy("directory.signed")
    coordinator, board.auditor.is_up = board.membership(COORDINATOR), False
    restore(board.grid, board.backup)
    for currency in ("EUR", "AUD") * 35:
        board.enroll(f"currency {currency}")
    with pytest.raises(ConflictingDirectory):
        coordinator.adopt((board.grid / "directory.signed").read_bytes())


def test_an_earlier_releases_account_with_decomposed_accents_is_found_by_its_composed_name(
    board, monkeypatch
):
    with monkeypatch.context() as earlier:
        earlier.setattr("hushgrid.authority.member_sheet.plain", str)
        enter(board, "Mu\u0308ller,5,1")
    enter(board, "M\u00fcller,8,")
    assert paid(board, "2026-01")[0] == {"Mu\u0308ller": 80}


def test_a_change_to_an_older_backup_takes_nothing_from_a_newer_one(board, tmp_path, monkeypatch):
    enter(board, "A,2,1")
    board.enroll(f"backup --out {tmp_path / 'monday'}")
    with monkeypatch.context() as too_large:
        too_large.setattr("hushgrid.authority.account_rows.MOST_NOTED_BYTES", 10)
        enter(board, "A,9,1")
    board.enroll(f"backup --out {tmp_path / 'tuesday'}")
    restore(board.grid, tmp_path / "monday")
    assert "Restore a newer backup" in board.enroll("recover")
    board.enroll("member A --move-out")
    board.enroll("member A --move-in")
    restore(board.grid, tmp_path / "tuesday")
    board.enroll("recover")
    assert paid(board)[0] == {"A": 90} and table(board.grid, "member")["A"]["state"] == "invited"


def test_without_the_auditor_nobody_is_paid_until_the_board_has_given_its_newest_sheet(board):
    enter(board, "A,2,1")
    copy = shutil.copy(board.grid / "directory.signed", board.grid.with_name("coordinators.signed"))
    enter(board, "A,9,1")
    restore(board.grid, board.backup)
    board.auditor.is_up = False
    assert (
        "--restored" in board.enroll(f"recover --directory {copy}") and paid(board, offline=True)[0] is None
    )
    enter(board, "A,9,1", "--restored")
    assert paid(board, offline=True)[0] == {"A": 90}


def test_a_lost_correction_counts_though_it_goes_back_to_an_earlier_kw(board):
    for kw in 5, 50:
        enter(board, f"A,{kw},1")
    copy = shutil.copy(board.grid / "directory.signed", board.grid.with_name("coordinators.signed"))
    restore(board.grid, board.backup)
    board.auditor.is_up = False
    board.enroll(f"recover --directory {copy}")
    enter(board, "A,5,1", "--restored")
    assert paid(board, offline=True)[0] == {"A": 50}


def test_a_change_that_no_node_took_is_missed_after_a_restore(board):
    enter(board, "A,2,1")
    board.auditor.is_up = False
    enter(board, "A,9,1")
    board.auditor.is_up, board.auditor.started_at = True, NOW + 600
    with clock_at(NOW + 1200):
        restore(board.grid, board.backup)
        board.enroll("recover")
        assert paid(board)[0] is None
        enter(board, "A,9,1", "--restored")
        assert paid(board)[0] == {"A": 90}


def pending(board):
    return [name for name, row in table(board.grid, "member").items() if row["pending"]]


@pytest.mark.parametrize(
    "reach", [lambda board: board.enroll("currency EUR"), paid], ids=["enroll", "settle"]
)
def test_a_changed_kw_is_pending_until_a_node_has_it_and_then_outlives_the_disk(board, tmp_path, reach):
    enter(board, "A,2,1\nB,3,2")
    assert pending(board) == []
    board.auditor.is_up = False
    (sheet := tmp_path / "new.csv").write_text("account,enrolled_kw\nA,9\nB,3\n")
    for _ in range(2):
        printed = board.enroll(f"invite --from {sheet}")
        assert "Pending: only this disk" in printed and "have a new kW" not in printed
    assert pending(board) == ["A"] and "pending" in board.enroll("member A") and paid(board)[0] is None
    board.auditor.is_up = True
    reach(board)
    assert pending(board) == []
    restore(board.grid, board.backup)
    board.enroll("recover")
    assert paid(board)[0] == {"A": 90, "B": 30}


def test_a_restart_of_the_auditor_before_the_backup_leaves_no_doubt(board):
    enter(board, "A,2,1")
    board.auditor.started_at = NOW + 600
    with clock_at(NOW + 1200):
        board.enroll(f"backup --out {(newer := board.grid.with_name('newer'))}")
        restore(board.grid, newer)
        board.enroll("recover")
        assert paid(board)[0] == {"A": 20}


@pytest.mark.parametrize("step", ["write_directory", "tell_auditor"])
def test_a_sheet_that_was_cut_short_reaches_the_auditor_when_it_is_given_again(board, step):
    enter(board, "A,2,1")
    owner = node_folders if step == "write_directory" else Deployment
    with mock.patch.object(owner, step, side_effect=MemoryError), pytest.raises(MemoryError):
        enter(board, "A,9,1")
    enter(board, "A,9,1")
    restore(board.grid, board.backup)
    board.enroll("recover")
    assert paid(board)[0] == {"A": 90}


@pytest.mark.parametrize("copied", ["authority", "."])
def test_a_plain_copy_that_no_node_has_answered_pays_no_older_kw(board, tmp_path, copied):
    enter(board, "A,2,1")
    copy = shutil.copytree(board.grid / copied, tmp_path / "copy")
    enter(board, "A,9,1")
    shutil.rmtree(board.grid)
    shutil.copytree(copy, board.grid / copied)
    board.auditor.is_up = False
    board.enroll("currency EUR")
    credits, printed = paid(board)
    assert credits is None and "recover" in printed
    board.auditor.is_up = True
    board.enroll("recover")
    assert paid(board)[0] == {"A": 90}


def test_nor_does_a_disk_that_is_put_back_to_an_image(board):
    enter(board, "A,2,1")
    image = {name: (board.grid / name).read_bytes() for name in ("authority/register.db", "directory.signed")}
    enter(board, "A,9,1")
    for name, data in image.items():
        (board.grid / name).write_bytes(data)
    board.auditor.is_up = False
    assert paid(board)[0] is None


def test_a_board_that_reaches_no_node_pays_if_it_says_so_wherever_its_folder_has_moved(board, tmp_path):
    enter(board, "A,2,1")
    board.auditor.is_up, board.grid = False, shutil.copytree(board.grid, tmp_path / "new")
    (board.grid / "authority/authority.key").chmod(0o400)
    credits, printed = paid(board)
    assert credits is None and "--offline" in printed
    assert paid(board, offline=True)[0] == {"A": 20}


def test_an_agent_that_was_named_by_mistake_can_be_taken_back_for_good(board):
    enter(board, "X,5,2")
    board.enroll(f"backup --out {(mistaken := board.grid.with_name('mistaken'))}")
    assert "no sheet has given agent 1" in hushgrid("enroll", board.grid, "member", "X", "--not-agent", 1)[1]
    board.enroll("member X --not-agent 2")
    enter(board, "Y,5,2\nX,5,3")
    assert paid(board)[0] == {"X": 0, "Y": 50}
    restore(board.grid, mistaken)
    board.enroll("recover")
    assert paid(board)[0] == {"X": 0, "Y": 50}


def test_a_directory_that_was_copied_with_the_register_does_not_vouch_for_the_accounts(board, tmp_path):
    enter(board, "A,3,1")
    nightly = shutil.copytree(board.grid, tmp_path / "nightly")
    enter(board, "A,9,1")
    shutil.rmtree(board.grid)
    shutil.copytree(nightly, board.grid)
    board.auditor.is_up = False
    assert "the accounts lack changes" in board.enroll(f"recover --directory {nightly / 'directory.signed'}")
    assert paid(board, offline=True)[0] is None


@pytest.mark.parametrize("commands", [["recover"], []], ids=["recovered", "only restored"])
def test_a_replica_that_missed_a_change_does_not_vouch_for_the_accounts(board, tmp_path, commands):
    with opened(board.grid) as deployment:
        deployment.certify({deployment.register.add_server("auditor", "127.0.0.1:1"): None}, 365)
        deployment.save()
    enter(board, "A,3,1")
    board.enroll(f"backup --out {tmp_path / 'later'}")
    cut_off = PretendAuditor(board)
    enter(board, "A,9,1")
    restore(board.grid, tmp_path / "later")
    with cut_off.answering():
        assert all("the accounts lack changes" in board.enroll(each) for each in commands)
        assert paid(board)[0] is None


def credential_of(given):
    each = Issued.of(x509.load_pem_x509_certificate(given.certificate))
    return Credential(parse_peer(each.node), each.serial, each.expires_at, each.signed_at)


@pytest.mark.slow
def test_however_many_joins_are_forgotten_none_passes_for_a_later_one(board):
    invitations, empty = board.invite("--count 140"), PretendAuditor(board)
    forgotten = [use(board.grid, {"invitation": each}) for each in invitations[:70]]
    restore(board.grid, board.backup)
    with empty.answering():
        board.enroll("recover")
        joined = [use(board.grid, {"invitation": each}) for each in invitations[70:]]
    assert [each.host for each in joined] == [each.host for each in forgotten]
    directory, broker = board.register.directory, board.machine("broker-0")
    pages = KeptPages(SimpleNamespace(revoked_in_config=(), operator=operator_of(board)), broker)
    assert [*map(pages.take, directory.index.revoked_tokens)] == [True]
    for homes, is_revoked in (forgotten, True), (joined, False):
        for shown in map(credential_of, homes):
            assert directory.has_revoked(shown) == is_revoked
            assert (
                bool(pages.outdated_by({"host": shown.peer.number, "signed": shown.signed_at})) == is_revoked
            )


def operator_of(board):
    return operator_key(board.register.authority.key).public_key()


def test_a_forgotten_home_joins_again_after_its_invitation_has_expired_and_nobody_else_can(board):
    first, second = map(Invitation.parse, board.invite("--count 2 --days 1"))
    key, empty = Ed25519PrivateKey.generate(), PretendAuditor(board)
    earned = x509.load_pem_x509_certificate(answer(board.grid, first, key).certificate).public_bytes(
        Encoding.DER
    )
    restore(board.grid, board.backup)
    with clock_at(NOW + 2 * 86_400), empty.answering():
        board.enroll("recover")
        assert "expired" in answer(board.grid, first, Ed25519PrivateKey.generate(), earned=earned).reason
        assert "expired" in answer(board.grid, second, key, earned=earned).reason
        assert (
            "expired" in answer(board.grid, first, key, earned=earned[:-1] + bytes([earned[-1] ^ 1])).reason
        )
        assert len(Request.make(key, first, earned)) < MOST_REQUEST_BYTES
        assert not board.register.directory.has_revoked(
            credential_of(answer(board.grid, first, key, earned=earned))
        )


@pytest.mark.parametrize("is_restored", [False, True])
def test_an_invitation_that_was_sent_gives_the_rating_of_the_newest_sheet(board, is_restored):
    sent = invite(board.grid, "account,enrolled_kw,fuse\nA,3,3x100\nB,3,\n")
    invite(board.grid, "account,enrolled_kw,fuse\nA,3,3x25\nB,3,1x35\n")
    invite(board.grid, "account,enrolled_kw\nA,3\nB,3\n")
    if is_restored:
        restore(board.grid, board.backup)
        board.enroll("recover")
    for name, kw in ("A", 18), ("B", 9):
        use(board.grid, sent[name])
        assert f"rated {kw} kW" in board.enroll(f"member {name}")


def enter_unkept(board, monkeypatch, *sheet):
    with monkeypatch.context() as too_large:
        too_large.setattr("hushgrid.authority.account_rows.MOST_NOTED_BYTES", 10)
        enter(board, *sheet)


def test_an_old_sheet_that_is_given_again_does_not_undo_a_kw_that_was_brought_back(board, monkeypatch):
    enter(board, "A,3,1\nB,3,2")
    enter_unkept(board, monkeypatch, "A,3,1\nB,5,2")
    enter(board, "A,9,1\nB,5,2")
    restore(board.grid, board.backup)
    board.enroll("recover")
    enter(board, "A,3,1\nB,5,2", "--kw-from", "2026-01")
    enter(board, "A,9,1\nB,5,2", "--kw-from", "2026-01", "--restored")
    assert paid(board)[0] == {"A": 90, "B": 50}


def test_sheets_that_are_given_again_in_a_later_month_pay_as_they_did(board, monkeypatch):
    sheets = [("A,3,1\nB,3,2",), ("A,9,1", "--kw-from", "2026-03"), ("A,9,1\nB,5,2\nC,2,4",)]
    enter(board, *sheets[0])
    with clock_at(moment("2026-02-05", "UTC")):
        for sheet in sheets[1:]:
            enter_unkept(board, monkeypatch, *sheet)
    owed = [paid(board, month)[0] for month in MONTHS]
    assert [each["A"] + each["B"] + each["C"] for each in owed] == [80, 100, 160]
    with clock_at(moment("2026-04-05", "UTC")):
        restore(board.grid, board.backup)
        board.enroll("recover")
        for sheet, month in zip(sheets, ("2026-01", "2026-02", "2026-02"), strict=True):
            enter(board, *sheet, "--as-of", month)
        enter(board, *sheets[2], "--restored")
        assert [paid(board, month)[0] for month in MONTHS] == owed


def test_a_new_home_has_the_fuse_of_its_row_in_the_file_of_moves(board, tmp_path):
    enter(board, "A,3,1")
    board.enroll("member A --move-out")
    (moves := tmp_path / "moves.csv").write_text("account,fuse\na,1x16\n")
    use(board.grid, table(board.grid, "member", "--move-in", "--from", moves)["A"])
    assert "rated 4 kW" in board.enroll("member A")


@pytest.mark.parametrize("title", ["Main fuse", "MainFuse", "fuse_size", "Main breaker (A)", "Amps"])
def test_a_column_that_only_looks_like_the_fuse_is_refused(board, tmp_path, title):
    (sheet := tmp_path / "sheet.csv").write_text(f"account,enrolled_kw,Refuse day,{title}\nA,3,Monday,3x80\n")
    code, printed = hushgrid("enroll", board.grid, "invite", "--from", sheet)
    assert code == 2 and f"{title!r} looks like fuse" in printed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only English titles are taken for a fuse's")
def test_so_is_one_whose_title_is_in_another_language(board, tmp_path):
    (sheet := tmp_path / "sheet.csv").write_text("account,enrolled_kw,Hauptsicherung\nA,3,3x80\n")
    code, printed = hushgrid("enroll", board.grid, "invite", "--from", sheet)
    assert code == 2 and "'Hauptsicherung' looks like fuse" in printed


def test_a_new_change_back_to_an_earlier_kw_is_not_dropped_in_silence_after_a_restore(
    board, monkeypatch, tmp_path
):
    enter_unkept(board, monkeypatch, "A,3,1")
    enter(board, "A,9,1")
    restore(board.grid, board.backup)
    board.enroll("recover")
    (sheet := tmp_path / "new.csv").write_text("account,enrolled_kw\nA,3\n")
    assert "1 keep the newer kW" in board.enroll(f"invite --from {sheet}")
    enter(board, "A,3,1", "--kw-from", "2026-02", "--restored")
    assert [paid(board, month)[0] for month in MONTHS[:2]] == [{"A": 90}, {"A": 30}]


@pytest.mark.parametrize("is_a_plain_copy", [False, True])
def test_a_join_between_a_restore_and_recover_hides_no_lost_change(board, tmp_path, is_a_plain_copy):
    enter(board, "A,3,1")
    invitation = board.invite()[0]
    if is_a_plain_copy:
        shutil.copytree(board.grid / "authority", tmp_path / "later")
    else:
        board.enroll(f"backup --out {tmp_path / 'later'}")
    rebuilt = PretendAuditor(board)
    enter(board, "A,9,1")
    restore(board.grid, tmp_path / "later")
    rebuilt.started_at = NOW + 600
    with clock_at(NOW + 1200), rebuilt.answering():
        assert use(board.grid, {"invitation": invitation}).host
        assert "the accounts lack changes" in board.enroll("recover")
        assert paid(board)[0] is None
