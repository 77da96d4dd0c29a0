"""An earlier release let agents go without a rating. `migrate` asks for those, and never guesses one."""

import math
from collections.abc import Sequence
from itertools import groupby
from pathlib import Path

import numpy as np

from hushgrid.authority.deployment import Deployment
from hushgrid.market.units import MAX_AGENT_KW, Flags, Floats
from hushgrid.system.csv_table import read_csv
from hushgrid.system.errors import BadInput
from hushgrid.system.unit_columns import refuse_other_powers

COLUMNS = ("agent", "rating_kw")
_MOST_RUNS_NAMED = 200


def give(deployment: Deployment, home_kw: float | None, generator_kw: float | None, file: Path | None) -> int:
    """Rates the agents that lack a rating, by the file or else by their kind. Returns how many."""
    fleet = deployment.register.directory.fleet
    unrated = fleet.active & (fleet.rating_of(fleet.agent_numbers) > MAX_AGENT_KW)
    rating_kw = np.where(fleet.generator, generator_kw or math.inf, home_kw or math.inf)
    if file:
        _read_into(rating_kw, file, unrated)
    kinds = (
        ("homes", ~fleet.generator, "--rating-kw"),
        ("generators", fleet.generator, "--generator-rating-kw"),
    )
    lacking = [
        f"Give {option} for {kind} {runs_of(agents.tolist())}."
        for kind, are_of_it, option in kinds
        if len(agents := np.flatnonzero(unrated & are_of_it & np.isinf(rating_kw)))
    ]
    if home_kw and deployment.settings.home_rating_kw > MAX_AGENT_KW:
        deployment.change_settings(home_rating_kw=home_kw)
    if lacking:
        raise BadInput(
            "nothing was changed. Every agent now needs a rating, which is the most kW that it may draw or "
            f"give. {' '.join(lacking)} Where they differ, give --ratings, a CSV of {' and '.join(COLUMNS)}"
        )
    for each_kw in np.unique(rating_kw[unrated]).tolist():
        deployment.register.hosts.rate(fleet.agent_numbers[unrated & (rating_kw == each_kw)], each_kw)
    return int(unrated.sum())


def _read_into(rating_kw: Floats, path: Path, unrated: Flags) -> None:
    table, listed = read_csv(path, COLUMNS), set()
    refuse_other_powers(table)
    given_kw = table.numbers("rating_kw")
    for row, agent in enumerate(table.whole_numbers("agent").tolist()):
        if agent >= len(unrated) or not unrated[agent] or agent in listed:
            table.refuse(row, f"agent {agent} is not one that lacks a rating, or is listed twice")
        if not 0 < given_kw[row] <= MAX_AGENT_KW:
            table.refuse(row, f"a rating must be above 0, and at most {MAX_AGENT_KW:.0f} kW")
        listed.add(agent)
        rating_kw[agent] = given_kw[row]


def runs_of(agents: Sequence[int]) -> str:
    """Returns ascending numbers as commands take them, such as 3, 7-9. A very long list is cut short."""
    runs = [[agent for _, agent in run] for _, run in groupby(enumerate(agents), lambda at: at[1] - at[0])]
    named = [f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs[:_MOST_RUNS_NAMED]]
    return ", ".join(named) + " and more" * (len(runs) > len(named))
