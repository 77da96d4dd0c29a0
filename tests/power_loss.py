"""A folder of real files, of which a power loss leaves only what was synced."""

import os
import random
import tempfile
from pathlib import Path


class Disk:
    """Watches `fsync`. Syncing a file keeps its contents, and syncing a folder keeps the names in it."""

    def __init__(self, folder: Path) -> None:
        self.root = folder / "disk"
        self.root.mkdir()
        self.before_sync = lambda: None
        self._contents: dict[int, bytes] = {}
        self._names: dict[int, dict[str, tuple[int, bool] | Path]] = {}
        self.held_open: list[int] = []
        """So that no later file gets the inode number of a synced one."""

    def fsync(self, descriptor: int) -> None:
        self.before_sync()
        self.held_open.append(os.dup(descriptor))
        path, inode = Path(f"/proc/self/fd/{descriptor}"), os.fstat(descriptor).st_ino
        if path.is_dir():
            self._names[inode] = _names_in(path)
        else:
            self._contents[inode] = path.read_bytes()

    def after_power_loss(
        self, *, names_got_there_first: bool = False, draw: random.Random | None = None
    ) -> Path:
        """A copy of what is left. A file system may write a new name before the file's contents.

        With `draw`, only some folders' new names have got there.
        """
        names = self._names
        if names_got_there_first:
            folders = [self.root, *filter(Path.is_dir, self.root.rglob("*"))]
            ahead = [folder for folder in folders if draw is None or draw.random() < 0.5]
            names = names | {folder.stat().st_ino: _names_in(folder) for folder in ahead}

        def restore(folder: int, target: Path) -> None:
            for name, entry in names.get(folder, {}).items():
                if isinstance(entry, Path):
                    (target / name).symlink_to(entry)
                    continue
                inode, is_folder = entry
                if is_folder:
                    (target / name).mkdir()
                    restore(inode, target / name)
                else:
                    (target / name).write_bytes(self._contents.get(inode, b""))

        copy = Path(tempfile.mkdtemp(dir=self.root.parent))
        restore(self.root.stat().st_ino, copy)
        return copy


def _names_in(folder: Path) -> dict[str, tuple[int, bool] | Path]:
    """A symbolic link is kept with its name."""
    return {
        path.name: path.readlink() if path.is_symlink() else (path.stat().st_ino, path.is_dir())
        for path in folder.iterdir()
    }
