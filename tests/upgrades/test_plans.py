"""What a box takes from the web server, and what it refuses. The releases are tiny, and no market runs."""

import shutil
import subprocess
import time
from types import SimpleNamespace

import pytest

from hushgrid.updates.box import Disk
from hushgrid.updates.installations import ORIGINAL
from hushgrid.updates.mirror import NoUpdate
from hushgrid.updates.node import load_node
from hushgrid.updates.repository import Repository
from tests.authority.enrolled import Enrolled, hushgrid
from tests.support import eventually
from tests.upgrades.releases import tiny_release, write_wheel
from tests.upgrades.support import Releases, published


@pytest.fixture
def board(tmp_path):
    with Enrolled(tmp_path, 1) as board, published(board) as board.releases:
        board.copy("directory.signed", "host-0")
        yield board


def follow(board):
    """Returns what the release prints that the box is to run."""
    machine = board.machine("host-0")
    disk = Disk(machine / "software", "host")
    name = disk.follow_the_plan(load_node("host", machine / "node.toml"), installed(board)).installation
    if name == ORIGINAL:
        return name
    return subprocess.check_output(disk.installations.command(name), text=True).strip()


def installed(board):
    return {path.name for path in board.machine("host-0").glob("software/releases/*")}


def refuses(board, cause):
    before = installed(board)
    with pytest.raises(NoUpdate, match=cause):
        follow(board)
    assert installed(board) == before


def serve_instead(board, public):
    shutil.copytree(public, board.releases.public, dirs_exist_ok=True)


@pytest.mark.processes
def test_a_box_follows_the_plan_forward_and_back(board, tmp_path):
    assert follow(board) == ORIGINAL
    board.releases.do("add", tiny_release(tmp_path, "1.0"))
    assert follow(board) == ORIGINAL
    board.releases.do("plan", "1.0", "--share", "100%")
    assert follow(board) == "1.0"
    board.releases.give(tiny_release(tmp_path, "2.0"))
    assert follow(board) == "2.0"
    assert "all boxes run 1.0" in board.releases.do("plan", "2.0", "--share", 0)
    assert follow(board) == "1.0" and len(installed(board)) == 2


def test_each_stage_takes_its_share_and_keeps_the_boxes_of_the_last(board, tmp_path):
    def chosen(version, share):
        board.releases.give(tiny_release(tmp_path, version), share)
        plan = Repository.load(board.releases.folder).plan
        return {host for host in range(10_000) if plan.release_for(host) == version}

    few, more, others = chosen("1.0", 0.05), chosen("1.0", 0.25), chosen("2.0", 0.05)
    assert 400 < len(few) < 600 and 2300 < len(more) < 2700 and few < more
    assert len(few & others) < 60


@pytest.mark.parametrize("has_looked_before", [False, True])
@pytest.mark.parametrize("as_a_change_of_keys", [False, True])
def test_a_release_that_only_the_operator_signed_is_refused(
    board, tmp_path, has_looked_before, as_a_change_of_keys
):
    if has_looked_before:
        follow(board)
    operators = Releases(tmp_path / "operator")
    operators.give(tiny_release(tmp_path, "6.6"))
    if as_a_change_of_keys:
        operators.do("replace-keys")
        (operators.public / "metadata/1.root.json").unlink()
    serve_instead(board, operators.public)
    refuses(board, "not signed by the board")


@pytest.mark.processes
def test_the_authoritys_key_cannot_change_whose_releases_a_box_takes(board, tmp_path):
    follow(board)
    thiefs = Releases(tmp_path / "thief")
    thiefs.give(tiny_release(tmp_path, "6.6"))
    serve_instead(board, thiefs.public)
    assert "other keys" in board.enroll(f"updates {board.releases.url} --releases {thiefs.folder}")
    board.copy("directory.signed", "host-0")
    refuses(board, "not signed by the board")
    shutil.rmtree(board.machine("host-0") / "software/trust")
    assert follow(board) == "6.6"


@pytest.mark.processes
@pytest.mark.parametrize("power_was_cut", [False, True])
def test_an_old_plan_is_refused(board, tmp_path, power_was_cut):
    board.releases.give(tiny_release(tmp_path, "1.0"))
    old = shutil.copytree(board.releases.public, tmp_path / "old")
    board.releases.give(tiny_release(tmp_path, "2.0"))
    assert follow(board) == "2.0"
    for name in ("timestamp", "snapshot", "targets") if power_was_cut else ():
        (board.machine("host-0") / f"software/trust/{name}.json").write_bytes(b"")
    serve_instead(board, old)
    refuses(board, "an older plan")


@pytest.mark.processes
def test_a_new_box_refuses_an_expired_plan_until_it_is_renewed(board, tmp_path):
    board.releases.give(tiny_release(tmp_path, "1.0"))
    board.releases.do("renew", "--days", 1e-9)
    eventually(lambda: "expired" in board.releases.do("show"))
    refuses(board, "has expired")
    board.releases.do("renew")
    assert follow(board) == "1.0"


