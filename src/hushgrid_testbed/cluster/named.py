"""Whom a run's servers named for a lie, as its operator would read it in their logs."""

import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol.record import Record
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines

_NAMING = re.compile(r"host (\d+) (could not prove that it bid within its rating|gave a false row)")
_ROUNDING_S = 0.001


def named_host(event: str) -> int | None:
    """The host that this line of a log names for a lie, if it names one."""
    found = _NAMING.match(event)
    return int(found[1]) if found else None


def named_lines(run: RunFolder, records: Sequence[Record], fleet: Fleet) -> Iterator[dict[str, object]]:
    """The lines of `named.jsonl`. A host is named as the interval's record is delivered."""
    commits_at = [record.committed_at - _ROUNDING_S for record in records]
    logs = chain(run.logs.glob("coordinator-*.log"), run.logs.glob("concentrator-*.log"))
    named: defaultdict[int, set[int]] = defaultdict(set)
    for line in chain.from_iterable(map(read_lines, logs)):
        if isinstance(line, dict) and (host := named_host(line.get("event", ""))) is not None:
            interval = max(0, bisect_right(commits_at, line["at"]) - 1)
            named[interval].update(fleet.agents_of(host).tolist())
    for interval, agents in sorted(named.items()):
        yield {"interval": interval, "agents": sorted(agents)}
