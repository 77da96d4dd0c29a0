"""How a server gets the parts of a directory: it asks whoever sent the index for those that it lacks.

Only one question is open at a time, and an answer has `ANSWER_BYTES` at most, so no link is ever held up for
long. The one who answers keeps no state. A part counts only if it has a hash that the signed index names.
"""

import itertools
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Annotated

import msgspec

from hushgrid.fleet.directory.bundle import Find
from hushgrid.fleet.directory.parts import MOST_PART_BYTES, Hash, hash_of
from hushgrid.system.errors import Rejected

ANSWER_BYTES = 1 << 20
MOST_FRAME_BYTES = 64 << 20
"""Of an answer, an index, or all the parts of an undivided fleet."""

_START = b"hushgrid parts\n"
_ASKED_AT_ONCE = 64
_FIRST_PATIENCE_S = 2.0
_MOST_PATIENCE_S = 30.0

Send = Callable[[bytes], None]
_Offset = Annotated[int, msgspec.Meta(ge=0, le=MOST_PART_BYTES)]


class Question(msgspec.Struct, frozen=True, tag=True, array_like=True):
    hashes: Annotated[list[Hash], msgspec.Meta(min_length=1, max_length=_ASKED_AT_ONCE)]
    offset: _Offset
    """How much of the first part the asker has."""


class Answer(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """It ends when it is full, which may be within a part, or before the first part that is not at hand."""

    question: Question
    pieces: Annotated[list[bytes], msgspec.Meta(max_length=_ASKED_AT_ONCE)]


_decoder: msgspec.msgpack.Decoder[Question | Answer] = msgspec.msgpack.Decoder(Question | Answer)


def is_about_parts(frame: bytes | memoryview) -> bool:
    return frame[: len(_START)] == _START


def encode(message: Question | Answer) -> bytes:
    return _START + msgspec.msgpack.encode(message)


def decode(frame: bytes | memoryview) -> Question | Answer:
    try:
        return _decoder.decode(memoryview(frame)[len(_START) :])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Rejected("malformed") from error


def answer(question: Question, find: Find) -> Answer:
    pieces, offset, room = [], question.offset, ANSWER_BYTES
    for name in question.hashes:
        if not room or (part := find(name)) is None:
            break
        pieces.append(part[offset : offset + room])
        offset, room = 0, room - len(pieces[-1])
    return Answer(question, pieces)


@dataclass
class _Wish:
    """The parts that one sender's index names."""

    hashes: list[bytes]
    send: Send
    done: Callable[[], None]
    patience_s: float = _FIRST_PATIENCE_S


class Fetcher:
    """Senders take turns, so that a part is fetched once however many have sent the index.

    One that is silent goes to the back of the line. One that lacks a part, or sends a wrong one, is dropped:
    an honest one has then moved on to a newer index, which it will send.
    """

    def __init__(self, find: Find) -> None:
        """It answers others' questions from `find`."""
        self.parts: dict[bytes, bytes] = {}
        """By hash, those that have been fetched."""
        self._find = find
        self._wishes: dict[Hashable, _Wish] = {}
        """By sender. The open question is to the first."""
        self._question: Question | None = None
        self._ask_again_at = 0.0
        self._begun: dict[bytes, bytes] = {}
        """By its hash, the start of a part with which the last answer ended."""

    def fetch(self, sender: Hashable, hashes: list[bytes], send: Send, done: Callable[[], None]) -> None:
        """Replaces that sender's last wish. `done` is called when the fetch has ended, well or badly."""
        self._wishes[sender] = _Wish(hashes, send, done)
        wanted = {name for wish in self._wishes.values() for name in wish.hashes}
        self.parts = {name: part for name, part in self.parts.items() if name in wanted}
        if self._has_turn(sender):
            self._begin_turn()

    def forget(self, sender: Hashable) -> None:
        had_turn = self._has_turn(sender)
        self._wishes.pop(sender, None)
        if had_turn:
            self._begin_turn()

    def hear(self, sender: Hashable, frame: bytes | memoryview, send: Send) -> None:
        """Takes a frame that `is_about_parts`. Raises `Rejected` for a bad one."""
        match decode(frame):
            case Question() as question:
                send(encode(answer(question, self._find)))
            case Answer(question, pieces) if self._has_turn(sender) and question == self._question:
                if self._take(question, pieces):
                    return self._go_on()
                done = self._wishes[sender].done
                self.forget(sender)
                done()

    def tick(self) -> None:
        if self._wishes and time.monotonic() >= self._ask_again_at:
            sender = next(iter(self._wishes))
            self._wishes[sender] = wish = self._wishes.pop(sender)
            wish.patience_s = min(2 * wish.patience_s, _MOST_PATIENCE_S)
            if len(self._wishes) > 1:
                self._begun.clear()
            self._go_on()

    def _has_turn(self, sender: Hashable) -> bool:
        return sender in self._wishes and sender == next(iter(self._wishes))

    def _begin_turn(self) -> None:
        self._begun.clear()
        self._go_on()

    def _take(self, question: Question, pieces: list[bytes]) -> bool:
        """Returns whether the answer gave all that it should."""
        is_full = sum(map(len, pieces)) == ANSWER_BYTES
        for place, (name, piece) in enumerate(zip(question.hashes, pieces, strict=False), 1):
            part = self._begun.pop(name, b"") + piece
            if hash_of(part) != name:
                self._begun = {name: part}
                return is_full and place == len(pieces) and len(part) < MOST_PART_BYTES
            self.parts[name] = part
        return is_full or len(pieces) == len(question.hashes)

    def _go_on(self) -> None:
        self._question = None
        while self._wishes and self._question is None:
            sender, wish = next(iter(self._wishes.items()))
            lacking = (name for name in wish.hashes if name not in self.parts and not self._find(name))
            if hashes := [*itertools.islice(lacking, _ASKED_AT_ONCE)]:
                self._begun = {hashes[0]: self._begun.get(hashes[0], b"")}
                self._question = Question(hashes, len(self._begun[hashes[0]]))
                self._ask_again_at = time.monotonic() + wish.patience_s
                wish.send(encode(self._question))
            else:
                del self._wishes[sender]
                wish.done()