@pytest.mark.parametrize("alter", [lambda data: data.replace(b"1.0", b"6.6"), lambda data: data + b" "])
@pytest.mark.parametrize("files", ["*.library-*.whl", "*.plan.json", "*.targets.json"])
def test_an_altered_file_is_refused(board, tmp_path, files, alter):
    board.releases.give(tiny_release(tmp_path, "1.0"))
    for path in board.releases.public.rglob(files):
        path.write_bytes(alter(path.read_bytes()))
    refuses(board, "not as the board signed it")


@pytest.mark.processes
def test_boxes_follow_a_change_of_keys_and_then_refuse_the_old_key(board, tmp_path):
    follow(board)
    stolen = shutil.copytree(board.releases.folder, tmp_path / "stolen")
    board.releases.do("replace-keys", "--keys", 3)
    board.releases.give(tiny_release(tmp_path, "1.0"))
    assert follow(board) == "1.0"
    assert hushgrid("release", stolen, "add", tiny_release(tmp_path, "6.6"))[0] == 0
    serve_instead(board, stolen / "public")
    refuses(board, "not signed by the board")


@pytest.mark.processes
def test_a_folder_from_a_backup_signs_plans_that_boxes_take(board, tmp_path, monkeypatch):
    backup = shutil.copytree(board.releases.public, tmp_path / "backup")
    board.releases.give(tiny_release(tmp_path, "1.0"))
    follow(board)
    serve_instead(board, backup)
    monkeypatch.setattr("hushgrid.updates.repository.time", SimpleNamespace(time=lambda: time.time() + 60))
    board.releases.give(tiny_release(tmp_path, "2.0"))
    assert follow(board) == "2.0"


@pytest.mark.processes
def test_a_box_takes_only_wheels_of_its_own_kind(board, tmp_path):
    wheels = tiny_release(tmp_path, "1.0")
    own = next(wheels.glob("library-*")).rename(tmp_path / "library-1.0-py3-none-any.whl")
    board.releases.give(write_wheel(wheels, "library", "1.0", {"library.py": "?"}, "cp27-cp27m-win32"))
    refuses(board, "no wheel of library for this box")
    rebuilt = write_wheel(tmp_path / "rebuilt", "library", "1.0", {"library.py": "?"})
    board.releases.do("add", wheels, own, rebuilt)
    assert follow(board) == "1.0"


def test_a_box_does_not_fill_its_disk(board, tmp_path, monkeypatch):
    board.releases.give(tiny_release(tmp_path, "1.0"))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=1000))
    refuses(board, "MB free")


def test_signing_takes_a_majority_of_the_keys(tmp_path):
    releases, other = Releases(tmp_path / "releases", "--keys", 3), Releases(tmp_path / "other")
    first, second, _ = (releases.folder / "keys").rename(tmp_path / "members").iterdir()
    code, printed = hushgrid("release", releases.folder, "renew", "--key", first, "--key", first)
    assert code == 2 and "takes 2 of the board's keys, and has 1" in printed
    code, printed = hushgrid("release", releases.folder, "renew", "--key", *other.folder.glob("keys/*"))
    assert code == 2 and "not one of the keys" in printed
    releases.do("renew", "--key", first, "--key", second)


def test_a_mistake_of_the_boards_changes_nothing_that_is_published(tmp_path):
    releases, wheels = Releases(tmp_path / "releases"), tiny_release(tmp_path, "1.0")
    releases.do("add", wheels)
    before = (releases.public / "metadata/timestamp.json").read_bytes()
    cut = next(tiny_release(tmp_path, "2.0").iterdir())
    cut.write_bytes(cut.read_bytes()[:-30])
    for words, cause in {
        ("init",): "has keys already",
        ("add", tmp_path / "nowhere"): "No such file",
        ("add", tmp_path): "they hold 0",
        ("add", wheels, tiny_release(tmp_path, "3.0")): "they hold 2",
        ("add", cut.parent): "not a whole wheel",
        ("add", write_wheel(tmp_path / "again", "hushgrid", "1.0", {})): "Raise the version",
        ("plan", "1.1", "--share", 1): "have been added: 1.0",
        ("plan", "1.0", "--share", 5): "from 0 to 1",
        ("plan", "1.0", "--share", "nan"): "from 0 to 1",
        ("renew", "--days", 0): "up to 365 days",
        ("renew", "--key", cut): "is not a key",
        ("replace-keys", "--keys", 2, "--threshold", 3): "--threshold from 1",
    }.items():
        code, printed = hushgrid("release", releases.folder, *words)
        assert code == 2 and cause in printed, words
    assert (releases.public / "metadata/timestamp.json").read_bytes() == before


