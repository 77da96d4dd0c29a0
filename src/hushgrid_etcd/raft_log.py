"""How far a stopped etcd's write-ahead log reaches, and how to keep all of it through a recovery.

etcd acknowledges a write once a majority has *logged* it; the note that it is committed reaches the disks
later. `--force-new-cluster` throws away whatever lacks that note, so after a power loss it can throw away
acknowledged writes. `commit_all` writes the note first, as a new Raft leader with this log would.

A log is a series of files of frames. A frame is a 64-bit little-endian word (7 bytes of length, and a top
byte that counts the padding), then a protobuf record (1: type, 2: checksum, 3: data), padded to 8 bytes.
The checksum is CRC-32C over all the data so far. The log ends at the first frame that fails it.
A write that a crash tore leaves just that frame, or a gap of zeros. If more follows, the log is damaged.
"""

import errno
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import google_crc32c

BAD_SECTOR = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)
"""What reading one gives. File systems give the last two for a failed checksum."""
_ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = 2, 3, 4, 5
_ORDINARY = 0
"""The type of an entry that changes no members."""
_WORD = 8
_SECTOR = 512


@dataclass
class RaftLog:
    last: tuple[int, int] = (0, 0)
    """The term and index of the last entry. Raft's own test of which log is the more complete."""
    term: int = 0
    committed: int = 0
    """The index up to which it notes that entries are committed. That note is a write behind."""
    members_since: tuple[int, int] = (0, 0)
    """The term and index of the last change of members, unless that has been purged."""
    file: Path | None = None
    """With `offset` and `checksum`: where the next frame would go."""
    offset: int = 0
    checksum: int = 0
    damaged: bool = False
    """It goes on beyond `last`, but can't be read."""


def read_log(etcd_dir: Path) -> RaftLog:
    """A folder without a log gives an empty one. A bad sector is damage. Other errors are raised."""
    log = RaftLog()
    try:
        for file in _files(etcd_dir):
            content = file.read_bytes()
            if rest := content[_read_file(log, file, content) :].rstrip(b"\0"):
                log.damaged = not _is_torn(rest)
                break
    except OSError as error:
        if error.errno not in BAD_SECTOR:
            raise
        log.damaged = True
    return log


def commit_all(etcd_dir: Path, term: int) -> None:
    """Mark every entry as committed, and move on to `term`. Safe to interrupt and to repeat."""
    log = read_log(etcd_dir)
    _write_state(etcd_dir, log, term, log.last[1])


def move_on(etcd_dir: Path, term: int) -> None:
    """Moves on to a later term, as Raft lets any member do at any time."""
    log = read_log(etcd_dir)
    _write_state(etcd_dir, log, term, log.committed)


def _write_state(etcd_dir: Path, log: RaftLog, term: int, committed: int) -> None:
    assert log.file is not None and term > log.term
    state = _number(1, term) + _number(2, 0) + _number(3, committed)
    record = _number(1, _STATE) + _number(2, _extended(log.checksum, state))
    record += bytes([3 << 3 | 2, len(state)]) + state
    padding = -len(record) % _WORD
    word = len(record) | ((0x80 | padding) << 56 if padding else 0)
    for file in _files(etcd_dir):
        if file > log.file:
            file.rename(file.with_suffix(".wal.broken"))
    with log.file.open("r+b") as out:
        out.truncate(log.offset)
        out.seek(log.offset)
        out.write(word.to_bytes(_WORD, "little") + record + bytes(padding))
        out.flush()
        os.fsync(out.fileno())


def _read_file(log: RaftLog, file: Path, content: bytes) -> int:
    """Returns where the intact frames end."""
    intact = 0
    for kind, checksum, data, end in _frames(content):
        if kind == _CHECKSUM and log.file is None:  # the files before this one have been purged
            log.checksum = checksum
        if checksum != _extended(log.checksum, data):
            break
        if kind in (_ENTRY, _STATE, _SNAPSHOT):
            try:
                _note(log, kind, _fields(data)[0])
            except (IndexError, ValueError):  # the checksum does not cover the type
                break
        log.file, log.offset, log.checksum = file, end, checksum
        intact = end
    return intact


def _is_torn(rest: bytes) -> bool:
    length = int.from_bytes(rest[:3], "little")  # etcd writes no frame that needs the other bytes
    one_frame = len(rest) < _WORD + length + _WORD  # with its padding
    return one_frame or bytes(_SECTOR) in rest or rest.startswith(bytes(_WORD))


def _note(log: RaftLog, kind: int, numbers: dict[int, int]) -> None:
    if kind == _ENTRY:  # a later entry replaces any at or after its index
        log.last = numbers.get(2, 0), numbers.get(3, 0)
        if numbers.get(1, _ORDINARY) != _ORDINARY:
            log.members_since = log.last
    elif kind == _SNAPSHOT:
        log.last = max(log.last, (numbers.get(2, 0), numbers.get(1, 0)))
    elif kind == _STATE:
        log.committed = numbers.get(3, 0)
    log.term = max(log.term, log.last[0], numbers.get(1, 0) if kind == _STATE else 0)


def _files(etcd_dir: Path) -> list[Path]:
    try:
        return sorted(file for file in (etcd_dir / "member" / "wal").iterdir() if file.suffix == ".wal")
    except FileNotFoundError:
        return []


def _frames(content: bytes) -> Iterator[tuple[int, int, bytes, int]]:
    """Each frame's type, checksum, data and end, up to the zeros that follow the log, or a torn write."""
    at = 0
    while word := int.from_bytes(content[at : at + _WORD], "little"):
        length, padding = word & (1 << 56) - 1, word >> 56 & 7
        start, at = at + _WORD, at + _WORD + length + padding
        try:
            numbers, data = _fields(content[start : start + length])
        except (IndexError, ValueError):
            return
        if at > len(content) or 1 not in numbers:
            return
        yield numbers[1], numbers.get(2, 0), data, at


def _fields(message: bytes) -> tuple[dict[int, int], bytes]:
    """A protobuf message's integer fields by number, and its one field of bytes."""
    numbers, data, at = {}, b"", 0
    while at < len(message):
        tag, at = _varint(message, at)
        value, at = _varint(message, at)
        if tag & 7 == 2:
            data, at = message[at : at + value], at + value
        elif tag & 7 == 0 and tag:
            numbers[tag >> 3] = value
        else:
            raise ValueError("not a field of etcd's log")
    return numbers, data


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = 0
    for place in range(10):
        value |= (message[at + place] & 0x7F) << 7 * place
        if message[at + place] < 0x80:
            return value, at + place + 1
    raise ValueError("an integer of more than 64 bits")


def _number(field: int, value: int) -> bytes:
    out = bytearray([field << 3])
    while value >= 0x80:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*out, value])


def _extended(checksum: int, data: bytes) -> int:
    return int(google_crc32c.extend(checksum, data))
