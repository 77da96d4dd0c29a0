"""`hushgrid run`: play a scenario on a cluster of local processes."""

import argparse
import signal
import sys
import time
import tomllib
from dataclasses import fields
from pathlib import Path
from typing import Any, get_args

import msgspec

from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid.protocol.messages import Consensus
from hushgrid.system.errors import BadInput
from hushgrid_testbed.cluster.launcher import Launcher, RunFailed
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.progress import HEADING, Progress, say, summary_lines
from hushgrid_testbed.scenario.scenario import load_scenario

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


class _Stopped(BaseException):
    """The argument is the signal."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("scenario", type=Path, metavar="SCENARIO", help="a scenario folder")
    add("--out", type=Path, required=True, metavar="RUN", help="a new folder for the nodes and the results")
    add("--hosts", type=int, metavar="H", help="by default 12 to 32, to suit the fleet and the machine")
    add("--coordinators", type=int, default=Options.coordinators, metavar="C", help="default %(default)s")
    add("--auditors", type=int, default=Options.auditors, metavar="A", help="more than one share an etcd")
    add("--sites", type=int, default=Options.sites, metavar="S", help="servers are dealt to so many in turn")
    add("--brokers", type=int, default=Options.brokers, metavar="B", help="NATS servers; 0 for direct links")
    # Gains: each home has its own connection, as real ones do (the gain in bugs found was not measured). Off
    # because every home then costs a proof and a TLS connection. Turn it on to test one-home hosts. See
    # journal/design/emulating-homes.md.
    add("--field", action="store_true", help="each agent is a host of its own, and hosts only emulate them")
    # Gains: a home costs about a twentieth of the CPU. Off because its homes are not the product's code, so
    # it tests only the servers. Turn it on to load them. See journal/design/load-generator.md.
    add("--swarm", action="store_true", help="with --field: a load generator plays all but 1%% of the homes")
    add("--concentrators", type=int, metavar="N", help="by default one for each cell, if there are brokers")
    add("--cell-hosts", type=int, default=Options.cell_hosts, metavar="H", help="default %(default)s")
    add("--ledger", choices=["sqlite", "etcd"], default=Options.ledger, help="etcd starts three members")
    add("--deadline-s", type=float, default=Options.deadline_s, metavar="S", help="default %(default)s")
    add("--period-s", type=float, metavar="S", help="close gates by the wall clock, and not back to back")
    # Gains: the run can be attacked (nothing to measure). Off because it writes about 45 kB a home in each
    # interval. Turn it on before `hushgrid attack`. See journal/design/slow-attacks.md.
    add("--record-transcripts", action="store_true", help="keep every message, for `hushgrid attack`")
    add("--http", metavar="HOST:PORT", help="serve the console; further coordinators take the next ports")
    add("--linger-s", type=float, default=0.0, metavar="S", help="keep serving this long after the end")
    add_tuning_arguments(parser)


def main(arguments: argparse.Namespace) -> int:
    given: dict[str, Any] = vars(arguments) | {"tuning": parse_tuning(arguments)}
    options = Options(**{field.name: given[field.name] for field in fields(Options)})
    if not arguments.linger_s >= 0:
        raise BadInput("--linger-s can't be negative")
    for number in _STOP_SIGNALS:
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # respect nohup
            signal.signal(number, _stop)
    try:
        with Launcher(load_scenario(arguments.scenario), arguments.out, options) as launcher:
            _play(launcher, arguments.linger_s)
    except RunFailed as error:
        print(f"hushgrid run: {error}", file=sys.stderr)
        return 1
    except _Stopped as stopped:
        print("hushgrid run: interrupted, and every node is stopped", file=sys.stderr)
        return 128 + int(stopped.args[0])
    say(
        f"The results are in {arguments.out}. Check them: hushgrid check {arguments.scenario} {arguments.out}"
    )
    return 0


def _play(launcher: Launcher, linger_s: float) -> None:
    _introduce(launcher)
    launcher.start()
    for number, link in enumerate(launcher.prepared.console_links):
        say(f"Console of coordinator {number}: {link}")
    if launcher.first_gate_at is not None:
        say(f"The first gate closes at {time.strftime('%X', time.localtime(launcher.first_gate_at))}.")
    say(HEADING)
    progress = Progress(launcher)
    behind = launcher.deliver(progress.update)
    progress.flush()
    if behind:
        say(f"These hosts never got the last record, so their setpoints are incomplete: {behind}")
    if linger_s:
        _linger(linger_s)
    for line in summary_lines(launcher.collect()):
        say(line)


def _introduce(launcher: Launcher) -> None:
    scenario, options = launcher.scenario, launcher.options
    generators = int(scenario.generator.sum())
    hosts = f"{launcher.hosts:,} hosts"
    if options.field:
        hosts = f"connections of their own, in {launcher.hosts:,} processes"
    say(
        f"{scenario.settings.name}: {scenario.agents - generators:,} homes and {generators:,} generators on "
        f"{hosts}, {scenario.settings.intervals:,} intervals, ledger on {options.ledger}"
    )
    if (options.hosts or 0) > launcher.hosts:
        say(f"There are too few agents for {options.hosts} hosts, so each has a host to itself.")


def _linger(linger_s: float) -> None:
    try:
        say(f"Serving for {linger_s:g} s more. Ctrl-C ends that early, and still writes the results.")
        time.sleep(min(linger_s, 1e9))
    except _Stopped as stopped:
        signal.signal(stopped.args[0], _stop)


def _stop(number: int, _frame: object) -> None:
    """Only once, so that an impatient second Ctrl-C can't cut the clean-up short."""
    signal.signal(number, lambda *_: None)
    raise _Stopped(number)


def add_tuning_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--consensus", choices=get_args(Consensus), help="how devices get the ratio; default tree")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of the coordinators' [tuning]")


def parse_tuning(arguments: argparse.Namespace) -> Tuning:
    table: dict[str, object] = {"consensus": arguments.consensus} if arguments.consensus else {}
    for assignment in arguments.set:
        key, _, text = assignment.partition("=")
        if key not in Tuning.__struct_fields__:
            raise BadInput(f"--set {assignment}: the keys are {', '.join(Tuning.__struct_fields__)}")
        try:
            table[key] = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            table[key] = None if text == "none" else text
    try:
        return msgspec.convert(table, Tuning)
    except msgspec.ValidationError as error:
        raise BadInput(f"--set: {error}") from error
