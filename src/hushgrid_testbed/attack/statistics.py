"""What anyone may know about the fleet, and the best guess that it allows.

An estimator gives a `Reading`: a value and its error. The guess is then the one most likely to land within
50%, by Bayes' rule over the spread of homes like the victim. A reading that says nothing so yields the best
constant guess, which is the baseline, and one that says a little can only do better than that.
"""

from dataclasses import dataclass

import numpy as np

from hushgrid.market.units import Flags, Floats, Index, Ints

SMALLEST_TARGET_KW = 0.1

_PARTICLES = 400
_TIE = 0.002  # a smaller edge over the constant guess is not worth the noise that it adds to the gain
_SHARP = 0.1  # of the reading: so small an error needs no prior
_USELESS = 50  # times the prior's whole range


@dataclass(frozen=True, eq=False)
class Reading:
    """By home and target."""

    value_kw: Floats
    error_kw: Floats

    @classmethod
    def blank(cls, homes: int) -> "Reading":
        return cls(np.zeros((homes, 3)), np.full((homes, 3), np.inf))

    def of(self, homes: Index | Ints | Flags) -> "Reading":
        return Reading(self.value_kw[homes], self.error_kw[homes])

    def or_better(self, other: "Reading") -> "Reading":
        better = other.error_kw < self.error_kw
        return Reading(
            np.where(better, other.value_kw, self.value_kw), np.minimum(self.error_kw, other.error_kw)
        )


def hits(guess_kw: Floats | float, truth_kw: Floats) -> Flags:
    return np.abs(guess_kw - truth_kw) <= 0.5 * np.abs(truth_kw)


class Prior:
    """The distribution of one target over one kind of home, without saying whose value is whose."""

    def __init__(self, values_kw: Floats) -> None:
        values_kw = np.sort(values_kw[np.abs(values_kw) > SMALLEST_TARGET_KW])
        if len(values_kw) > _PARTICLES:
            values_kw = values_kw[((np.arange(_PARTICLES) + 0.5) * len(values_kw) / _PARTICLES).astype(int)]
        self._particles = values_kw if len(values_kw) else np.ones(1)
        self._guesses = 1.49 * self._particles  # the best window has a particle at its inner edge
        self._constant = self._hits().sum(axis=0).argmax()
        self.constant_kw = float(self._guesses[self._constant])
        self.scale_kw = float(np.median(np.abs(self._particles)))

    def rank(self, value_kw: Floats) -> Floats:
        """The share of homes below each."""
        return np.searchsorted(self._particles, value_kw) / len(self._particles)

    def guess_from_ranks(self, likelihood: Floats) -> Floats:
        """One for each row, which says how likely the evidence is in each of some equal bands of rank."""
        bands = np.arange(len(self._particles)) * likelihood.shape[1] // len(self._particles)
        return self._best(likelihood[:, bands])

    def guess(self, value_kw: Floats, error_kw: Floats) -> Floats:
        guess_kw = np.full(len(value_kw), self.constant_kw)
        sharp = error_kw <= _SHARP * np.abs(value_kw)
        sharp &= error_kw < self._particles[-1] - self._particles[0] + 1
        vague = ~sharp & (error_kw < _USELESS * np.abs(self._particles).max())
        distinct, which = np.unique(value_kw[vague] + 1j * error_kw[vague], return_inverse=True)
        misfit = ((distinct.real[:, None] - self._particles) / np.maximum(distinct.imag[:, None], 0.02)) ** 2
        likelihood = np.exp(-0.5 * (misfit - misfit.min(axis=1, keepdims=True)))
        guess_kw[vague] = self._best(likelihood)[which]
        guess_kw[sharp] = value_kw[sharp]
        return guess_kw

    def _hits(self) -> Floats:
        """By particle and guess. It is not kept, since a long study has thousands of priors."""
        return hits(self._guesses, self._particles[:, None]).astype(np.float64)

    def _best(self, likelihood: Floats) -> Floats:
        """From a row of likelihoods by particle."""
        chances = likelihood @ self._hits() / likelihood.sum(axis=1, keepdims=True)
        chances[:, self._constant] += _TIE
        guess_kw: Floats = self._guesses[chances.argmax(axis=1)]
        return guess_kw


class Statistics:
    """The moments of one interval's targets."""

    def __init__(self, homes_kw: Floats) -> None:
        self.mean_kw: Floats = homes_kw.mean(axis=0)
        self._sizes = 2.0 ** np.arange(18)
        tails = np.minimum(0.01, 0.25 / self._sizes)
        limits = zip(*(np.quantile(homes_kw, end, axis=0) for end in (tails, 1 - tails)), strict=True)
        self._variance = np.array([np.clip(homes_kw, low, high).var(axis=0) for low, high in limits])

    def variance(self, homes: Floats) -> Floats:
        """Of the sum of so many homes, by target. A small group seldom holds one of the very large."""
        return np.stack([homes * np.interp(homes, self._sizes, each) for each in self._variance.T], axis=-1)

    @property
    def spread_kw(self) -> Floats:
        spread_kw: Floats = np.sqrt(self._variance[0])
        return spread_kw
