"""Says who acted last on each record of a finished run: `python -m benchmarks.field.last_acts RUN`.

It counts the homes that end an interval's clearing time, which are those that took part and stayed up.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.stage import read_lines
from hushgrid_testbed.field.faults import handicaps

_NAMED = 2


def last_acts(run: RunFolder) -> Iterator[str]:
    """Yields a line for each interval. Its times are seconds after the commit."""
    plan = run.read_plan()
    assert plan.field
    lasting = handicaps(plan.faults, plan.field.homes())._asdict()
    acted = ~pc.field("stale") & pc.field("acted_at").is_valid()
    rows = pq.read_table(run.root / "setpoints", columns=["interval", "agent", "acted_at"], filters=acted)
    intervals, agents, acted_at = (column.to_numpy() for column in rows.columns)
    crashes = [fault for fault in read_lines(run.root / "faults.jsonl") if fault["kind"] != "slow_host"]
    for record in read_lines(run.root / "ledger.jsonl"):
        interval = record["interval"]
        down = [
            agent
            for fault in crashes
            if fault["interval"] <= interval <= fault.get("until", fault["interval"])
            for agent in fault["agents"]
        ]
        counts = (intervals == interval) & ~np.isin(agents, down)
        homes, firsts = np.unique(agents[counts], return_index=True)
        if not len(homes):
            continue
        after_s = acted_at[counts][firsts] - record["committed_at"]
        last = []
        for at in after_s.argsort()[: -_NAMED - 1 : -1]:
            process = plan.field.emulator[home := int(homes[at])]
            kinds = [kind for kind, hit in lasting.items() if home in hit]
            player = "swarm" if process in plan.field.swarm else "emulator"
            last.append(f"{after_s[at]:.2f} ({', '.join([f'{home} in {player} {process}', *kinds])})")
        first, median, most = np.quantile(after_s, [0, 0.5, 0.95])
        yield f"{interval}: first {first:.2f}, median {median:.2f}, 95% {most:.2f}, last {'; '.join(last)}"


if __name__ == "__main__":
    print(*last_acts(RunFolder(Path(sys.argv[1]))), sep="\n")
