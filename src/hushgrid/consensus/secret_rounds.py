"""The secret rounds, which turn each device's input into a masked value that is safe to show.

Each round uses two of a device's six out-edges, so an edge carries one secret message. The device pushes a
share of its input along each of the two, adds a fresh mask, and takes its earlier masks back over them. The
masks so sum to zero across time for the device, but not for any one edge: each edge keeps a lasting secret
that only its two ends know. What a device has not yet taken back is its debt, and its masked input releases
that.

A device never waits between these rounds, and what it sends does not depend on what it has heard. So a large
host need not keep its messages: it can work any of them out again. An edge whose message is lost is void, and
both ends undo it.
"""

from collections.abc import Iterator
from typing import Literal

import numpy as np

from hushgrid.consensus.checksum import mismatches
from hushgrid.consensus.conservation import assert_conserved, tally
from hushgrid.consensus.masks import SECRET_ROUNDS, Masks
from hushgrid.consensus.rows import Edges, Rows, add_rows, charge, deal
from hushgrid.consensus.running_sums import HeardSums
from hushgrid.fleet.graph import LAYERS
from hushgrid.fleet.wiring import Side, Wiring
from hushgrid.market.units import Flags, Index, Ints, among

_MOST_CELLS_KEPT = 100_000  # of a host's secret messages
_CELLS_AT_ONCE = 20_000  # they stay in cache


def secret_round_of(side: Side) -> Index:
    """By edge: the round in which it carries its secret message."""
    return side.layer // (LAYERS // SECRET_ROUNDS)


class SecretRounds:
    """It can hear neighbours before it has its own inputs."""

    sent: "Ints | Redrawn"
    """It is whole once every round has been pushed."""

    def __init__(self, wiring: Wiring, columns: int, masks: Masks, canaries: int = 0) -> None:
        """Given how many last `columns` are `canaries` or a checksum, a large host keeps only those."""
        self._wiring = wiring
        self._masks = masks
        self._canaries = canaries
        self._gained = np.zeros((len(wiring.agents), columns), np.int64)
        self.heard = HeardSums(wiring.into, columns)
        self.heard.total.expect(len(wiring.into))

    def start(self, inputs: Ints) -> None:
        out, columns = self._wiring.out, inputs.shape[1]
        self._dealer = _Dealer(inputs)
        if self._canaries and len(out) * columns > _MOST_CELLS_KEPT:
            self.sent = Redrawn(out, inputs, self._masks, self._canaries)
        else:
            self.sent = np.empty((len(out), columns), np.int64)
        self._began_with = tally(inputs)

    def begin(self, round_number: int) -> Index:
        """Returns the round's out-edges. Each must then be pushed, once."""
        edges: Index = (secret_round_of(self._wiring.out) == round_number).nonzero()[0].astype(np.int32)
        self._dealer.begin(self._wiring.out.local_index[edges])
        self._round = round_number
        return edges

    def push(self, edges: Index) -> Ints:
        """These out-edges' messages."""
        rows = self._masks.for_round(self._round, len(edges), self._gained.shape[1])
        charge(rows, self._wiring.out.local_index[edges], self._dealer.debt, self._dealer.each)
        self.sent[edges] = rows
        return rows

    def hear(self, edges: Index, rows: Ints) -> None:
        """Only an edge's first message counts."""
        self.heard.hear(0, edges, rows, self._gained)

    def close(self, counted_in: Flags, counted_out: Flags) -> Ints:
        """The masked inputs: each device's input, plus the net flow on its counted edges."""
        masked_inputs = self._gained
        masked_inputs += self._dealer.mass
        masked_inputs -= self._dealer.debt
        del self._dealer
        void_out, void_in = (~counted_out).nonzero()[0], (~counted_in).nonzero()[0]
        for edges in _pieces(void_out, masked_inputs.shape[1]):
            add_rows(masked_inputs, self._wiring.out.local_index[edges], self.sent[edges])
            self.sent[edges] = 0
        for edges in _pieces(void_in[self.heard.round[void_in] >= 0], masked_inputs.shape[1]):
            add_rows(masked_inputs, self._wiring.into.local_index[edges], -self.heard.total[edges])
            self.heard.total[edges] = 0
        assert_conserved(self._began_with, masked_inputs, self.sent, self.heard.total)
        return masked_inputs


