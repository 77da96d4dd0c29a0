"""The records behind a path that a user names: a config with a `[ledger]` table, an export, or a backup."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from hushgrid.ledger.chain import linked, walk
from hushgrid.ledger.export import from_jsonl
from hushgrid.ledger.location import LedgerConfig, LedgerFile, open_reader
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.sqlite import SqliteReader
from hushgrid.ledger.stored_posts import Stored
from hushgrid.protocol.ledger import Unavailable
from hushgrid.protocol.record import Record
from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput

_SQLITE_MAGIC = b"SQLite format 3\0"


def locate(path: Path) -> LedgerConfig:
    """The store that a TOML file names. Any other path is taken for a SQLite ledger itself."""
    return load_table(path, LedgerFile).ledger if path.suffix == ".toml" else LedgerConfig(path=path)


def posts_at(path: Path) -> bytes:
    """What is posted beside a ledger, or was when a backup was made. An export holds none of it."""
    if path.suffix == ".jsonl":
        return b""
    with closing(open_notices(locate(path))) as notices:
        posts = notices.notice("grid")
    if posts or path.suffix == ".toml":
        return posts
    try:
        with closing(SqliteReader(path)) as backup:
            return backup.backed_up_posts()
    except Unavailable:  # its records may still be whole, and `records_at` says what is wrong if not
        return Stored(was_damaged=True).to_bytes()


def records_at(path: Path) -> Iterator[Record]:
    """All of them, in order. Raises `BrokenChain` at the first that does not belong."""
    try:
        with path.open("rb") as file:
            if path.suffix == ".jsonl":
                yield from linked(from_jsonl(file))
                return
            if path.suffix != ".toml" and file.read(len(_SQLITE_MAGIC)) != _SQLITE_MAGIC:
                raise BadInput(f"{path} is not a config (.toml), an export (.jsonl), a backup or a ledger")
    except OSError as error:
        raise BadInput(f"{path}: can't be read: {error.strerror}") from error
    with closing(open_reader(locate(path))) as reader:
        yield from walk(reader)
