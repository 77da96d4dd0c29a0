"""What one seed draws: a nasty market, an odd fleet, and all that is wrong with them from the start."""

import dataclasses
import random
from dataclasses import dataclass
from typing import Literal

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.gossip import USUAL_FANOUT
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Flags, Index
from hushgrid.protocol.coordinator.tuning import Tuning
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.faults.misdeeds import MISDEEDS, Misdeed
from hushgrid_testbed.kinds import with_kinds_counted
from hushgrid_testbed.scenario.generate import STANDARD_FAULTS
from hushgrid_testbed.scenario.grid import PROGRAMME
from hushgrid_testbed.scenario.markets import nasty_market
from hushgrid_testbed.scenario.ratings import largest_bids_kw, ratings_for
from hushgrid_testbed.scenario.recipe import DEFAULT_MIN_SHARE
from hushgrid_testbed.simulator.cheats import CHEATS, Cheat
from hushgrid_testbed.simulator.cluster import Setup, make_fleet
from hushgrid_testbed.simulator.grid import with_grid, with_shaping
from hushgrid_testbed.simulator.machines import EPOCH

Severity = Literal["mild", "standard", "harsh"]
"""Of the faults that last a whole story. In a mild one, messages are only repeated and reordered."""

LEAST_LIE = 1.01
"""The least that a liar claims, in times its rating."""

_MARKETS = 5  # they repeat
_MOST_INTERVALS = 18
_FANOUTS = (0, 0, USUAL_FANOUT)  # 0 is the tree
_SEVERITIES: tuple[Severity, ...] = ("mild", "standard", "harsh", "harsh", "harsh")
_HOSTS_TO_OUTVOTE_ONE = 4
_FEWEST_HOSTS_A_CELL = 5
_FEWEST_HOMES_TO_SPARE_SOME = 12
_MOST_AGENTS_WITH_A_LIAR = 3
_LEAST_RATING_KW = 0.01


@dataclass(frozen=True, eq=False)
class Story:
    seed: int
    setup: Setup
    """Its fleet has every agent that is ever enrolled."""
    severity: Severity = "harsh"
    misbehaving: dict[int, Misdeed] = dataclasses.field(default_factory=dict)
    """By host, all through the run."""
    liars: tuple[int, ...] = ()
    lie_kw: float = 0.0
    echoes: float = 0.0
    """The share of the messages between hosts that come again, after up to a second."""
    newcomers: tuple[int, ...] = ()
    """The homes that the first directory lacks."""
    cheat: Cheat | None = None
    """What the operator does once the rest of the story has been judged."""
    fails_brokers: bool = False


def draw_story(seed: int, homes: int | None = None, cells: bool = False, grid: bool = False) -> Story:
    """Each part has a draw of its own, so that changing one leaves the others as they were.

    Seeds take turns at the weighting, the cheat and the severity, so that any 195 in a row have every mix.
    """
    setup = _draw_setup(seed, homes or ((15, 30, 60)[seed % 3] if cells else None))
    setup = _in_cells(seed, setup) if cells else setup
    setup = _rated(seed, with_grid(seed, setup) if grid else setup)
    story = Story(seed, setup, newcomers=_draw_newcomers(seed, setup.fleet), cheat=CHEATS[seed % len(CHEATS)])
    match _SEVERITIES[seed % len(_SEVERITIES)]:
        case "mild":
            faults = Faults(seed, duplicate=0.1, reorder=0.1, control_duplicate=0.1)
            story = dataclasses.replace(story, severity="mild", echoes=0.1)
        case "standard":
            can_spare_one = setup.fleet.hosts >= _HOSTS_TO_OUTVOTE_ONE
            faults = replace(STANDARD_FAULTS, seed=seed, slow_hosts=int(can_spare_one))
            story = dataclasses.replace(story, severity="standard")
        case "harsh":
            faults = _draw_faults(seed, setup.fleet.hosts)
            liars, lie_kw = _draw_liars(seed, setup.fleet)
            misbehaving = _draw_misdeeds(seed, setup.fleet)
            story = dataclasses.replace(story, misbehaving=misbehaving, liars=liars, lie_kw=lie_kw)
    if story.severity != "mild":
        faults = _with_handicaps(faults)
    return dataclasses.replace(story, setup=dataclasses.replace(setup, faults=faults))


