"""An owner's choices on disk. Nothing can work them out again, so there are copies outside the `data_dir`.

Each save has a higher number than the last. At a start the highest wins, and replaces the other copies.
A copy that is damaged, or can't be put in order, may have been the newest. It is set aside, and the choices
are *in doubt* until their owner has checked them.

Release 0.3.0 writes no number. Its file is a later choice, and not a backup, if the `data_dir` has had the
newest save, the file was written after that, and it is not the one that this release took over.
"""

import logging
import zlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from hushgrid.system.checked_json import read_checked, with_checksum
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.system.kept_file import KeptFile

Value = bool | float | str
"""The state of a switch, a number, or a time of day such as "07:30"."""

_NUMBER = "(save)/number"
_ORIGIN = "(save)/origin"
_OUR_OWN = "("
"""Keys that start so name no control, and release 0.3.0 drops them."""

log = logging.getLogger(__name__)


class _Copy(NamedTuple):
    number: int
    """It is zero in a file that release 0.3.0 wrote."""
    values: dict[str, Value]
    origin: int = 0
    """The checksum of the last file that release 0.3.0 wrote."""

    def to_bytes(self) -> bytes:
        return with_checksum(msgspec.json.encode(self.values | {_NUMBER: self.number, _ORIGIN: self.origin}))


class SavedChoices:
    def __init__(self, path: Path, spares: Sequence[Path]) -> None:
        self._path, self._spares = path, spares
        self._stamp = path.with_suffix(".number")
        """It holds the number of the latest save, which release 0.3.0 leaves alone."""
        self._newest = _Copy(0, {})
        files = {each: KeptFile(each) for each in (*spares, path)}
        copies = {each: file.load(self._weigh) for each, file in files.items()}
        self.set_aside = [file.aside for file in files.values() if file.is_in_doubt]
        """The copies that put the choices in doubt."""
        if any(copies.values()):
            self._copy_to([each for each, copy in copies.items() if copy != self._newest])

    @property
    def values(self) -> Mapping[str, Value]:
        """Returns them in the order in which they were chosen."""
        return self._newest.values

    @property
    def number(self) -> int:
        """Returns how often they have been saved."""
        return self._newest.number

    def save(self, values: Mapping[str, Value]) -> None:
        """Raises `BadInput`, and changes nothing, unless they are then in the `data_dir`."""
        copy = _Copy(self._newest.number + 1, dict(values), self._newest.origin)
        try:
            replace_file(self._path, copy.to_bytes(), private=True)
        except OSError as error:
            raise BadInput(f"it can't be saved in {self._path}: {error.strerror}") from error
        self._newest = copy
        self._copy_to(self._spares)

    def doubt(self) -> Path:
        """Puts them in doubt through any restart, and returns the file that does so."""
        aside = KeptFile(self._path).aside
        with suppress(OSError):
            replace_file(aside, self._newest.to_bytes(), private=True)
        return aside

    def _weigh(self, path: Path) -> _Copy:
        """Reads a copy, and takes it if it is the newest so far."""
        values = read_checked(path, dict[str, Value])
        number, newest = int(values.pop(_NUMBER, 0)), self._newest
        copy = _Copy(number, values, int(values.pop(_ORIGIN, zlib.crc32(path.read_bytes()))))
        if path == self._path and not number and copy.origin != newest.origin and self._follows_the_newest():
            dropped = {key: value for key, value in newest.values.items() if key.startswith(_OUR_OWN)}
            self._newest = _Copy(newest.number + 1, dropped | values, copy.origin)
            return copy
        if newest.number and copy.number in (0, newest.number) and copy.values != newest.values:
            raise BadInput("it differs from a spare copy, and nothing shows which is newer")
        if copy.number >= newest.number:
            self._newest = copy
        return copy

    def _follows_the_newest(self) -> bool:
        try:
            is_later = self._path.stat().st_mtime >= self._stamp.stat().st_mtime
            return is_later and self._stamp.read_bytes() == b"%d" % self._newest.number
        except OSError:
            return False

    def _copy_to(self, paths: Sequence[Path]) -> None:
        contents = dict.fromkeys(paths, self._newest.to_bytes())
        if contents:
            contents[self._stamp] = b"%d" % self._newest.number
        for path, content in contents.items():
            try:
                replace_file(path, content, private=True)
            except OSError as error:
                log.warning("a copy of your choices can't be kept in %s: %s", path, error.strerror)
