"""From a host's frozen bids to its members' proofs. It is a job, so the host goes on answering meanwhile."""

from collections.abc import Callable

import numpy as np

from hushgrid.market.units import Floats, among
from hushgrid.proof import Context, Member, Proved
from hushgrid.protocol.device.jobs import ProveBids

Prover = Callable[[Context, Member, bytes, Floats, bytes], Proved]
"""It takes what `proof.prove` takes."""


def prove_bids(job: ProveBids, prove: Prover) -> list[Proved]:
    """Each curve is worked out twice, since a proof would vouch for one that faulty memory had changed."""
    bids, probes, proved = job.frozen.sound, np.array(job.context.prices), []
    for member in job.members:
        agents = np.array(member.agents, np.int32)
        first, second = (bids.select(among(bids.agent, agents)).net_kw(probes, job.limits) for _ in range(2))
        proved.append(prove(job.context, member, job.secret, first, job.fresh))
        if not np.array_equal(first, second):
            raise OSError("two workings of the same bid differ; test this machine's memory")
    if job.frozen.is_damaged():
        raise OSError("the frozen bids have changed in memory; test this machine")
    return proved
