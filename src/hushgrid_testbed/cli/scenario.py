"""`hushgrid scenario`: make a realistic fleet."""

import argparse
from dataclasses import fields
from pathlib import Path

import msgspec

from hushgrid_testbed.cluster.folders import new_folder
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS, Recipe, generate
from hushgrid_testbed.scenario.recipe import DEFAULT_MIN_SHARE

_FAULT_FLAGS = {
    "agent_churn": (float, "share of homes that crash in each interval"),
    "host_churn": (float, "share of hosts killed in each interval"),
    "loss": (float, "share of neighbour messages dropped"),
    "duplicate": (float, "share delivered twice"),
    "reorder": (float, "share overtaken by the next"),
    "control_loss": (float, "share of messages between hosts and coordinators dropped"),
    "control_duplicate": (float, "share of those delivered twice"),
    "late": (float, "share of all messages held back while later ones overtake them"),
    "late_ms": (float, "for how long"),
    "delay_ms": (float, "one-way delay on every message"),
    "jitter_ms": (float, "a random extra delay of up to this"),
    "slow_hosts": (int, "how many hosts stall before each round"),
    "slow_delay_ms": (float, "for how long"),
    "far_homes": (float, "with `run --field`: share of homes that are healthy, but far away"),
    "far_ms": (float, "their round trip"),
    "slow_disks": (float, "with `run --field`: share of homes that are healthy, but take 1.5 s for an fsync"),
    "thin_lines": (float, "with `run --field`: share of homes that are healthy, but send at 0.5 Mbit/s"),
    "liars": (int, "how many homes claim a false power, and forge their proofs"),
    "lie_kw": (float, "what each adds below a price of 17,000, and takes off above"),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("out", type=Path, metavar="OUT", help="a new folder for the scenario")
    add("--homes", type=int, required=True)
    add("--generators", type=int, default=Recipe.generators, help="default %(default)s")
    add("--intervals", type=int, default=Recipe.intervals, help="of 5 minutes; default %(default)s")
    add("--start-hour", type=float, default=Recipe.start_hour, help="time of day; default %(default)s")
    add("--seed", type=int, default=Recipe.seed, help="draws the fleet and the weather")
    # These four gain tests of harder markets (not measured). They are off so that the default is a usual
    # day. Turn on the first two to test the search (journal/design/price-search.md), and the others to test
    # the connection (journal/design/grid.md and ramp-and-schedule.md).
    add("--price-jumps", action="store_true", help="hundredfold spikes, and plunges below zero")
    add("--inelastic", action="store_true", help="a market in which 0.1%% of demand moves the price 6%%")
    add("--grid", action="store_true", help="a grid connection, with hourly prices and a peak target")
    add("--shaped", action="store_true", help="with --grid: a ramp limit, and some nominated half hours")
    add("--rating-kw", type=float, metavar="KW", help="of each home that it fits; otherwise `run` chooses")
    add(
        "--min-share",
        type=float,
        default=DEFAULT_MIN_SHARE,
        help="of the homes, and of each kind; default %(default)s",
    )
    add("--hosts", type=int, help="fix each agent's host; otherwise `run` chooses")
    add("--uneven", type=float, default=1.0, metavar="RATIO", help="largest host's size over the smallest's")
    add("--diameter", type=int, help="allow only the links of a directed host graph of this diameter")
    add = parser.add_argument_group("faults", "Single faults override --faults.").add_argument
    add(
        "--faults",
        choices=["none", "standard"],
        default="none",
        help="standard: 2%% agent churn, one slow host, and 1%% each of loss, control loss, "
        "duplication and reordering",
    )
    add("--fault-seed", type=int, help="draws the faults")
    add("--churn-over", choices=["clearing", "period"], help="period: spread the crashes over 300 s")
    for name, (kind, meaning) in _FAULT_FLAGS.items():
        add(f"--{name.replace('_', '-')}", type=kind, metavar="N", help=meaning)


def main(arguments: argparse.Namespace) -> int:
    given = vars(arguments).copy()
    flags = {name: given[name] for name in (*_FAULT_FLAGS, "churn_over")} | {"seed": arguments.fault_seed}
    preset = STANDARD_FAULTS if arguments.faults == "standard" else Faults()
    given["faults"] = msgspec.structs.replace(preset, **{k: v for k, v in flags.items() if v is not None})
    recipe = Recipe(**{field.name: given[field.name] for field in fields(Recipe)})
    with new_folder(arguments.out):
        generate(arguments.out, recipe)
    print(
        f"Wrote {recipe.homes:,} homes, {recipe.generators:,} generators "
        f"and {recipe.intervals:,} intervals to {arguments.out}"
    )
    return 0
