"""What kinds of home the fleet has, and whether a set leaves each kind its cover.

A set of enough homes may still hide a battery among none, or a house among meterless ones that bid zero. So
it must hold `min_share` of each kind too, and homes with no meter don't count towards `min_homes`.

Members name their own kinds, so the operator's could claim one to take its owners' place. The board therefore
signs how many homes each kind has, and false claims then let no more of them be absent.

An absent home says nothing, so its traits must be remembered. The log carries them from set to set,
encrypted, for a secret sample of the homes. journal/design/kinds-of-home.md has the figures.
"""

import hmac
import math
from typing import Self

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from numpy.typing import NDArray

from hushgrid.fleet.fleet import PRIVATE_HOMES, Fleet
from hushgrid.market.terms import ROOM_TO_HIDE_KW
from hushgrid.market.traits import KINDS, Traits
from hushgrid.market.units import Flags, Floats

Said = NDArray[np.int16]
"""By agent: the traits that it has given in one pass, or `UNSAID`."""
UNSAID = -1

_SAMPLE_HOMES = 4096
_FEWEST_OF_A_KIND, _LEAST_SHARE_OF_A_KIND = 100, 0.1
"""Both are of the sample. Fewer could all be behind one fault, and must not be able to stop the market."""
_MOST_HOMES = 0.75
_SLACK = 2.0, 3.0
"""Times the root of a kind's number, which is over four times what chance moves it by. It is drawn anew in
each interval, or a refusal at the very limit would tell the operator one home's kind."""


class _Sample(msgspec.Struct, frozen=True, array_like=True):
    agents: int
    share: float
    traits: bytes
    """One for each of so many agents whose lot is within that share."""
    has_had_most_homes: bool = False


class Census:
    def __init__(
        self, fleet: Fleet, secret: bytes, traits: NDArray[np.uint8], lots: Floats, has_had_most_homes: bool
    ) -> None:
        self._fleet, self._secret, self._traits = fleet, secret, traits
        self._has_had_most_homes = has_had_most_homes
        self._share = _SAMPLE_HOMES / max(1, fleet.home_count)
        self._sampled = lots <= self._share

    @classmethod
    def after(cls, kept: bytes, said: Said, fleet: Fleet, secret: bytes) -> Self:
        """Returns the one that the log has kept, with what homes have just said."""
        sample = _read(kept, secret)
        lots = _draws(secret, b"lots", max(fleet.agents, sample.agents))
        known = np.zeros(len(lots), np.uint8)
        known[np.flatnonzero(lots[: sample.agents] <= sample.share)] = np.frombuffer(sample.traits, np.uint8)
        traits = np.where(said == UNSAID, known[: fleet.agents], said).astype(np.uint8)
        return cls(fleet, secret, traits, lots[: fleet.agents], sample.has_had_most_homes)

    def to_keep(self, share_of_the_set: float) -> bytes:
        has_had_most_homes = self._has_had_most_homes or share_of_the_set >= _MOST_HOMES
        traits = self._traits[self._sampled].tobytes()
        sample = _Sample(self._fleet.agents, self._share, traits, has_had_most_homes)
        return _cipher(self._secret).encrypt(msgspec.msgpack.encode(sample), None)

    def is_covered_by(self, participants: Flags, yet_to_run: Flags, interval: int, share: float) -> bool:
        """Returns whether the set has that share of each kind.

        Homes whose envelopes leave them room are a kind too, which the directory gives. Only homes on
        hosts of their own have a kind. A fault that strikes those alike is never refused.
        """
        fleet, sampled = self._fleet, self._fleet.homes & ~yet_to_run & self._sampled
        slack = float(np.interp(_draws(self._secret, b"slack %d" % interval, 1)[0], (0, 1), _SLACK))
        metered = np.count_nonzero(participants & fleet.homes & ~self._having(Traits.NO_METER))
        if metered < fleet.min_homes - slack * math.sqrt(fleet.min_homes):
            return False
        import_kw, _ = fleet.terms_at(interval).envelopes_of(fleet.agent_numbers)
        has_own_host = fleet.host_sizes[fleet.host] == 1
        has_room = (import_kw >= ROOM_TO_HIDE_KW) & has_own_host
        are_present = participants[sampled & has_own_host]
        share = min(share, int(are_present.sum()) / max(1, len(are_present)))
        rarest = max(_FEWEST_OF_A_KIND, _LEAST_SHARE_OF_A_KIND * int(sampled.sum()))
        signed = {name: homes * min(1.0, self._share) for name, homes in fleet.homes_with}
        kinds = [(self._having(trait), signed.get(name)) for name, trait in KINDS.items()]
        for kind, by_the_board in (*kinds, (has_room, None)):
            known, absent = int((kind & sampled).sum()), int((kind & sampled & ~participants).sum())
            number = _number_of_a_kind(known, by_the_board, rarest)
            may_be_absent = (1 - share) * number + slack * math.sqrt(number)
            if number and absent > may_be_absent and (kind & participants).any():
                return False
        return True

    def _having(self, trait: Traits) -> Flags:
        return (self._traits & trait.value).astype(np.bool_)


def _number_of_a_kind(known: int, signed: float | None, rarest: float) -> float:
    """Returns the number of which a share must be there, or 0 if the kind is too rare. All are of the sample.

    Members who claim the kind can't raise it above the board's. Those who deny theirs can't make it rare.
    """
    if known < _FEWEST_OF_A_KIND or max(known, signed or 0) < rarest:
        return 0
    return known if signed is None else min(known, max(signed, rarest))


def is_taken_in(fleet: Fleet) -> bool:
    """A board that has chosen a smaller fleet has given up this rule, unless it has counted the kinds."""
    return fleet.min_homes >= PRIVATE_HOMES or bool(fleet.homes_with)


def knows_the_absent(kept: bytes, secret: bytes) -> bool:
    """A new log or a new key has forgotten their kinds, until a set has held three quarters of all homes."""
    return _read(kept, secret).has_had_most_homes


def _read(kept: bytes, secret: bytes) -> _Sample:
    try:
        return msgspec.msgpack.decode(_cipher(secret).decrypt(kept, None), type=_Sample)
    except InvalidTag:
        return _Sample(0, 0.0, b"")


def _draws(secret: bytes, purpose: bytes, count: int) -> Floats:
    seed = int.from_bytes(hmac.digest(secret, b"census " + purpose, "sha256"))
    return np.random.PCG64(seed).random_raw(count) / 2.0**64


def _cipher(secret: bytes) -> AESSIV:
    return AESSIV(hmac.digest(secret, b"census key", "sha256"))
