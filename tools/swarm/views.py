"""What the native module is told. It reads these attributes by name: see `native/shared.h`."""

import math
import os
from collections.abc import Callable
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hushgrid.consensus.members import _name_of
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.graph import Edges
from hushgrid.market.units import Flags, Floats, Index, among
from hushgrid.proof import Row, commit_sealed, curve
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context, timeouts
from hushgrid.protocol.cell.copies import copy_sizes
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.device.own_ratio import PASSED_TO
from hushgrid.protocol.record import Record
from hushgrid.transport.membership import SIGNATURE_CONTEXT
from hushgrid_testbed.cluster.run_folder import Plan
from hushgrid_testbed.emulated_proof import fixed_parts
from hushgrid_testbed.field.frame_faults import OVERTAKE_WITHIN_S

from .journal import Acts

_NO_PASS = -1


class Rules:
    """They hold for all of a process's homes. The arrays are by seat, and the module writes to them."""

    answering_s = 0.001
    acting_s = 0.005
    """What a real home takes to read a packet, and then to check a record and work out its setpoints."""
    overtake_within_s = OVERTAKE_WITHIN_S
    prompt_s = timeouts.PROMPT_S
    proving_step_s = timeouts.PROVING_STEP_S
    asks_a_notice = m.ASKS_A_NOTICE
    ask_masses_again_s = timeouts.ACTS_WITHIN_S
    resend_growth = timeouts.RESEND_GROWTH
    longest_resend_s = timeouts.LONGEST_RESEND_S
    in_a_pass = m.IN_A_PASS
    outer = m.OUTER
    ratio_passed_to = PASSED_TO
    signature_context = SIGNATURE_CONTEXT
    sealed_setpoints = os.urandom(copy_sizes(1)[0])

    def __init__(
        self, plan: Plan, next_interval: Index, hear: Callable[[int, int, int, bytes], None]
    ) -> None:
        faults = plan.faults
        self.loss, self.control_loss = faults.loss, faults.control_loss
        self.duplicate, self.control_duplicate = faults.duplicate, faults.control_duplicate
        self.reorder, self.late, self.late_s = faults.reorder, faults.late, faults.late_ms / 1000
        self.has_a_period = plan.period_s is not None
        self.next_interval = next_interval
        self.bytes_sent, self.frames_sent = np.zeros_like(next_interval), np.zeros_like(next_interval)
        self.hear = hear
        self.commit = lambda mask: commit_sealed(Row(mask)).data


class Handicaps(NamedTuple):
    """One home's."""

    number: int
    delay_s: float
    jitter_s: float
    bits_s: float
    down_s: float
    """What its line adds to each packet that it is sent."""
    save_s: float
    stall_s: float
    """It stops for so long at each `Begin`."""


class CellView(NamedTuple):
    version: int
    hosts: int
    ratio_within_s: float
    host_numbers: Index
    """Ascending."""
    has_homes: Flags
    takes_any: Flags
    """Both are as in `Cover`."""
    graph: Callable[[int, int, bytes], object]
    """Given the next interval, a version and the packed hosts that are stepped over, it returns the handle of
    a `GraphView`, or None."""
    plan: Callable[[int, bytes], object]
    """Given a plan's number and its packed `Announce`, it returns the handle of a `PlanView`."""
    excerpt: Callable[[bytes], object]
    """Given a record's body, it returns the handle of an `ExcerptView`."""
    own_price: Callable[[int, bytes], float]
    """Given an interval and a mass, it returns NaN unless that bears the record out."""


class GraphView:
    """Both ends of each edge, by host. An end is a neighbour, a layer, and whether the host sends."""

    def __init__(self, cell: object, hosts: int, edges: Edges) -> None:
        host, neighbour = np.append(edges.src, edges.dst), np.append(edges.dst, edges.src)
        columns = neighbour, np.tile(edges.layer, 2), np.arange(len(host)) < len(edges.src)
        self.cell = cell
        self.ends = np.column_stack(columns).astype(np.int32)[host.argsort(kind="stable")]
        self.first_end = _firsts(host, hosts)

    def neighbours(self, host: int, *, is_sent: bool) -> list[int]:
        ends = self.ends[self.first_end[host] : self.first_end[host + 1]].tolist()
        return [neighbour for neighbour, _, way in ends if way == is_sent]


class BidRows:
    """An interval's bids, by the hosts of a cell."""

    def __init__(self, frozen: Frozen, fleet: Fleet) -> None:
        bids, numbers = frozen.sound, np.array(fleet.host_numbers)
        host = numbers.searchsorted(bids.agent)
        columns = bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi
        self.whole = frozen.whole
        self.rows = np.column_stack(columns)[host.argsort(kind="stable")]
        self.first_row = _firsts(host, fleet.hosts)
        self.has_a_bid = ~among(numbers, np.union1d(frozen.unsound, bids.unsound_agents(fleet.rating_of)))


class Shape(NamedTuple):
    probes: int
    roots_per_probe: int
    on_falls: bytes
    on_roots: bytes
    draws: bytes
    base: bytes


class PlanView:
    def __init__(self, plan: int, announce: m.Announce, fleet: Fleet, bids: BidRows) -> None:
        context = pass_context.of_a_plan(announce, fleet, plan)
        self.plan, self.pass_id = plan, announce.pass_id
        self.interval, self.number = announce.interval, announce.number
        self.gate_closed_at = announce.gate_closed_at
        self.pass_digest, self.digest, self.name = context.pass_digest, context.digest, _name_of(fleet)
        self.prices: Floats = announce.ladder
        self.floor, self.cap = fleet.limits
        self.fine, self.coarse = shape_of(context.probes, 1), shape_of(context.probes, 2)
        self.rows, self.first_row, self.has_a_bid = bids.rows, bids.first_row, bids.has_a_bid


class ExcerptView:
    """A genuine record, as some of a cell's homes are sent it."""

    def __init__(self, record: Record, fresh_for_s: float, acts: Acts) -> None:
        self.record = record
        self.interval, self.hash = record.interval, record.hash.encode()
        self.pass_id = _NO_PASS if record.pass_id is None else record.pass_id
        self.fresh_until = record.gate_closed_at + fresh_for_s if record.status == "fresh" else -math.inf
        self.participants = np.ascontiguousarray(record.lists.participants if record.lists else (), np.int64)
        self.has_had_it, self.has_followed = acts.has_had_it, acts.has_followed
        self.acted_at, self.own_price = acts.acted_at, acts.own_price


def _firsts(host: NDArray[np.integer], hosts: int) -> Index:
    """Returns where each host's items start once they are sorted, and then where the last one's end."""
    return np.bincount(host + 1, minlength=hosts + 1).cumsum(dtype=np.int32)


@lru_cache(maxsize=16)
def shape_of(probes: int, each: int) -> Shape:
    on_falls, on_roots, draws = fixed_parts(probes, each)
    return Shape(probes, each, on_falls.tobytes(), on_roots.tobytes(), draws, curve.generator("B"))
