"""From a host's frozen bids to its members' proofs. It is a job, so the host goes on answering meanwhile."""

from collections.abc import Callable, Iterable

import numpy as np

from hushgrid.market.units import Floats
from hushgrid.proof import Context, Member, Proved
from hushgrid.protocol.device.jobs import ProveBids

Prover = Callable[[Context, Member, bytes, Floats, bytes], Proved]
"""It takes what `proof.prove` takes."""
ForEach = Callable[[Callable[[Member], Proved], Iterable[Member]], Iterable[Proved]]
"""It works as `map` does, perhaps on several cores."""


def prove_bids(job: ProveBids, prove: Prover, for_each: ForEach = map) -> list[Proved]:
    """Each curve is worked out twice, since a proof would vouch for one that faulty memory had changed."""
    bids, probes = job.frozen.sound, np.array(job.context.prices)

    def prove_one(member: Member) -> Proved:
        agents = np.array(member.agents, np.int32)
        first, second = (bids.of(agents).net_kw(probes, job.limits) for _ in range(2))
        proved = prove(job.context, member, job.secret, first, job.fresh)
        if not np.array_equal(first, second):
            raise OSError("two workings of the same bid differ; test this machine's memory")
        return proved

    proved = [*for_each(prove_one, job.members)]
    if job.frozen.is_damaged():
        raise OSError("the frozen bids have changed in memory; test this machine")
    return proved
