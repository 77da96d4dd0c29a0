"""What tells one boot of this machine from the next, and a folder that lasts only for one."""

import os
import stat
from pathlib import Path


def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def memory_folder() -> Path:
    """What systemd gives a service, or else a folder of this user's in `/dev/shm`. Raises `OSError`."""
    given = os.environ.get("RUNTIME_DIRECTORY", "").partition(":")[0]
    folder = Path(given or f"/dev/shm/hushgrid-{os.geteuid()}")
    folder.mkdir(mode=0o700, exist_ok=True)
    found = folder.lstat()
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or found.st_mode & 0o022:
        raise PermissionError(f"{folder} is not this user's alone")
    return folder
