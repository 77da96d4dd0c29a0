"""`hushgrid status`: the cluster's health, from a console or straight from a coordinator's files.

It exits 1 if something is critically wrong, so it can serve as a check in a script.
"""

import argparse
import os
import ssl
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, suppress
from datetime import datetime
from pathlib import Path
from typing import TypeVar

import httpx

from hushgrid.console.board import Board
from hushgrid.console.health_views import ClusterHealth, CoordinatorState
from hushgrid.console.times import none_are_kept
from hushgrid.console.views import Refusal, Summary, View, power_text
from hushgrid.console.waterfall import Waterfall
from hushgrid.protocol.ledger import Unavailable
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import load_config

_TOKEN_VARIABLE = "HUSHGRID_TOKEN"
_TIMEOUT_S = 10.0
_MOST_NAMED = 12
_LOOK_FOR_DAMAGE_S = 3.0
_RECENT = "newest", "slowest"

Answer = TypeVar("Answer", bound=View)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("source", metavar="CONFIG|URL", help="a coordinator's TOML file, or its console")
    parser.add_argument("--token", help=f"for a URL; default ${_TOKEN_VARIABLE}, which others can't see")
    parser.add_argument("--ca-file", help="the PEM certificate to trust for an https URL")
    parser.add_argument(
        "--times",
        metavar="INTERVAL",
        type=_interval,
        help="show instead where an interval's time went: its number, `newest`, or `slowest` of the last 288",
    )
    # Only the form of the output, so no gain to measure. Off for people, on for programs. See
    # journal/design/console.md.
    parser.add_argument("--json", action="store_true", help="print it as the API does")


def _interval(text: str) -> int | str:
    if not (text in _RECENT or text.isdecimal()):
        raise argparse.ArgumentTypeError(f"{text!r} is not an interval's number, `newest` or `slowest`")
    return text if text in _RECENT else int(text)


def main(arguments: argparse.Namespace) -> int:
    source: _Console | _Files
    if arguments.source.startswith(("http://", "https://")):
        source = _Console(
            arguments.source, arguments.token or os.environ.get(_TOKEN_VARIABLE), arguments.ca_file
        )
    else:
        source = _Files(Path(arguments.source))
    with closing(source):
        if arguments.times is not None:
            times = source.times(arguments.times)
            print(times.model_dump_json() if arguments.json else "\n".join(times.lines()))
            return 0
        health = source.health()
        print(health.model_dump_json() if arguments.json else "\n".join(_lines(health, source)))
    return int(any(problem.severity == "critical" for problem in health.problems))


class _Files:
    def __init__(self, path: Path) -> None:
        self._board = board = Board(load_config(path, CoordinatorConfig))
        self.close = board.close
        board.records.poll()
        if board.records.recent.error is None:
            board.poll_notices()

    def health(self) -> ClusterHealth:
        self._board.damage.look(_LOOK_FOR_DAMAGE_S)
        self._board.poll_health()
        return self._board.health

    def times(self, interval: int | str) -> Waterfall:
        if problem := self._board.records.recent.error:
            raise BadInput(f"the ledger can't be read: {problem}")
        try:
            times = self._board.times.find(interval)
        except Unavailable as error:
            raise BadInput(f"the ledger can't be read: {error}") from error
        if times is None:
            raise BadInput(none_are_kept(interval))
        return Waterfall.of(times, {})


class _Console:
    def __init__(self, url: str, token: str | None, ca_file: str | None) -> None:
        if not token or not token.isascii():
            raise BadInput(f"a URL needs a token: set ${_TOKEN_VARIABLE}, or make one with `hushgrid token`")
        try:
            self._trust = ssl.create_default_context(cafile=ca_file)
        except OSError as error:
            raise BadInput(f"{ca_file}: is not a PEM certificate: {error}") from error
        self._url = url
        self._headers = {"Authorization": f"Bearer {token.strip()}"}

    def close(self) -> None:
        """It holds nothing open."""

    def health(self) -> ClusterHealth:
        return self._ask("api/health", ClusterHealth)

    def times(self, interval: int | str) -> Waterfall:
        return self._ask(f"api/times/{interval}", Waterfall)

    def _ask(self, path: str, kind: type[Answer]) -> Answer:
        try:
            address = httpx.URL(self._url).join(path)
            response = httpx.get(address, headers=self._headers, verify=self._trust, timeout=_TIMEOUT_S)
            if response.is_success:
                return kind.model_validate_json(response.content)
            raise BadInput(f"{address} refused: {Refusal.model_validate_json(response.content).detail}")
        except (httpx.HTTPError, httpx.InvalidURL) as error:
            raise BadInput(f"the console does not answer ({error}); is its coordinator running?") from error
        except ValueError as error:
            raise BadInput("what answers at that URL is not a hushgrid console") from error


