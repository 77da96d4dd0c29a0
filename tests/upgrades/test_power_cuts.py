"""A box starts, and finishes its update, whenever its power is cut or its process is killed."""

import os
import random
import shutil
import subprocess

import psutil
import pytest

from hushgrid.updates.box import Disk as Software
from hushgrid.updates.installations import ORIGINAL
from hushgrid.updates.node import load_node
from hushgrid.updates.trials import Saved, Trial
from tests.authority.enrolled import Enrolled
from tests.power_loss import Disk
from tests.support import eventually
from tests.upgrades.releases import tiny_release
from tests.upgrades.support import box_status, published

pytestmark = pytest.mark.processes

TAKES_PART = """
import os, sys, time
if "--help" not in sys.argv:
    open("child.pid", "w").write(str(os.getpid()))
while "--help" not in sys.argv:
    try:
        os.write(int(os.environ["HUSHGRID_BOX_FD"]), b'{"interval":0,"is_fresh":true,"took_part":true}\\n')
    except OSError:
        pass
    time.sleep(0.02)
"""


def version_of(software, name):
    return subprocess.check_output(software.installations.command(name), text=True, env={}).strip()


def contents(folder):
    return frozenset(
        (path.relative_to(folder), path.is_symlink() or path.is_dir() or path.read_bytes())
        for path in folder.rglob("*")
    )


def test_a_power_cut_at_any_step_leaves_a_box_that_starts_and_finishes_its_update(tmp_path, monkeypatch):
    """The power goes before each sync, rename and removal. Unsynced names are lost, kept, or some of each."""
    disk, draw, remains, settled = Disk(tmp_path), random.Random(1), {}, [ORIGINAL]

    def cut():
        for how in ({}, {"names_got_there_first": True}, {"names_got_there_first": True, "draw": draw}):
            copy = disk.after_power_loss(**how)
            remains[contents(copy)] = copy, len(settled) - 1

    with Enrolled(tmp_path, 1) as board, published(board) as releases:
        board.copy("directory.signed", "host-0")
        node, software = load_node("host", board.machine("host-0") / "node.toml"), Software(disk.root, "host")
        for version in ("1.0", "2.0"):
            releases.give(tiny_release(tmp_path, version))
            with monkeypatch.context() as patch:
                calls = {"fsync": disk.fsync, "replace": os.replace, "unlink": os.unlink, "rmdir": os.rmdir}
                for name, call in calls.items():
                    patch.setattr(os, name, lambda *given, call=call, **named: cut() or call(*given, **named))
                wanted = software.follow_the_plan(node, settled[-1:])
                software.save(Saved(settled[-1], Trial(wanted, 1)))
                software.save(Saved(wanted.installation))
                settled.append(wanted.installation)
                software.follow_the_plan(node, settled[-1:])  # which removes the one before
                cut()
        for descriptor in disk.held_open:
            os.close(descriptor)

        started_on = set()
        for copy, oldest in remains.values():
            box = Software(copy, "host")
            started_on.add(name := box.load().settled)
            assert name in settled[oldest:]
            for each in filter(box.installations.has, settled[1:]):
                assert version_of(box, each) == each[:3]
            assert version_of(box, box.follow_the_plan(node, [name]).installation) == "2.0"
            shutil.rmtree(copy)
    print(len(remains), "different disks")
    assert len(remains) > 50 and started_on == {*settled} and not software.installations.has(settled[1])


def test_a_killed_box_starts_on_its_settled_release_and_installs_that_afresh_if_it_is_damaged(tmp_path):
    with Enrolled(tmp_path, 1, "--period-s", 1) as board, published(board) as releases:
        board.copy("directory.signed", "host-0")
        releases.give(tiny_release(tmp_path, "1.0", TAKES_PART))
        machine = board.machine("host-0")

        def run_until_settled():
            (machine / "log").write_text("")
            (machine / "child.pid").write_text("")
            (machine / "software/status.txt").unlink(missing_ok=True)
            board.run("host-0", "box", "host", "node.toml", "--check-s", "0.5")
            child = psutil.Process(int(eventually((machine / "child.pid").read_text)))
            (name,) = (path.name for path in machine.glob("software/releases/*"))
            eventually(lambda: box_status(board, "host-0") == f"Running {name}.\n")
            board.stop("host-0")
            eventually(lambda: not child.is_running() or child.status() == psutil.STATUS_ZOMBIE)
            return (machine / "log").read_text()

        assert "on trial" in run_until_settled()
        assert ORIGINAL not in run_until_settled()
        next(machine.glob("software/releases/**/library.py")).write_text("rot rot")
        assert "is damaged" in run_until_settled()
