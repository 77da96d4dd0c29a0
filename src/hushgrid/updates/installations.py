"""The releases on a box's disk. Each is a virtual environment of its own, beside the others.

An installation counts only once it has its mark. That is written after all the rest is on disk, and is
removed first. So a power cut leaves one whole, or not counted.
"""

import hashlib
import shutil
import subprocess
import sys
import sysconfig
import venv
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

import installer
from installer.destinations import SchemeDictionaryDestination
from installer.sources import WheelFile
from packaging.tags import sys_tags
from packaging.utils import parse_wheel_filename

from hushgrid.system.files import replace_file, sync, sync_tree
from hushgrid.updates.mirror import Mirror, NoUpdate
from hushgrid.updates.plan import Plan, target_of

ORIGINAL = "original"
"""The installation that the box's owner made. It runs the updater, and is never changed."""
_MARK_FILE = "installed"
_ROOM = 6  # times the size of the wheels. They unpack to about four, and the journal needs room too
_LOADS_WITHIN_S = 600


class Installations:
    def __init__(self, folder: Path, role: str) -> None:
        """`role` is the command that the box runs."""
        self._releases = folder / "releases"
        self._downloads = folder / "downloads"
        self._role = role

    def has(self, name: str) -> bool:
        return name == ORIGINAL or (
            (self._releases / name / _MARK_FILE).exists() and self.python(name).exists()
        )

    def python(self, name: str) -> Path:
        return Path(sys.executable) if name == ORIGINAL else self._releases / name / "bin" / "python"

    def command(self, name: str, *, compiles: bool = False) -> list[str]:
        """Bytecode is written only before the mark, since Python does not sync it and can't read half."""
        return [str(self.python(name)), "-P" if compiles else "-PB", "-m", "hushgrid.cli", self._role]

    def load_problem(self, name: str, *, compiles: bool = False) -> str | None:
        """Returns why it can't even load its code."""
        command = [*self.command(name, compiles=compiles), "--help"]
        try:
            done = subprocess.run(command, capture_output=True, errors="replace", timeout=_LOADS_WITHIN_S)
        except (OSError, subprocess.TimeoutExpired) as error:
            return str(error)
        last_line = done.stderr.strip().rpartition("\n")[2]
        return f"exit code {done.returncode}: {last_line}" if done.returncode else None

    def install(self, mirror: Mirror, plan: Plan, release: str) -> str:
        """Returns the installation's name. Other wheels, or another Python, give another name."""
        listings = [mirror.listing(target_of(release, wheel)) for wheel in _own_wheels(plan, release)]
        hashes = [listed.hashes["sha256"] for listed in listings]
        digest = hashlib.sha256(" ".join([sys.implementation.cache_tag, *hashes]).encode()).hexdigest()
        if self.has(name := f"{release}-{digest[:8]}"):
            return name
        self.remove(name)
        self._downloads.mkdir(parents=True, exist_ok=True)
        for unused in (path for path in self._downloads.iterdir() if path.name not in hashes):
            shutil.rmtree(unused)
        needed = _ROOM * sum(listed.length for listed in listings)
        if shutil.disk_usage(self._downloads).free < needed:
            raise NoUpdate(f"release {release} needs {needed / 1e6:.0f} MB free in {self._releases.parent}")
        wheels = [self._downloads / listed.hashes["sha256"] / Path(listed.path).name for listed in listings]
        for listed, wheel in zip(listings, wheels, strict=True):
            mirror.fetch(listed, wheel)
        try:
            self._unpack(name, wheels)
        except Exception:
            self.remove(name)
            raise
        return name

    def keep_only(self, names: Collection[str]) -> None:
        for path in self._releases.glob("*"):
            if path.name not in names:
                self.remove(path.name)

    def remove(self, name: str) -> None:
        if (folder := self._releases / name).exists():
            self.disown(name)
            shutil.rmtree(folder)

    def disown(self, name: str) -> None:
        """Makes it count as not installed, so that it is installed afresh if it is wanted."""
        (self._releases / name / _MARK_FILE).unlink(missing_ok=True)
        sync(self._releases / name)

    def _unpack(self, name: str, wheels: Iterable[Path]) -> None:
        folder = self._releases / name
        venv.create(folder, symlinks=True)
        scheme = sysconfig.get_paths("venv", {"base": str(folder), "platbase": str(folder)})
        scheme["headers"] = str(folder / "include")
        destination = SchemeDictionaryDestination(scheme, str(self.python(name)), "posix")
        for wheel in wheels:
            with WheelFile.open(wheel) as source:
                installer.install(source, destination, {})
        self.load_problem(name, compiles=True)
        sync_tree(folder)
        sync(self._releases.parent)
        replace_file(folder / _MARK_FILE, b"")


def release_for(plan: Plan, host: int) -> str | None:
    """A box outside the share runs the newest of the releases before that has wheels for it."""
    if (release := plan.release_for(host)) is None or release == plan.release:
        return release
    for earlier in (release, *(each for each in reversed(plan.given_to_all) if each != plan.release)):
        with suppress(NoUpdate):
            _own_wheels(plan, earlier)
            return earlier
    return None


def _own_wheels(plan: Plan, release: str) -> list[str]:
    *others, last = plan.sets_of(release)
    for wheels in others:
        with suppress(NoUpdate):
            return _fitting(wheels)
    return _fitting(last)


def _fitting(wheels: Iterable[str]) -> list[str]:
    """Returns, of each package, the wheel that suits this machine best."""
    tags = [*sys_tags()]
    parsed = {wheel: parse_wheel_filename(wheel) for wheel in wheels}
    chosen = []
    for package in sorted({each[0] for each in parsed.values()}):
        by_tag = {tag: wheel for wheel, each in parsed.items() if each[0] == package for tag in each[3]}
        if (best := next((by_tag[tag] for tag in tags if tag in by_tag), None)) is None:
            raise NoUpdate(f"the release has no wheel of {package} for this box, which is {tags[0]}")
        chosen.append(best)
    return chosen
