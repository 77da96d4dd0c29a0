"""Copies the authority's folder while it is in use. A plain copy could catch the register in mid-change."""

import collections
import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path

from hushgrid.authority.accounts import Accounts
from hushgrid.authority.deployment import opened
from hushgrid.authority.register import Register
from hushgrid.authority.storage import REGISTER_FILE
from hushgrid.system.errors import BadInput
from hushgrid.system.files import sync


def back_up(folder: Path, out: Path) -> int:
    """Makes `out`, whole or not at all, and checks all of it. Returns the version of its directory."""
    if os.path.lexists(out):
        raise BadInput(f"{out} exists already; choose another name")
    try:
        with tempfile.TemporaryDirectory(dir=out.parent, prefix=f".{out.name}.") as scratch:
            draft, taken_at = Path(scratch, "authority"), time.time()
            _copy(folder, draft)
            version = _checked_version(draft, folder, taken_at)
            for path in (*draft.iterdir(), draft):
                sync(path)
            draft.rename(out)
        sync(out.parent)
    except OSError as error:
        raise BadInput(f"{out}: can't be written: {error.strerror or error}") from error
    return version


def _copy(folder: Path, draft: Path) -> None:
    draft.mkdir(mode=0o700)
    with opened(folder) as deployment:
        for path in deployment.authority_folder.iterdir():
            if path.is_file() and not path.name.startswith(REGISTER_FILE):
                shutil.copy2(path, draft)
        deployment.register.store.copy_to(draft)


def _checked_version(draft: Path, folder: Path, taken_at: float) -> int:
    """It also marks the copy, so that it knows after a restore that it may be behind."""
    try:
        register = Register.load(draft)
        with contextlib.closing(register.store):
            register.store.check()
            collections.deque(register.issued, 0)
            Accounts(register).all()
            if register.store.fact("backed_up_version") is None:  # else it is no newer than that backup
                register.store.note("backed_up_version", register.version)
                register.store.note("backed_up_at", int(taken_at))
            register.store.commit(draft)
            return register.directory.fleet.version
    except BadInput as error:
        raise BadInput(f"no backup was made, since the register in {folder} is damaged. {error}") from error
