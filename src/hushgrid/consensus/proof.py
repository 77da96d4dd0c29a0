"""A host of one agent proves that its input is within its rating, and shows nothing of it. At each probe,

    its masked input = its input + its seal + what came on its in-edges - what went on its out-edges

and somebody else knows each of the last three: the auditor, or the edge's other end. A *challenge* is some
random *trials*. Each picks half of the probes, and adds a row's values at them with alternating signs. A bid
falls as the price rises, so for a true one that sum is within the rating.

1. The host draws noise 256 times, from between zero and twice its rating. For each draw it commits to a pair
   in no order: that noise, and that noise less the width of its range. Both are under pads: one that it
   shares with the auditor, and one for each edge. It also commits to the rows above.
2. It is shown the challenge, which gives half of the draws to the trials. It gives each trial's sum of its
   seal, and of each edge, under those pads. The auditor and the edges' other ends confirm them.
3. For each trial it opens the one of the pair that brings its input's sum back within its rating. The pads
   cancel, so whoever has its masked input can check that. It opens the other draws in full, to show that its
   pairs are true ones.

A true bid passes every trial, so none may fail. That also holds neighbours who lie together: what they say
of an edge between them cancels, so in a trial that shows their lie, one of them fails.

Whatever the bid, what a trial shows is uniform over the same range, and nobody sees which of the pair it was.
So any number of proofs tell nothing about a bid, even with the auditor's key. What is opened is encrypted
under a key that goes only with the masked input, since with every edge's pad it would tell of that input.
"""

import hashlib
import hmac
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from hushgrid.consensus.seals import PassSeals, Seals, agreed
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import UNITS_PER_KW, Flags, Floats, Index, Ints

TRIALS = 128
"""A large lie shows in each with a chance of a half, or more."""
DRAWS = 2 * TRIALS
"""Of noise. A false pair could pass its trial, but is as likely to be opened in full."""
KEY_BYTES = 16
"""Also of a salt, and of a commitment."""
OPENING_BYTES = DRAWS * (8 + 2 * KEY_BYTES)
_ROUNDING_KW = 0.01
_MOST_RATED_KW = 1e9  # or the noise would not fit 64 bits
_AGENTS_AT_ONCE = 64


def provers(fleet: Fleet) -> Flags:
    """By agent: it has a rating, and a host to itself."""
    if fleet.rating_kw is None:
        return np.zeros(fleet.agents, np.bool_)
    proves: Flags = fleet.active & (fleet.rating_kw <= _MOST_RATED_KW) & (fleet.host_sizes[fleet.host] == 1)
    return proves


def is_inspected(fleet: Fleet) -> bool:
    """Whether a cell's passes are."""
    return bool((provers(fleet) & fleet.homes).any())


def rating_of(fleet: Fleet, agent: int) -> int:
    """A prover's, in units."""
    assert fleet.rating_kw is not None
    return int((fleet.rating_kw[agent] + _ROUNDING_KW) * UNITS_PER_KW)


class Challenge:
    def __init__(self, seed: bytes, probes: Floats) -> None:
        """The probes are taken by rising price, in whatever order they were announced."""
        self.seed, self.hash, self.probes = seed, hash_of(seed), len(probes)
        drawn = hashlib.shake_128(b"hushgrid trials" + seed).digest(TRIALS * len(probes))
        picked = np.frombuffer(drawn, np.uint8).reshape(TRIALS, -1) & 1
        is_odd = np.bitwise_xor.accumulate(picked, axis=1).astype(np.int8)
        self._signs = np.empty(picked.shape, np.int64)
        self._signs[:, np.argsort(probes)] = picked * (2 * is_odd - 1)
        self._is_even = 1 - is_odd[:, -1].astype(np.int64)
        self.in_trial: Flags = np.argsort(_drawn(b"draws" + seed), kind="stable") < TRIALS
        """By draw of noise: whether a trial uses it."""

    def sums(self, rows: Ints) -> Ints:
        """By trial, for each row or the only one. They wrap at 64 bits, as mass does."""
        sums: Ints = np.einsum("...p,tp->...t", rows, self._signs)
        return sums

    def centred(self, row: Ints, rating: int) -> Ints:
        """An even count of a true bid's values sums to between zero and twice the rating."""
        return self.sums(row) - rating * self._is_even


