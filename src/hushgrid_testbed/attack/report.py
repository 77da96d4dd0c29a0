"""The results of `hushgrid attack`, as a list of outcomes and as tables."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec

from hushgrid_testbed.attack.controls import CONTROL_HIT_RATE
from hushgrid_testbed.attack.exposures import Exposure
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.markdown import table
from hushgrid_testbed.attack.slow import control as slow_control
from hushgrid_testbed.attack.slow import judge
from hushgrid_testbed.attack.trial import Case, Scores

_CONSUMPTION_HOLDS_FROM, _SENSITIVITY_HOLDS_FROM = 200, 50_000  # homes
_SLOW_ATTACKER, _ANY = "operator", "any"
_EXPOSURES = {
    Exposure.GROUP: "in a small sum",
    Exposure.TWO_TOTALS: "between two totals",
    Exposure.LATE: "late",
    Exposure.ABSENT_COVER: "cover absent",
    Exposure.SURROUNDED: "all neighbours collude",
    Exposure.UNEXPLAINED: "unexplained",
}


class Outcome(msgspec.Struct, frozen=True):
    attack: str
    control: bool
    victims: int
    hit_rate: float
    baseline_hit_rate: float
    passed: bool
    verdict: str
    """`holds`, `gains`, or `undecided` if there are too few victims to tell. A control must be `gains`."""
    gain_upper_bound: float
    homes: int
    simulated_victims: int
    set_apart: dict[str, float]
    """The known exposures: each one's share of all this attacker's cases in this class."""
    attacker: str
    victim_class: str
    target: str
    estimator: str


def attack_outcomes(run: Scores, simulated: Scores) -> Iterator[Outcome]:
    """Simulated victims are added only where the run's own can't decide."""
    for case, own in sorted(run.tallies.items()):
        extra = simulated.tallies.get(case, Tally()) if own.verdict == "undecided" else Tally()
        shares = exposure_shares(run, case.attacker, case.victims)
        passed = (own + extra).verdict != "gains" and _EXPOSURES[Exposure.UNEXPLAINED] not in shares
        yield _outcome(case, own + extra, "", passed, extra.victims, shares)


def control_outcomes(name: str, tallies: dict[Case, Tally]) -> Iterator[Outcome]:
    for case, tally in tallies.items():
        yield _outcome(case, tally, name, tally.hits > CONTROL_HIT_RATE * tally.victims, tally.victims, {})


def slow_outcomes(tallies: dict[str, dict[str, Tally]], homes: int) -> Iterator[Outcome]:
    """A fleet that is too small for the promise is told what it loses, and does not fail."""
    for target, by_attack in tallies.items():
        promised = homes >= (_CONSUMPTION_HOLDS_FROM if target == "consumption" else _SENSITIVITY_HOLDS_FROM)
        for attack, tally in by_attack.items():
            if attack != judge.LEDGER:
                passed = tally.verdict != "gains" or not promised
                yield _outcome(Case(_SLOW_ATTACKER, _ANY, target, attack), tally, "", passed, 0, {})


def slow_control_outcomes(seed: int) -> Iterator[Outcome]:
    for name, attack, tally in slow_control.run_controls(seed):
        case = Case(_SLOW_ATTACKER, _ANY, slow_control.TARGET, attack)
        yield _outcome(case, tally, name, tally.verdict == "gains", tally.victims, {})


def exposure_shares(scores: Scores, attacker: str, victims: str) -> dict[str, float]:
    counts = {kind: scores.exposures[attacker, victims, kind] for kind in Exposure}
    return {name: counts[kind] / sum(counts.values()) for kind, name in _EXPOSURES.items() if counts[kind]}


def worst_attacks(outcomes: Iterable[Outcome]) -> Iterator[str]:
    """A Markdown table with each attacker's best estimator, on each class of victim and each target."""
    groups: dict[tuple[str, ...], list[Outcome]] = defaultdict(list)
    for outcome in outcomes:
        groups[outcome.victim_class, outcome.attacker, outcome.target].append(outcome)
    rows = [["victims", "attacker", "target", "cases", "hits", "baseline", "bound", "by", "verdict"]]
    for key, group in groups.items():
        worst = max(group, key=lambda outcome: (not outcome.passed, outcome.gain_upper_bound))
        rates = (
            f"{worst.hit_rate:.1%}",
            f"{worst.baseline_hit_rate:.1%}",
            f"{100 * worst.gain_upper_bound:.2f}",
        )
        by = worst.estimator if len({outcome.gain_upper_bound for outcome in group}) > 1 else "any"
        rows.append([*key, f"{worst.victims:,}", *rates, by, worst.verdict if worst.passed else "BROKEN"])
    return table(rows)


def control_table(outcomes: Iterable[Outcome]) -> Iterator[str]:
    rows = [["control", "cases", "hits", "baseline", "verdict"]]
    for each in outcomes:
        rates = f"{each.hit_rate:.1%}", f"{each.baseline_hit_rate:.1%}"
        rows.append([each.attack, f"{each.victims:,}", *rates, "wins" if each.passed else "FAILED"])
    return table(rows)


def exposure_table(scores: Scores) -> Iterator[str]:
    """Only attackers and classes that have any."""
    rows = [["victims", "attacker", "cases", *_EXPOSURES.values()]]
    for victims, attacker in sorted({(victims, attacker) for attacker, victims, _ in scores.exposures}):
        if shares := exposure_shares(scores, attacker, victims):
            cases = sum(scores.exposures[attacker, victims, kind] for kind in Exposure)
            cells = (f"{shares[name]:.3%}" if name in shares else "0" for name in _EXPOSURES.values())
            rows.append([victims, attacker, f"{cases:,}", *cells])
    return table(rows)


def _outcome(
    case: Case, tally: Tally, control: str, passed: bool, simulated: int, set_apart: dict[str, float]
) -> Outcome:
    name = " / ".join([control or case.victims, case.attacker, case.target, case.estimator])
    rates = tally.hits / tally.victims, tally.baseline_hits / tally.victims
    more = tally.verdict, tally.upper_bound, tally.homes, simulated, set_apart, *case
    return Outcome(name, bool(control), tally.victims, rates[0], rates[1], passed, *more)
