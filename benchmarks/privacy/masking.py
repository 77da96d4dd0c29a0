"""How masks and ratio consensus interact, measured on the real `consensus` code in lock-step.

    python -m benchmarks.privacy.masking STUDY...

Each study prints one table of journal/masking-and-ratio-consensus.md. `diameter` takes about twenty minutes
of one core, and the others a few minutes each.
"""

import argparse
import itertools
import math
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from hushgrid.consensus.certificate import BOUND_FACTORS, GOSSIP_CANARIES
from hushgrid.consensus.open_rounds import gossip_rounds
from msgspec import structs
from scipy import stats

from benchmarks.transport.lock_step import Case, LockStep, sample_market
from hushgrid.fleet.graph import LAYERS
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import UNITS_PER_KW, Floats, balance_tolerance_kw
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.messages import MAX_ROUNDS
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS, Recipe, sample_bids
from hushgrid_testbed.simulator.cluster import Cluster, Setup

SMALL, LARGE = 940, 50_000  # homes, beside 60 generators
FANOUTS = (1, 2, 4, 6)
FACTOR = BOUND_FACTORS[GOSSIP_CANARIES]
Table = Iterator[tuple[object, ...]]


def rms(values: Floats) -> float:
    return math.sqrt(np.mean(values**2))


def tolerance_kw(run: LockStep) -> float:
    return balance_tolerance_kw(np.maximum(run.powers[run.roll.present, -1], 0).sum() / UNITS_PER_KW)