class Shared(NamedTuple):
    """A part of a masked input that somebody else knows too, at the probes."""

    row: Ints
    key: bytes
    """Of its pad. It follows from the challenge's hash, so that no pad serves two challenges."""

    @classmethod
    def of_edge(cls, link_key: bytes, row: Ints, challenge_hash: bytes) -> "Shared":
        """Without the `link_key`, the pad would confirm a guess at the row, and so at a bid."""
        return cls(row, _keyed(link_key, hash_of(challenge_hash) + row.tobytes()))

    @classmethod
    def of_seal(cls, seals: Seals, agent: Index, probes: int, challenge_hash: bytes) -> "Shared":
        return cls(seals.of(agent, range(probes))[0], _keyed(seals.pad_key(), challenge_hash))

    @property
    def pad(self) -> Ints:
        return _pad(self.key)

    def answer(self, challenge: Challenge) -> Ints:
        return self.pad[challenge.in_trial] + challenge.sums(self.row)


class Opening(NamedTuple):
    """By draw of noise."""

    committed: Ints
    """The one of its pair that a trial uses, and otherwise the greater."""
    salts: bytes
    """Two each. The first is that one's. The second is the other's, or in a trial only the other's hash."""

    def encrypted(self, key: bytes) -> bytes:
        return crypted(b"opening" + key, self.committed.tobytes() + self.salts)

    @classmethod
    def decrypted(cls, key: bytes, data: bytes) -> "Opening":
        plain = crypted(b"opening" + key, data)
        return cls(np.frombuffer(plain, np.int64, DRAWS), plain[8 * DRAWS :])

    def commitment(self, challenge: Challenge, rating: int) -> bytes:
        salts, pairs = pieces(self.salts), _pairs(self.committed, rating).tolist()
        is_hidden = np.column_stack([np.zeros(DRAWS, np.bool_), challenge.in_trial]).ravel().tolist()
        each = zip(salts, pairs, is_hidden, strict=True)
        return _commitment([salt if hidden else _salted(salt, value) for salt, value, hidden in each])


class Prover:
    def __init__(
        self, secret: bytes, row: Ints, rating: int, seal: Shared, into: list[Shared], out: list[Shared]
    ) -> None:
        """`row` is its masked input, over these edges."""
        self.seal = seal
        self._rating = rating
        self._input = row - net(seal.row, [each.row for each in into], [each.row for each in out])
        self._noise = _drawn(b"noise" + secret) % _width(rating)
        pads = net(seal.pad, [each.pad for each in into], [each.pad for each in out])
        self._salts = pieces(hashlib.shake_128(b"salts" + secret).digest(2 * DRAWS * KEY_BYTES))
        self._commit(_pairs(self._noise + pads, rating))

    def prove(self, challenge: Challenge) -> Opening:
        """If it is beyond its rating at all, it opens nothing, since that would tell of its bid."""
        sums = challenge.centred(self._input, self._rating)
        if not in_range(sums, self._rating).all():
            return Opening(np.zeros(DRAWS, np.int64), bytes(2 * DRAWS * KEY_BYTES))
        return self._open(challenge, sums + self._noise[challenge.in_trial] > self._rating)

    def _commit(self, pairs: Ints) -> None:
        self._committed = pairs
        self._hashes = list(map(_salted, self._salts, pairs.tolist()))
        self.commitment = _commitment(self._hashes)

    def _open(self, challenge: Challenge, takes_the_lesser: Flags) -> Opening:
        """`takes_the_lesser` is by trial."""
        places = 2 * np.arange(DRAWS)
        places[challenge.in_trial] += takes_the_lesser
        salts = b"".join(
            self._salts[place] + (self._hashes if in_trial else self._salts)[place ^ 1]
            for place, in_trial in zip(places.tolist(), challenge.in_trial.tolist(), strict=True)
        )
        return Opening(self._committed[places], salts)


