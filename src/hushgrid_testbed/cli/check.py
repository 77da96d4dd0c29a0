"""`hushgrid check SCENARIO RUN`: exits 1 if the run breaks any of promises 1 to 5, or an auditor's rule."""

import argparse
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec

from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.check.verdict import PROMISES, Verdict

_FINDINGS_SHOWN = 5
_INTERVALS_SHOWN = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", type=Path, metavar="SCENARIO", help="the scenario that was played")
    parser.add_argument("run", type=Path, metavar="RUN", help="the folder that `hushgrid run` wrote")
    # Only the form of the output, so no gain to measure. Off for people, on for programs. See
    # journal/design/checking.md.
    parser.add_argument("--json", action="store_true", help="print the verdict as JSON")


def main(arguments: argparse.Namespace) -> int:
    verdict = check_run(arguments.scenario, arguments.run)
    if arguments.json:
        print(msgspec.json.encode(verdict).decode())
    else:
        print(*_promises(verdict), "", *_figures(verdict), sep="\n")
        print(
            "\nPromises 1 to 5 are kept, and so are the auditor's rules."
            if verdict.ok
            else "\nThis run breaks a promise."
        )
    return 0 if verdict.ok else 1


def _promises(verdict: Verdict) -> Iterator[str]:
    for promise, name in PROMISES.items():
        count = verdict.broken.get(promise, 0)
        yield f"{'BROKEN' if count else 'kept':6}  promise {promise}: {name}"
        for finding in [f for f in verdict.findings if f.promise == promise][:_FINDINGS_SHOWN]:
            where = "" if finding.interval is None else f"interval {finding.interval}: "
            yield f"          {where}{finding.what}"
        if count > _FINDINGS_SHOWN:
            yield f"          and {count - _FINDINGS_SHOWN} more"


def _figures(verdict: Verdict) -> Iterator[str]:
    reasons = ", ".join(f"{count} {reason}" for reason, count in Counter(verdict.stale.values()).items())
    yield f"intervals      {verdict.fresh} fresh, {len(verdict.stale)} stale" + (reasons and f" ({reasons})")
    if verdict.lowest_participation is not None:
        yield f"participation  at least {verdict.lowest_participation:.2%} of the homes that stayed up"
    if verdict.lowest_own_price_share is not None:
        by = ", ".join(f"{count} by {name}" for name, count in verdict.consensus.items())
        share = f"{verdict.lowest_own_price_share:.2%}"
        yield f"own price      right in at least {share} of the participants that stayed up ({by})"
    if times := verdict.clearing:
        spread = f"median {times.median_s:.2f} s, 99th percentile {times.p99_s:.2f} s"
        yield f"clearing time  {spread}, worst {times.worst_s:.2f} s"
    if verdict.feasible_but_stale:
        yield f"note           stale, but could have cleared: {_listed(verdict.feasible_but_stale)}"
    if verdict.wrong_own_price:
        yield f"note           a device worked out a wrong price: {_listed(verdict.wrong_own_price)}"
    if verdict.never_acted:
        yield f"note           a participant that stayed up never acted: {_listed(verdict.never_acted)}"


def _listed(intervals: list[int]) -> str:
    more = f" and {len(intervals) - _INTERVALS_SHOWN} more" if len(intervals) > _INTERVALS_SHOWN else ""
    return f"interval {', '.join(map(str, intervals[:_INTERVALS_SHOWN]))}{more}"
