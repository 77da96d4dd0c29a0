"""The board's plan says which share of the boxes runs which release. Its format only gains fields."""

import hashlib
from typing import Annotated

import msgspec
from msgspec.structs import replace

from hushgrid.system.errors import BadInput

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
    given_to_all: tuple[FileName, ...] = ()
    """Those that have not been taken back since, with the newest last. Plans of 0.3.0 list none."""
    wheel_sets: dict[FileName, list[list[FileName]]] = msgspec.field(default_factory=dict)
    """By release: the wheels of each kind of box. A box takes the first set that fits it."""

    def sets_of(self, release: str) -> list[list[str]]:
        """A release that 0.4.0 added has one set, with the wheels for every kind of box."""
        return self.wheel_sets.get(release) or ([self.wheels[release]] if release in self.wheels else [])

    def release_for(self, host: int) -> str | None:
        """Each release has its own lot. A box that is within a share is within every larger one."""
        lot = int.from_bytes(hashlib.sha256(f"{self.release} {host}".encode()).digest()[:4]) / 2**32
        return self.release if lot < self.share else self.before

    def followed_by(self, release: str, share: float, number: int) -> "Plan":
        """The other boxes run the last other release that was given to all, and not taken back.

        Taking a release back moves only the boxes that run it.
        """
        is_staged = 0 < self.share < 1 and release != self.release
        given = [
            *(self.given_to_all or filter(None, (self.before, self.release if self.share == 1 else None)))
        ]
        is_an_earlier_one = release in given[:-1]
        kept = [each for each in given if each != release or (is_an_earlier_one and 0 < share < 1)]
        kept += [release] * (share == 1)
        if is_staged and share == 0:
            assert self.release
            release, share = self.release, self.share
        elif is_staged and share < 1 and release in given:
            raise BadInput(
                f"{100 * self.share:g}% of the boxes run {self.release}, and this would move them all. To "
                f"bring some back, lower the share of {self.release}. To bring all back, give it a share of 0"
            )
        before = next((each for each in reversed(kept) if each != release or share < 1), None)
        return replace(
            self, number=number, release=release, share=share, before=before, given_to_all=tuple(kept)
        )


def target_of(release: str, wheel: str) -> str:
    return f"{release}/{wheel}"


def root_file(version: int) -> str:
    return f"{version}.root.json"