def in_full(story: Story) -> Story:
    """Returns it with the auditor's default rules, faults of brokers and all that a grid connection has.

    One in twelve also gets the default period and deadline. These have draws of their own.
    A test that pins the seed of an earlier failure plays it without them.
    """
    setup = with_shaping(story.seed, story.setup)
    programme = PROGRAMME if setup.grid and not setup.grid.terms.island else None
    fleet = with_kinds_counted(
        dataclasses.replace(setup.fleet, min_share=DEFAULT_MIN_SHARE, programme=programme)
    )
    timetable = replace(setup.timetable, intervals=_MOST_INTERVALS + 3)
    if random.Random(f"timetable {story.seed}").random() < 1 / 12:
        timetable = replace(timetable, period_s=300.0, deadline_s=240.0)
    setup = dataclasses.replace(setup, fleet=fleet, timetable=timetable)
    return dataclasses.replace(story, setup=setup, fails_brokers=True)


def _draw_setup(seed: int, homes: int | None) -> Setup:
    draw = random.Random(seed)
    market = nasty_market(seed, draw.choice([homes] if homes else [2, 5, 12, 30, 60]), _MARKETS)
    agents = len(market.roles)
    hosts = draw.randint(1, min(agents, 7))
    weights = [draw.choice([1, 1, 1, 30]) for _ in range(hosts)]
    host = np.array([*range(hosts), *draw.choices(range(hosts), weights, k=agents - hosts)], np.int32)
    draw.shuffle(host)  # type: ignore[arg-type]
    cohort = np.cumsum([draw.random() < 0.05 for _ in range(agents)]).astype(np.int32)
    ring = np.array([(h, (h + step) % hosts) for h in range(hosts) for step in (1, 2)], np.int32)
    generator, links = np.array(market.roles) == "generator", ring if draw.random() < 0.15 else None
    period_s = draw.choice([20.0, 30.0, 30.0])
    return Setup(
        make_fleet(generator, host, market.price_floor, market.price_cap, seed, cohort=cohort, links=links),
        lambda interval: market.bids(interval % _MARKETS),
        Timetable(period_s, EPOCH + 3, period_s - 5, _MOST_INTERVALS),
        tuning=_tuning(_FANOUTS[seed % len(_FANOUTS)]),
        coordinators=draw.choice([1, 3]),
        auditors=draw.choice([1, 3]),
    )


def _draw_faults(seed: int, hosts: int) -> Faults:
    draw = random.Random(f"faults {seed}")
    return Faults(
        seed=seed,
        agent_churn=draw.choice([0, 0.02, 0.1, 0.3]),
        host_churn=draw.choice([0, 0, 0.15]),
        loss=draw.choice([0, 0.01, 0.2]),
        duplicate=draw.choice([0, 0.1]),
        reorder=draw.choice([0, 0.1]),
        delay_ms=draw.choice([0, 0, 30]),
        jitter_ms=draw.choice([0, 10]),
        slow_hosts=int(hosts >= _HOSTS_TO_OUTVOTE_ONE and draw.random() < 0.3),
        slow_delay_ms=draw.choice([400, 2000]),
        control_loss=draw.choice([0, 0.01, 0.05, 0.1]),
        control_duplicate=draw.choice([0, 0.1]),
        late=draw.choice([0, 0.001, 0.02]),
        late_ms=draw.choice([300, 3000, 30_000]),
    )


def _with_handicaps(faults: Faults) -> Faults:
    """Each comes in a quarter of the stories, for a tenth of the homes that have their own hosts."""
    draw = random.Random(f"handicaps {faults.seed}")
    kinds = "far_homes", "slow_disks", "thin_lines"
    return replace(faults, **{kind: draw.choice([0, 0, 0, 0.1]) for kind in kinds})