class _Dealer:
    """By device: what is left of its input, its debt, and what it puts on each of this round's edges."""

    def __init__(self, inputs: Ints) -> None:
        self.mass = inputs.copy()
        self.debt = np.zeros(inputs.shape, np.int64)
        self.each = np.empty(inputs.shape, np.int64)

    def begin(self, senders: Index) -> None:
        """`senders` say whose each of the round's edges is."""
        degrees = np.bincount(senders, minlength=len(self.mass))
        deal(self.mass, self.debt, degrees.astype(np.int32), self.each)


class Redrawn:
    """A host's secret messages, in a sixth of the memory: it keeps the inputs, and plays their rounds again.

    It is indexed as an array is: by edges, or by edges and the canaries' columns, which it does keep.
    """

    def __init__(self, out: Side, inputs: Ints, masks: Masks, canaries: int) -> None:
        self._senders = out.local_index
        self._rounds = secret_round_of(out)
        self._inputs = inputs
        self._masks = masks
        self._canaries = np.empty((len(out), canaries), np.int64)
        self.mismatches = np.empty(len(out), np.int64)
        self._place = np.empty(len(out), np.int64)
        """Among the masks, in the order drawn."""
        self._drawn = 0
        self._is_void = np.zeros(len(out), np.bool_)

    def __len__(self) -> int:
        return len(self._senders)

    def __setitem__(self, edges: Index | Ints, rows: Ints | Literal[0]) -> None:
        """Their messages, as soon as they are made. Or zero, once they are void."""
        if isinstance(rows, int):
            self._is_void[edges] = True
            self._canaries[edges] = self.mismatches[edges] = 0
        else:
            self._canaries[edges] = rows[:, -self._canaries.shape[1] :]
            self.mismatches[edges] = mismatches(rows)
            self._place[edges] = np.arange(self._drawn, self._drawn + len(edges))
            self._drawn += len(edges)

    def __getitem__(self, key: Edges | tuple[Edges, slice | int]) -> Ints:
        columns = self._inputs.shape[1]
        if isinstance(key, tuple):
            among_canaries = np.arange(columns)[key[1]] - (columns - self._canaries.shape[1])
            assert (among_canaries >= 0).all()
            return self._canaries[key[0]][:, among_canaries]
        edges = np.arange(len(self))[key]
        rows = np.zeros((len(edges), columns), np.int64)
        for places in _pieces(np.flatnonzero(~self._is_void[edges]), columns):
            rows[places] = self._play(edges[places])
        return rows

    def _play(self, wanted: Ints) -> Ints:
        devices = np.unique(self._senders[wanted])
        theirs = np.flatnonzero(among(self._senders, devices))
        dealer = _Dealer(self._inputs[devices])
        rows = np.empty((len(theirs), self._inputs.shape[1]), np.int64)
        for round_number in range(self._rounds[wanted].max() + 1):
            is_due = self._rounds[theirs] == round_number
            senders = np.searchsorted(devices, self._senders[theirs[is_due]]).astype(np.int32)
            dealer.begin(senders)
            messages = self._masks.again(round_number, self._place[theirs[is_due]], rows.shape[1])
            charge(messages, senders, dealer.debt, dealer.each)
            rows[is_due] = messages
        return rows[np.searchsorted(theirs, wanted)]


def safe_to_show(messages: Rows, first_canary: int) -> Ints:
    """Each secret message's canaries, and its mismatch. The checksum's own mask hides all else in that."""
    shown = messages[:, first_canary:].copy()
    if isinstance(messages, Redrawn):
        shown[:, -1] = messages.mismatches
    else:
        for edges in _pieces(np.arange(len(messages)), first_canary):
            shown[edges, -1] = mismatches(messages[edges])
    return shown


def _pieces(edges: Ints, columns: int) -> Iterator[Ints]:
    size = max(1, _CELLS_AT_ONCE // columns)
    return (edges[first : first + size] for first in range(0, len(edges), size))
