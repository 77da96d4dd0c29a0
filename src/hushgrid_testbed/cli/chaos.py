"""`hushgrid chaos`: a seeded fault campaign against real processes. Exits 1 if a promise is broken."""

import argparse
import dataclasses
import itertools
import statistics
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from hushgrid.market.units import Index
from hushgrid.system.errors import BadInput
from hushgrid_testbed.chaos.aimed import with_aimed_blows
from hushgrid_testbed.chaos.campaign import Campaign
from hushgrid_testbed.chaos.judge import RULES, Report
from hushgrid_testbed.chaos.storms import AIMED_KINDS, KINDS, Blow, draw_storms, with_brokers_cut_off
from hushgrid_testbed.cli.run import add_tuning_arguments, parse_tuning
from hushgrid_testbed.cluster.folders import new_folder
from hushgrid_testbed.cluster.launcher import RunFailed
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.progress import say
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS, Recipe, generate
from hushgrid_testbed.scenario.placement import spread_evenly, with_a_host_of_homes
from hushgrid_testbed.scenario.recipe import DEFAULT_MIN_SHARE
from hushgrid_testbed.scenario.scenario import Scenario, load_scenario

_FINDINGS_SHOWN = 5
_MOST_ALONE = 100  # each is a process, of 70 MB
_GENERATORS_HOSTS = 4
_ALL_KINDS = (*KINDS, *AIMED_KINDS)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("scenario", type=Path, nargs="?", metavar="SCENARIO", help="by default one is made, with 2%% churn")
    add("--out", type=Path, required=True, help="a new folder for the scenario, the run and the report")
    add("--seed", type=int, default=0, help="draws the faults; default %(default)s")
    add("--storms", type=int, metavar="N", help="by default, until the scenario ends")
    add("--kinds", nargs="+", choices=_ALL_KINDS, default=_ALL_KINDS, help="by default all")
    add("--homes", type=int, default=40, help="without a SCENARIO; default %(default)s")
    add("--intervals", type=int, default=200, help="without a SCENARIO; default %(default)s")
    # Gains: peak events among the faults. Off because a grid connection takes up any shortage, and so hides a
    # false one. Turn it on after a change to posts, controls or pay. See journal/design/one-judge.md.
    add("--grid", action="store_true", help="without a SCENARIO: add a grid connection, and call events")
    add("--hosts", type=int, metavar="H", help=f"by default one for each home, up to {_MOST_ALONE} homes")
    add("--brokers", type=int, default=Options.brokers, metavar="B", help="NATS servers; 0 for direct links")
    add("--concentrators", type=int, metavar="N", help="by default one for each cell, if there are brokers")
    add("--cell-hosts", type=int, default=Options.cell_hosts, metavar="H", help="default %(default)s")
    add("--coordinators", type=int, default=3, metavar="C", help="default %(default)s")
    add("--auditors", type=int, default=3, metavar="A", help="default %(default)s")
    add("--ledger", choices=["sqlite", "etcd"], default="etcd", help="default %(default)s")
    add("--deadline-s", type=float, default=Options.deadline_s, metavar="S", help="default %(default)s")
    add("--period-s", type=float, metavar="S", help="close gates by the wall clock, and not back to back")
    add_tuning_arguments(parser)