def test_a_folder_from_before_a_change_of_keys_signs_nothing(tmp_path):
    releases = Releases(tmp_path / "releases")
    backup = shutil.copytree(releases.public, tmp_path / "backup")
    releases.do("replace-keys")
    shutil.rmtree(releases.public)
    shutil.copytree(backup, releases.public)
    code, printed = hushgrid("release", releases.folder, "renew")
    assert code == 2 and "is older than the keys" in printed


def test_the_board_does_not_sign_over_files_that_were_altered_in_its_folder(tmp_path):
    releases = Releases(tmp_path / "releases")
    releases.do("add", tiny_release(tmp_path, "1.0"))
    for path in releases.public.rglob("*.targets.json"):
        path.write_text(path.read_text().replace("library", "spyware"))
    code, printed = hushgrid("release", releases.folder, "renew")
    assert code == 2 and "is damaged" in printed


def test_taking_a_release_back_moves_only_its_own_boxes(tmp_path):
    releases = Releases(tmp_path / "releases")
    for version, share in ("1.0", 1), ("2.0", 1), ("2.1", 0.99):
        releases.give(tiny_release(tmp_path, version), share)
    code, printed = hushgrid("release", releases.folder, "plan", "2.0", "--share", "10%")
    assert code == 2 and "lower the share of 2.1" in printed
    assert "99% of the boxes run 2.1, and the others 1.0" in releases.do("plan", "2.0", "--share", 0)
    assert "all boxes run 1.0" in releases.do("plan", "2.1", "--share", 0)
    assert "all boxes run what their owners installed" in releases.do("plan", "1.0", "--share", 0)


def test_an_init_that_was_cut_short_can_be_run_again_but_none_replaces_keys_in_use(tmp_path):
    releases = Releases(tmp_path / "releases")
    (timestamp := releases.public / "metadata/timestamp.json").unlink()
    releases.do("init")
    releases.give(tiny_release(tmp_path, "1.0"))
    timestamp.unlink()
    code, printed = hushgrid("release", releases.folder, "init")
    assert code == 2 and "has keys already" in printed


def test_an_earlier_release_that_is_tried_again_is_still_the_way_back(tmp_path):
    releases = Releases(tmp_path / "releases")
    for version in "1.0", "2.0":
        releases.give(tiny_release(tmp_path, version))
    assert "10% of the boxes run 1.0, and the others 2.0" in releases.do("plan", "1.0", "--share", "10%")
    assert "all boxes run 1.0" in releases.do("plan", "2.0", "--share", 0)


def test_a_web_server_cannot_hide_a_newer_plan(board, tmp_path):
    old = shutil.copytree(board.releases.public, tmp_path / "old")
    board.releases.give(tiny_release(tmp_path, "1.0"))
    board.enroll(f"updates {board.releases.url} --releases {board.releases.folder}")
    board.copy("directory.signed", "host-0")
    serve_instead(board, old)
    refuses(board, "plan")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only the web server tells of a newer plan"
)
def test_nor_can_it_if_the_directory_does_not_name_that_plan(board, tmp_path):
    old = shutil.copytree(board.releases.public, tmp_path / "old")
    board.releases.give(tiny_release(tmp_path, "1.0"))
    serve_instead(board, old)
    refuses(board, "plan")


def for_another_kind_of_box(folder, version):
    wheels = tiny_release(folder / "other", version)
    write_wheel(wheels, "pure", "1", {"pure.py": ""})
    return write_wheel(wheels, "gpio", "1", {"gpio.py": ""}, tag="py3-none-linux_vax")


@pytest.mark.processes
def test_the_wheels_of_one_kind_of_box_reach_no_other(board, tmp_path):
    board.releases.do("add", tiny_release(tmp_path, "1.0"), for_another_kind_of_box(tmp_path, "1.0"))
    board.releases.do("plan", "1.0", "--share", "100%")
    assert follow(board) == "1.0"
    before = installed(board)
    board.releases.do(
        "add", write_wheel(tiny_release(tmp_path / "later", "1.0"), "more", "1", {"more.py": ""})
    )
    assert follow(board) == "1.0" and installed(board) == before

    board.releases.give(for_another_kind_of_box(tmp_path, "2.0"))
    refuses(board, "no wheel of gpio")
    board.releases.give(tiny_release(tmp_path, "3.0"))
    assert follow(board) == "3.0"
    board.releases.do("plan", "3.0", "--share", 0)
    assert follow(board) == "1.0"


@pytest.mark.processes
@pytest.mark.parametrize("name", ["newest.json", "first-root.json", "first-root.sha256"])
def test_a_flipped_bit_in_what_a_box_trusts_does_not_end_its_updates(board, tmp_path, name):
    board.releases.give(tiny_release(tmp_path, "1.0"))
    assert follow(board) == "1.0"
    data = bytearray((path := board.machine("host-0") / "software/trust" / name).read_bytes())
    data[-11] ^= 2
    path.write_bytes(data)
    board.releases.give(tiny_release(tmp_path, "2.0"))
    assert follow(board) == "2.0"