def _in_cells(seed: int, setup: Setup) -> Setup:
    """Its generators are in cell 0, and its homes on a few hosts in each of 1 to 3 others."""
    draw, fleet = random.Random(f"cells {seed}"), setup.fleet
    homes, generators = np.flatnonzero(fleet.homes).tolist(), np.flatnonzero(fleet.generator)
    cells = draw.randint(1, min(3, len(homes) // _FEWEST_HOSTS_A_CELL))
    hosts = draw.randint(cells * _FEWEST_HOSTS_A_CELL, min(len(homes), 2 * cells * _FEWEST_HOSTS_A_CELL))
    draw.shuffle(homes)
    host = np.empty(fleet.agents, np.int32)
    host[homes] = np.arange(len(homes)) % hosts
    host[generators] = hosts + np.arange(len(generators)) % draw.randint(1, 3)
    host_cell = np.zeros(host.max() + 1, np.int32)
    host_cell[:hosts] = 1 + np.arange(hosts) % cells
    divided = {"host_cell": host_cell, "cell_versions": (1,) * (cells + 1), "links": None}
    return dataclasses.replace(
        setup,
        fleet=dataclasses.replace(fleet, hosts=len(host_cell), host=host, **divided),  # type: ignore[arg-type]
        tuning=_tuning(0),
        concentrators=draw.choice([0, 1, 2, 2]),
    )


def _rated(seed: int, setup: Setup) -> Setup:
    """Most agents' largest bids sit on their ratings. None, some or all get hosts of their own."""
    draw, fleet = random.Random(f"ratings {seed}"), setup.fleet
    markets = map(setup.bids_of, range(_MARKETS))
    sound = (bids.select(~np.isin(bids.agent, bids.unsound_agents())) for bids in markets)
    largest_kw = largest_bids_kw(sound, fleet.agents)
    is_loose = _some(draw, fleet, 0.2)
    rating_kw = np.where(is_loose, ratings_for(largest_kw), np.maximum(largest_kw, _LEAST_RATING_KW))
    share = 0.0 if fleet.links is not None else draw.choice([0.0, 0.1, 0.5, 1.0, 1.0, 1.0])
    fleet = _with_hosts_of_their_own(fleet, _some(draw, fleet, share))
    return dataclasses.replace(setup, fleet=dataclasses.replace(fleet, rating_kw=rating_kw))


def _with_hosts_of_their_own(fleet: Fleet, moved: Flags) -> Fleet:
    wanted = np.where(moved, fleet.hosts + np.arange(fleet.agents), fleet.host)
    _, first, host = np.unique(wanted, return_index=True, return_inverse=True)
    host_cell = None if fleet.host_cell is None else fleet.host_cell[fleet.host[first]]
    return dataclasses.replace(fleet, hosts=len(first), host=host.astype(np.int32), host_cell=host_cell)


def _draw_misdeeds(seed: int, fleet: Fleet) -> dict[int, Misdeed]:
    """Three times in five, a host misbehaves. One with a generator is drawn more rarely."""
    draw = random.Random(f"misdeed {seed}")
    misdeed = draw.choice(MISDEEDS)
    has_a_generator = misdeed == "false_generator_row" or draw.random() < 0.1
    hosts = np.flatnonzero((fleet.host_sizes > fleet.host_homes) == has_a_generator).tolist()
    if fleet.hosts < _HOSTS_TO_OUTVOTE_ONE or fleet.links is not None or not hosts or draw.random() > 0.6:
        return {}
    return {draw.choice(hosts): misdeed}


def _draw_liars(seed: int, fleet: Fleet) -> tuple[tuple[int, ...], float]:
    """Half of the time up to three homes lie, by more than all the homes of their hosts are rated."""
    draw = random.Random(f"liars {seed}")
    few: Index = fleet.agent_numbers[fleet.homes & (fleet.host_sizes[fleet.host] <= _MOST_AGENTS_WITH_A_LIAR)]
    if fleet.home_count < _FEWEST_HOMES_TO_SPARE_SOME or not len(few) or draw.random() < 0.5:
        return (), 0.0
    liars = sorted(draw.sample(few.tolist(), min(len(few), draw.choice([1, 1, 3]))))
    by_host_kw = np.bincount(fleet.host, fleet.rating_of(fleet.agent_numbers) * fleet.homes)
    rating_kw = by_host_kw[fleet.host[liars]].max() + _LEAST_RATING_KW
    return tuple(liars), float(draw.choice([-1, 1]) * (1 + draw.choice([LEAST_LIE, 100, 1e4])) * rating_kw)


def _draw_newcomers(seed: int, fleet: Fleet) -> tuple[int, ...]:
    """Half of the time, the last few homes join later. Imposed links would not reach them."""
    draw = random.Random(f"newcomers {seed}")
    if fleet.home_count < _FEWEST_HOMES_TO_SPARE_SOME or fleet.links is not None or draw.random() < 0.5:
        return ()
    return tuple(range(fleet.agents - draw.randint(1, 2), fleet.agents))


def _some(draw: random.Random, fleet: Fleet, share: float) -> Flags:
    return np.array([draw.random() < share for _ in range(fleet.agents)])


def _tuning(fanout: int) -> Tuning:
    return Tuning("gossip" if fanout else "tree", fanout or None)