def _lines(health: ClusterHealth, source: _Console | _Files) -> Iterator[str]:
    rows = list(_interval_rows(health.newest, health.deadline_s)) if health.newest else []
    if health.newest and (now := health.standing) and now.state != health.newest.status:
        rows.append(("now", f"interval {now.interval} is {now.state.upper()}"))
    for which in _RECENT:
        with suppress(BadInput):  # the rest of the status must show without them
            times = source.times(which)
            rows.append((f"{which} time", f"interval {times.interval}: {times.why}"))
    rows += _coordinator_rows(health.coordinator) if health.coordinator else []
    for problem in health.problems:
        rows += [(problem.severity.upper(), problem.message), ("", f"{problem.cost} {problem.action}")]
    if not health.problems:
        rows.append(("problems", "none" if health.newest else "none; no interval has been committed yet"))
    return (f"{label:<13} {text}" for label, text in rows)


def _interval_rows(newest: Summary, deadline_s: float) -> Iterator[tuple[str, str]]:
    fresh = newest.status == "fresh"
    committed = datetime.fromtimestamp(newest.committed_at).isoformat(" ", "seconds")
    yield "interval", f"{newest.interval}, {'fresh' if fresh else 'STALE'}, committed {committed}"
    if newest.price is not None:
        yield "price", f"{newest.price:,.2f} per MWh{'' if fresh else ' (held)'}"
        yield "totals", f"homes {power_text(newest.homes_kw)}, generators {power_text(newest.generators_kw)}"
    if newest.import_kw is not None and (newest.limit_kw or newest.export_limit_kw):
        figures = newest.import_kw, newest.target_kw, newest.limit_kw, newest.residual_kw
        yield (
            "grid",
            "import {}, target {}, limit {}, residual {}".format(*(power_text(kw or 0) for kw in figures)),
        )
    if newest.unscheduled_kw is not None:
        left_out = f"{newest.homes_left_out:,} left out, about {power_text(newest.unscheduled_kw)}"
        yield "homes", f"{newest.homes:,} of {newest.homes_enrolled:,} took part; {left_out}"
    acted = "" if newest.clearing_s is None else f", {newest.clearing_s:.2f} s until all acted"
    yield "clearing", f"{newest.commit_s:.2f} s to commit{acted}; deadline {deadline_s:g} s"


def _coordinator_rows(state: CoordinatorState) -> Iterator[tuple[str, str]]:
    yield "coordinator", f"{state.number}, {'leading, ' if state.leading else ''}{state.phase}"
    hosts = state.hosts
    gone = _named(hosts.gone, "gone", hosts.counts["gone"])
    slow = "only the leader knows which are slow"
    if hosts.slow is not None:
        slow = _named(hosts.slow, "slow", hosts.counts["slow"])
    yield "hosts", f"{hosts.counts['up']:,} up, {gone}, {slow}"
    if state.releases:
        counted = Counter(state.releases.hosts).most_common()
        yield "releases", ", ".join(f"{count:,} on {release}" for release, count in counted)
        spoken = [_named(own, f"on {number}") for number, own in sorted(state.releases.cells.items())]
        ready = [_named(own, f"ready for {number}") for number, own in sorted(state.releases.ready.items())]
        yield "protocols", f"cells: {', '.join(spoken + ready)}"
    if cells := [cell for cell in state.cells if cell.up or cell.slow or cell.gone]:
        ailing = [cell.cell for cell in cells if cell.up <= cell.slow + cell.gone]
        yield "cells", f"{len(cells):,} with hosts, {_named(ailing, 'with half or more of them missing')}"
    if state.concentrators.up or state.concentrators.gone:
        yield "concentrators", f"{len(state.concentrators.up)} up, {_named(state.concentrators.gone, 'gone')}"
    yield "auditor", f"{len(state.auditor.up)} up, {_named(state.auditor.gone, 'gone')}"
    brokers = state.brokers
    if brokers.up or brokers.down or brokers.cut_off:
        pairs = f", in {len(brokers.pairs)} pairs" if len(brokers.pairs) > 1 else ""
        troubles = f"{len(brokers.down)} down, {len(brokers.cut_off)} cut off"
        yield "brokers", f"{len(brokers.up)} up, {troubles}{pairs}"
    if checks := state.device_checks:
        counts = f"{checks.agreeing:,} agree, {checks.unknown:,} can't tell"
        yield "own price", f"in interval {checks.interval}: {counts}"
    if state.dropped:
        yield "dropped", ", ".join(f"{count:,} {reason}" for reason, count in sorted(state.dropped.items()))


def _named(numbers: list[int], state: str, count: int | None = None) -> str:
    """Give a `count` if there may be more than are known by number."""
    count, named = len(numbers) if count is None else count, numbers[:_MOST_NAMED]
    some = " ".join(map(str, named)) + (" ..." if count > len(named) else "")
    return f"{count:,} {state}" + (f" ({some})" if count and named else "")
