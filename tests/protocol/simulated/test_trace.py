"""One whole interval, message by message. To accept a change, run this with `REWRITE=1` and read the diff."""

import itertools
import os
from collections import Counter
from pathlib import Path

import numpy as np
import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid_testbed.scenario.recipe import PRICE_CAP, PRICE_FLOOR, Recipe, sample_bids
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import Cluster, Setup, make_fleet
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.transcripts.recorder import Recorder

TRACE = Path(__file__).with_name("five_homes.txt")
HEADING = """\
# One interval of five homes and a generator, each on its own host, when nothing fails.
# Kinds of message are in the order in which each was first sent. Periodic ones are left out.
"""
PERIOD_S = 300.0


def second_interval(homes):
    """All that is sent from its preparation to the next. The first would also show the summonses."""
    agents, entries = np.arange(homes + 1), []
    fleet = make_fleet(agents == homes, agents, PRICE_FLOOR, PRICE_CAP)
    bids = list(sample_bids(Recipe(homes, 1, intervals=2)))

    def wrap(peer, world, build):
        return Recorder(peer, entries.append, world, build)

    cluster = Cluster(Setup(fleet, bids.__getitem__, Timetable(PERIOD_S, EPOCH + 20, 60.0, 2), wrap=wrap), 0)
    cluster.network.run_until(lambda: False, 4 + PERIOD_S)
    entries.clear()
    cluster.network.run_until(lambda: False, 4 + 2 * PERIOD_S)
    assert audit(cluster) == []
    record = cluster.ledger.records[1]
    assert (record.status, record.passes, record.homes) == ("fresh", 1, homes)
    return [
        entry
        for entry in entries
        if entry.sent and not isinstance(entry.message, m.AskTime | m.Time | m.AskTerm | m.Term)
    ]


def name_of(peer):
    if peer.role == "host":
        return "generator" if peer.number == 5 else f"home{peer.number}"
    return {"coordinator": "leader"}.get(peer.role, peer.role)


def title_of(message):
    if isinstance(message, m.HandIn):
        return "HandIn: " + ", ".join(part for part in ("bid", "row", "branches") if getattr(message, part))
    return type(message).__name__


def lines_of(entries):
    routes = {}
    for entry in entries:
        routes.setdefault(title_of(entry.message), Counter())[entry.node, entry.peer] += 1
    for title, counts in routes.items():
        yield f"\n{title}"
        receivers = {
            sender: " ".join(name_of(to) + f"(x{n})" * (n > 1) for (_, to), n in sent)
            for sender, sent in itertools.groupby(sorted(counts.items()), lambda item: item[0][0])
        }
        for names, senders in itertools.groupby(receivers, receivers.get):
            yield f"  {' '.join(map(name_of, senders))} -> {names}"


@pytest.mark.slow
def test_the_trace_of_five_homes():
    trace = HEADING + "\n".join(lines_of(second_interval(5))) + "\n"
    if os.environ.get("REWRITE"):
        TRACE.write_text(trace)
    assert trace == TRACE.read_text()


@pytest.mark.slow
def test_a_home_on_its_own_host_sends_at_most_15_messages_in_an_interval_of_one_pass():
    homes = 60
    sent = Counter(entry.node.number for entry in second_interval(homes) if entry.node.role == "host")
    assert all(0 < sent[home] <= 15 for home in range(homes)), sent
