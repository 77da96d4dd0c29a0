"""The shape that every role's state machine has: an event goes in, and a `Step` comes out.

A machine touches no socket and no disk. Its `Step` says what to save, send and do, and whoever drives it
carries that out, in that order. Saving and doing are *jobs*. They run one at a time, in the order given,
while the machine goes on, and each comes back as a `Done` event. So a message that must wait for a save is
never in the same step as that save: it is in the step that learns of its success.
"""

import math
from collections.abc import Iterable
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

import msgspec

from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Malformed, Message
from hushgrid.system.errors import Rejected

T = TypeVar("T")
AnyJob = TypeVar("AnyJob", bound="Job[Any]")


class Job(Generic[T]):
    """Work that blocks. Each role's `jobs` module lists its kinds."""

    done = False
    error: BaseException | None = None
    _result: T

    def finish(self, result: T, error: BaseException | None) -> None:
        self.done = True
        self._result = result
        self.error = error

    def result(self) -> T:
        if self.error:
            raise self.error
        return self._result


class Received(msgspec.Struct, frozen=True):
    peer: Peer
    message: Message


class Connected(NamedTuple):
    peer: Peer


class Disconnected(NamedTuple):
    peer: Peer


class Done(msgspec.Struct, frozen=True):
    job: Job[Any]
    result: Any
    error: BaseException | None


class Tick(NamedTuple):
    """Time has passed, or other events have just been dealt with. Do one bounded piece of work."""


Event = Received | Connected | Disconnected | Done | Tick


class Send(NamedTuple):
    peers: list[Peer]
    message: Message


class Step(msgspec.Struct):
    save: list[Job[Any]] = []
    send: list[Send] = []
    do: list[Job[Any]] = []
    wake_in_s: float = 0.0
    """When the next `Tick` is due."""
    rejected: Rejected | Malformed | None = None
    """Why the message received was dropped."""


class Machine(Protocol):
    def step(self, event: Event) -> Step: ...


class Senses(Protocol):
    """All that a machine may learn without being told."""

    def now(self) -> float:
        """Monotonic seconds. Every timeout uses this."""

    def wall(self) -> float:
        """Unix seconds. May jump."""

    def entropy(self, size: int) -> bytes:
        """Fresh secret random bytes."""


class Context:
    """What the parts of one machine share: its senses, and the step that they are putting together."""

    def __init__(self, senses: Senses) -> None:
        self.now = senses.now
        self.wall = senses.wall
        self.entropy = senses.entropy
        self.step = Step()
        self._wake_at = math.inf
        self._has_more_to_do = False

    def nonce(self) -> int:
        return int.from_bytes(self.entropy(8)) >> 1

    def save(self, job: AnyJob) -> AnyJob:
        self.step.save.append(job)
        return job

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        self.step.send.append(Send(list(peers), message))

    def do(self, job: AnyJob) -> AnyJob:
        self.step.do.append(job)
        return job

    def wake_by(self, at: float) -> None:
        """Asks for a `Tick` at that time, if the machine would sleep for longer."""
        self._wake_at = min(self._wake_at, at) if self._wake_at > self.now() else at

    def wake_at_once(self) -> None:
        """Asks for the next `Tick` as soon as this step has been carried out."""
        self._has_more_to_do = True

    def wake_in_s(self, at_most_s: float) -> float:
        if self._has_more_to_do:
            self._has_more_to_do = False
            return 0.0
        left_s = self._wake_at - self.now()
        return min(at_most_s, left_s) if left_s > 0 else at_most_s

    def end_step(self) -> Step:
        step, self.step = self.step, Step()
        return step