class SealDigests:
    """The auditor's part: it draws a pass's seed, and confirms each prover's answer for its seal."""

    def __init__(self, fleet: Fleet, seals: PassSeals, secret: bytes, digest: bytes, probes: Floats) -> None:
        self.seed = _keyed(secret, b"challenge " + digest)
        self.each = np.zeros(fleet.agents, np.int64)
        """By agent, once all are added up."""
        self._fleet, self._seals = fleet, seals
        self._to_add = self._by_cell(probes)

    def add_up(self) -> bool:
        """A few milliseconds' worth. Returns whether that is all. It may raise `Miscounted`."""
        if piece := next(self._to_add, None):
            self.each[piece[1]] = agreed(*self._digests(*piece))
        return piece is None

    def _by_cell(self, probes: Floats) -> Iterator[tuple[Challenge, Index]]:
        for number in self._fleet.cells:
            cell, challenge = self._fleet.cell(number), Challenge(seed_for(number, self.seed), probes)
            agents = cell.agent_numbers[provers(cell)]
            for first in range(0, len(agents), _AGENTS_AT_ONCE):
                yield challenge, agents[first : first + _AGENTS_AT_ONCE]

    def _digests(self, challenge: Challenge, agents: Index) -> Ints:
        """By working, and agent."""
        keys = [self._seals.pad_key(host) for host in self._fleet.host[agents].tolist()]
        sums = challenge.sums(self._seals.rows(agents)[..., : challenge.probes])
        pads = [[_pad(_keyed(key, challenge.hash))[challenge.in_trial] for key in keys] for _ in sums]
        return np.array([[*map(digest_of, working)] for working in sums + pads], np.int64)


def seed_for(cell: int, seed: bytes) -> bytes:
    """Each has its own, or a home in a cell that is ahead could tell it to one that has yet to commit."""
    return _keyed(seed, cell.to_bytes(4))


def in_range(sums: Ints, rating: int) -> Flags:
    return (-rating <= sums) & (sums <= rating)


def net(seal: Ints, into: Iterable[Ints], out: Iterable[Ints]) -> Ints:
    return sum(into, seal) - sum(out, np.zeros_like(seal))


def commitment_to(row: Ints, key: bytes) -> bytes:
    return _keyed(key, b"row" + row.tobytes())


def crypted(key: bytes, data: bytes) -> bytes:
    """Either way. No key may serve twice."""
    stream = hashlib.shake_128(b"hushgrid cipher " + key).digest(len(data))
    return (np.frombuffer(data, np.uint8) ^ np.frombuffer(stream, np.uint8)).tobytes()


def hash_of(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:KEY_BYTES]


def digest_of(answer: Ints) -> int:
    return int.from_bytes(hash_of(answer.tobytes())[:8], signed=True)


def pieces(data: bytes) -> list[bytes]:
    return [data[first : first + KEY_BYTES] for first in range(0, len(data), KEY_BYTES)]


def _keyed(key: bytes, data: bytes) -> bytes:
    return hmac.digest(key, data, "sha256")[:KEY_BYTES]


def _width(rating: int) -> int:
    return 2 * rating + 1


def _pairs(greater: Ints, rating: int) -> Ints:
    """One after another."""
    return np.column_stack([greater, greater - _width(rating)]).ravel()


def _commitment(hashes: list[bytes]) -> bytes:
    """Each pair is sorted, or its order would show which one a trial has opened."""
    pairs = zip(hashes[::2], hashes[1::2], strict=True)
    return hash_of(b"".join(one + other if one < other else other + one for one, other in pairs))


def _salted(salt: bytes, value: int) -> bytes:
    return hash_of(salt + value.to_bytes(8, signed=True))


def _pad(key: bytes) -> Ints:
    return _drawn(b"pad" + key)


def _drawn(seed: bytes) -> Ints:
    return np.frombuffer(hashlib.shake_128(b"hushgrid " + seed).digest(8 * DRAWS), "<i8")