def main(arguments: argparse.Namespace) -> int:
    keys = {field.name for field in dataclasses.fields(Options)}
    given = {key: value for key, value in vars(arguments).items() if key in keys}
    options, out = Options(**given, tuning=parse_tuning(arguments)), arguments.out
    if arguments.storms is not None and arguments.storms < 0:
        raise BadInput("--storms can't be negative")
    with new_folder(out):
        scenario = load_scenario(arguments.scenario or _make_scenario(arguments))
        if scenario.has_envelopes:
            raise BadInput(
                "a campaign can't judge envelopes; take import_kw and export_kw out of the scenario"
            )
        if scenario.host is None:
            scenario = dataclasses.replace(scenario, host=_placed(scenario, arguments))
        campaign = Campaign(scenario, out / "run", options, say)
    try:
        with campaign:
            for link in campaign.launcher.prepared.console_links:
                say(f"Console: {link}")
            campaign.start()
            campaign.weather(_storms(arguments, campaign))
            report = campaign.finish()
    except RunFailed as error:
        print(f"hushgrid chaos: seed {arguments.seed}: {error}", file=sys.stderr)
        return 1
    (out / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)))
    print("", *_rules(report), "", *_figures(report), sep="\n")
    print(f"\nSeed {arguments.seed} {'kept every promise' if report.ok else 'BROKE a promise'}. See {out}.")
    return 0 if report.ok else 1


def _placed(scenario: Scenario, arguments: argparse.Namespace) -> Index:
    """Returns each agent's host. A shared host is one member, so each home has its own if they are few."""
    generator, homes = scenario.generator, int((~scenario.generator).sum())
    if arguments.hosts is None and homes <= _MOST_ALONE:
        of_generators = homes + (np.cumsum(generator) - 1) % _GENERATORS_HOSTS
        return np.where(generator, of_generators, np.cumsum(~generator) - 1).astype(np.int32)
    host = spread_evenly(scenario, arguments.hosts)
    return with_a_host_of_homes(generator, host) if "misbehave" in arguments.kinds else host


def _storms(arguments: argparse.Namespace, campaign: Campaign) -> Iterator[list[Blow]]:
    plain_kinds = [kind for kind in arguments.kinds if kind in KINDS]
    plain = draw_storms(arguments.seed, campaign.names, plain_kinds) if plain_kinds else itertools.repeat([])
    storms: Iterator[list[Blow]] = itertools.islice(plain, arguments.storms)
    if "cut" in arguments.kinds:
        storms = with_brokers_cut_off(storms, arguments.seed, campaign.names)
    return with_aimed_blows(storms, arguments.seed, campaign.names, arguments.kinds, campaign.home_hosts)


def _make_scenario(arguments: argparse.Namespace) -> Path:
    folder: Path = arguments.out / "scenario"
    folder.mkdir()
    faults = msgspec.structs.replace(
        STANDARD_FAULTS, seed=arguments.seed, control_duplicate=0.01, late=0.001, slow_hosts=0
    )
    market = {"intervals": arguments.intervals, "seed": arguments.seed, "grid": arguments.grid}
    generate(folder, Recipe(arguments.homes, min_share=DEFAULT_MIN_SHARE, faults=faults, **market))
    return folder


def _rules(report: Report) -> Iterator[str]:
    for rule, meaning in RULES.items():
        count = report.broken.get(rule, 0)
        yield f"{'BROKEN' if count else 'kept':6}  {meaning}"
        yield from (f"          {finding}" for finding in report.findings.get(rule, [])[:_FINDINGS_SHOWN])
        if count > _FINDINGS_SHOWN:
            yield f"          and {count - _FINDINGS_SHOWN} more"


def _figures(report: Report) -> Iterator[str]:
    check = report.check
    yield f"blows      {sum(report.blows.values())}: {_counted(report.blows)}"
    reasons = _counted(Counter(map(str, check.stale.values())))
    yield f"intervals  {check.fresh} fresh, {len(check.stale)} stale" + (reasons and f" ({reasons})")
    yield f"clients    answers kept: {_counted(report.sightings)}"
    yield f"devices    {report.acts} calls, {report.self_marked_stale} of them with no record"
    if times_s := report.recovery_s:
        spread = f"median {statistics.median(times_s):.1f} s, worst {max(times_s):.1f} s"
        yield f"calms      {len(times_s)}, with {report.owed_fresh} intervals; first fresh record: {spread}"


def _counted(counts: dict[str, int]) -> str:
    return ", ".join(f"{count} {what}" for what, count in counts.items())
