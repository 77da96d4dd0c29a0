"""The board's plan says which share of the boxes runs which release. Its format only gains fields."""

import hashlib
from typing import Annotated

import msgspec

PLAN_FILE = "plan.json"
METADATA_FOLDER = "metadata"
TARGETS_FOLDER = "targets"

FileName = Annotated[str, msgspec.Meta(pattern=r"\A\w[\w.+!-]*\Z", max_length=200)]


class Plan(msgspec.Struct, frozen=True):
    number: int = 0
    """It rises with each choice of the board's, and not when the same choice is signed again."""
    release: FileName | None = None
    share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    before: FileName | None = None
    """What the other boxes run. None is whatever each box's owner installed."""
    wheels: dict[FileName, list[FileName]] = msgspec.field(default_factory=dict)
    """By release, for every kind of box."""

    def release_for(self, host: int) -> str | None:
        """Each release has its own lot. A box that is within a share is within every larger one."""
        lot = int.from_bytes(hashlib.sha256(f"{self.release} {host}".encode()).digest()[:4]) / 2**32
        return self.release if lot < self.share else self.before

    def followed_by(self, release: str, share: float, number: int) -> "Plan":
        """The other boxes run the last other release that was given to all."""
        before = self.release if self.share == 1 and release != self.release else self.before
        return Plan(number, release, share, before, self.wheels)


def target_of(release: str, wheel: str) -> str:
    return f"{release}/{wheel}"


def root_file(version: int) -> str:
    return f"{version}.root.json"
