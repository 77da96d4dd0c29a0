"""What a home costs the servers in each phase of an interval, and how soon homes act on a record."""

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from hushgrid_testbed.cluster.launcher import Launcher

_ROLES = "broker", "concentrator", "coordinator", "host"
_RECORD_S = 4.0  # from a commit, until the answers and the ratio have been dealt with too


def cpu_ms_by_phase(launcher: Launcher, clearing_s: list[float], homes: int) -> dict[str, dict[str, float]]:
    """Returns the mean for a home, by role. It leaves out the first interval, which follows the start."""
    gates_at = np.array([record.gate_closed_at for record in launcher.records])
    commits_at = np.array([record.committed_at for record in launcher.records])
    ends_at = np.minimum(gates_at + clearing_s, [*gates_at[1:], np.inf])

    def between(starts_at: np.ndarray, ends_at: np.ndarray) -> dict[str, float]:
        spans = [*map(launcher.nodes.meter.cpu_s, starts_at, ends_at)]
        return {
            role: round(1000 * sum(span[role] for span in spans) / homes / max(1, len(spans)), 3)
            for role in _ROLES
        }

    return {
        "cpu_ms_before_the_gate": between(ends_at[:-1], gates_at[1:]),
        "cpu_ms_to_the_last_act": between(gates_at[1:], ends_at[1:]),
        "cpu_ms_to_deliver": between(commits_at[1:], ends_at[1:]),
        "cpu_ms_for_a_record": between(commits_at[1:-1], commits_at[1:-1] + _RECORD_S),
    }


def acted_after_s(launcher: Launcher, homes: set[int]) -> list[float]:
    """Returns the median and the 95th centile of the time from a commit to these homes' fresh setpoints."""
    acted = ~pc.field("stale") & pc.field("acted_at").is_valid() & pc.field("agent").isin([*homes])
    rows = pq.read_table(launcher.run.root / "setpoints", columns=["interval", "acted_at"], filters=acted)
    committed_at = np.array([record.committed_at for record in launcher.records])
    after_s = rows["acted_at"].to_numpy() - committed_at[rows["interval"].to_numpy()]
    return np.quantile(after_s, [0.5, 0.95]).round(3).tolist() if len(after_s) else []