def descend(case: Case, every: int) -> tuple[float, int, int]:
    """Bits a round, and the rounds until every device is within tolerance, and until the bound is in half."""
    run = LockStep(replace(case, canaries=1))
    allowed_kw, bits, within = tolerance_kw(run), [], MAX_ROUNDS
    while run.rounds < MAX_ROUNDS:
        for _ in range(every):
            run.step()
        errors_kw = run.device_errors_kw()
        bits.append(math.log2(rms(errors_kw)))
        if np.abs(errors_kw[:, 0]).max() <= allowed_kw:
            within = min(within, run.rounds)
        if FACTOR * rms(errors_kw) <= allowed_kw / 2 and within <= run.rounds:
            break
    later = bits[len(bits) // 2 :]
    return (later[0] - later[-1]) / (every * (len(later) - 1)), within, run.rounds


def certified_after(case: Case) -> int:
    """The round from which the certificate holds."""
    run, bounds_kw = LockStep(case), [math.inf]
    allowed_kw = tolerance_kw(run) / 2
    while max(bounds_kw[-3:]) > allowed_kw and run.rounds < 1000:
        run.step()
        bounds_kw.append(run.totals()[0].bound_kw)
    return int(np.flatnonzero(np.array(bounds_kw) > allowed_kw)[-1]) + 1


def bound_falls_by(case: Case, first: int = 10, last: int = 30) -> float:
    """Bits a round, of the certificate's bound. A device that has lost all its in-edges never converges."""
    run, bits = LockStep(case), []
    while run.rounds < last:
        run.step()
        bits.append(math.log2(run.totals()[0].bound_kw))
    return float(-np.polyfit(range(first, last), bits[first:], 1)[0])


def rates() -> Table:
    yield "agents", "hosts", *(f"fanout {fanout}: bits a round (rounds)" for fanout in FANOUTS)
    for homes, hosts in itertools.product((SMALL, LARGE), (8, 32, 1000)):
        runs = [descend(Case(homes, hosts, fanout), every=1) for fanout in FANOUTS]
        yield homes + 60, hosts, *(f"{bits:.2f} ({rounds})" for bits, _, rounds in runs)


def sizes() -> Table:
    yield (
        "first mask, bits",
        "decay, bits",
        "largest masked input, kW",
        "gossip: real column",
        "certificate",
        "gather",
    )
    masks = [(bits, 2) for bits in (0, 30, 40, 47, 52, 56)] + [(52, decay) for decay in (0, 1, 4, 8)]
    for bits, decay in masks:
        case = Case(LARGE, 32, mask_bits=bits, decay_bits=decay)
        run = LockStep(replace(case, fanout=0, canaries=2))
        while run.rounds <= run.roll.depth.max() and np.count_nonzero(run.open.mass[:, -1]) > 1:
            run.step()
        masked_input_kw = np.abs(run.masked_inputs[:, 0]).max() / UNITS_PER_KW
        gathered = f"{run.rounds} (bound {run.totals()[0].bound_kw:g} kW)"
        yield (
            bits,
            decay,
            f"{masked_input_kw:.1e}",
            descend(case, every=1)[1],
            certified_after(case),
            gathered,
        )


def budget() -> Table:
    """The most rounds needed at fanout 4, with loss and a stalled host."""
    yield "agents", "hosts", "runs", "rounds"
    fleets = [(SMALL, 32, 10), (SMALL, 12, 12), (SMALL, 8, 12), (SMALL, 6, 12)]
    for homes, hosts, seeds in [*fleets, (LARGE, 32, 4), (LARGE, 12, 3), (LARGE, 8, 2), (400_000, 32, 1)]:
        cases = (Case(homes, hosts, loss=0.01, stalled_hosts=1, seed=seed) for seed in range(seeds))
        yield homes + 60, hosts, seeds, max(map(certified_after, cases))
    yield "given now", "", "", gossip_rounds(4)


def bad_day() -> Table:
    """The rates in `gossip_rounds`."""
    yield "fanout", "bits a round: median", "least"
    for fanout in range(1, LAYERS + 1):
        cases = (Case(SMALL, 8, fanout, loss=0.01, stalled_hosts=1, seed=seed) for seed in range(10))
        bits = [bound_falls_by(case) for case in cases]
        yield fanout, f"{np.median(bits):.2f}", f"{min(bits):.2f}"


def passes() -> Table:
    """Gossip in the simulator, under the standard faults, at night, at noon and in the evening."""
    yield "homes", "hosts", "intervals", "not answered by gossip", "rounds: median", "worst"
    for homes, hosts in itertools.product([SMALL], (8, 12, 32)):
        taken, failed = [], 0
        for seed in range(12):
            bids = list(sample_bids(Recipe(homes, intervals=2, start_hour=(3, 13, 18)[seed % 3], seed=seed)))
            fleet, faults = sample_market(homes, hosts, seed)[0], structs.replace(STANDARD_FAULTS, seed=seed)
            cluster = Cluster(
                Setup(fleet, bids.__getitem__, Timetable(None, intervals=2), faults, Tuning("gossip", 4)),
                seed,
            )
            cluster.run()
            taken += [record.rounds for record in cluster.ledger.records]
            failed += sum(record.consensus != "gossip" for record in cluster.ledger.records)
        yield homes, hosts, len(taken), failed, f"{np.median(taken):.0f}", max(taken)


def crashes() -> Table:
    """Faults strike in the open rounds, as (round, agents, whether their masked inputs were out)."""
    yield "fault", "open rounds", "error unsettled, kW", "its bound", "error settled, kW", "its bound"
    homes = np.random.default_rng(0).permutation(LARGE)
    host = np.flatnonzero(LockStep(Case(LARGE, 32)).fleet.host == 5)
    faults = {
        "none": [],
        "one home, before its masked input": [(0, homes[:1], False)],
        **{f"one home, in round {at}": [(at, homes[:1], True)] for at in (1, 20, 40)},
        "2% of homes, evenly": [(at, part, at > 0) for at, part in enumerate(np.split(homes[:1000], 50))],
        "a host, before its masked inputs": [(0, host, False)],
        **{f"a host, in round {at}": [(at, host, True)] for at in (1, 20)},
    }
    for (name, strikes), (fanout, rounds) in itertools.product(faults.items(), ((4, 60), (0, 11))):
        run = LockStep(Case(LARGE, 32, fanout, loss=0.01, canaries=GOSSIP_CANARIES if fanout else 2))
        for round_number in range(rounds):
            for at, agents, has_input in strikes:
                if at * rounds // 60 + (at > 0 and not fanout) == round_number:
                    run.crash(agents, has_input)
            run.step()
        readings = [run.totals(settled) for settled in (False, True)]
        cells = [f"{kw:.1e}" for totals, errors_kw in readings for kw in (abs(errors_kw[0]), totals.bound_kw)]
        yield name, f"{rounds} of {'gossip' if fanout else 'gathering'}", *cells


def canaries(passes: int = 400, probes: int = 64) -> Table:
    """The size of a real column's error over the canaries' root mean square, beside Student's t."""
    quantiles = [0.5, 0.9, 0.99, 0.999]
    yield "pass", "samples", *quantiles, "largest", "bound exceeded"
    students = stats.t.isf((1 - np.array(quantiles)) / 2, GOSSIP_CANARIES)
    yield f"Student's t, {GOSSIP_CANARIES} degrees", "", *students.round(2), "", ""
    kinds = {
        "stopped after 15 rounds": (15, 0, True),
        "50 rounds, 2% crash, settled": (50, 20, True),
        "50 rounds, 2% crash, not settled": (50, 20, False),
        "50 rounds, one crash, not settled": (50, 1, False),
        "100 rounds: only rounding is left": (100, 0, True),
    }
    for name, (rounds, crashing, settled) in kinds.items():
        ratios = []
        for seed in range(passes):
            run = LockStep(Case(240, 32, loss=0.01, probes=probes, seed=seed))
            moments = run.draw.integers(rounds // 2, size=math.ceil(crashing * run.case.homes / 1000))
            for round_number in range(rounds):
                run.crash(np.flatnonzero(moments == round_number), leaving_masked_inputs=round_number > 0)
                run.step()
            totals, errors_kw = run.totals(settled)
            ratios.append(np.abs(errors_kw) * FACTOR / totals.bound_kw)
        ratio = np.concatenate(ratios)
        cells = np.quantile(ratio, [*quantiles, 1]).round(2)
        yield name, len(ratio), *cells, int((ratio > FACTOR).sum())


def diameter() -> Table:
    yield "agents", "fanout", "bits a round", "rounds to tolerance", "to a certificate", "gathering's depth"
    for homes, fanout in (*itertools.product([SMALL], FANOUTS), (LARGE, 1), (LARGE, 4)):
        case = Case(homes, 200, fanout, diameter=45)
        bits, within, certified = descend(case, every=60)
        yield homes + 60, fanout, f"{bits:.4f}", within, certified, LockStep(case).roll.depth.max()


def show(table: Table) -> None:
    for number, row in enumerate(table):
        print("|", " | ".join(map(str, row)), "|" if number else "|\n" + "|---" * len(row) + "|", flush=True)


if __name__ == "__main__":
    studies = {s.__name__: s for s in (rates, sizes, budget, bad_day, passes, crashes, canaries, diameter)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("studies", nargs="+", choices=studies)
    for name in parser.parse_args().studies:
        show(studies[name]())
