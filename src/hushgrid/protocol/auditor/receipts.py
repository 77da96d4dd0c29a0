"""The auditor's check of a cell's receipts: see `protocol.receipts`."""

from collections.abc import Iterable

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.proofs import Secrets
from hushgrid.protocol.receipts import codes_of, unpack


def check_receipts(
    request: m.CheckReceipts, versions: Iterable[tuple[Fleet, Secrets] | None]
) -> m.ReceiptsChecked:
    """Takes the cell under the last few directories, newest first, since a key may have changed."""
    (agents, codes), tried = unpack(request.receipts), set()
    for cell, secrets in filter(None, versions):
        if len(agents) and cell.digest not in tried:
            tried.add(cell.digest)
            is_true = np.isin(agents, cell.agent_numbers)
            hosts = cell.host[cell.agent_numbers.searchsorted(agents[is_true])].tolist()
            keys = {host: secrets.seal_key(cell.host_numbers[host]) for host in set(hosts)}
            true = codes_of(map(keys.__getitem__, hosts), request.record_hash, agents[is_true])
            is_true[is_true] = np.frombuffer(true, np.int64) == codes[is_true]
            agents, codes = agents[~is_true], codes[~is_true]
    return m.ReceiptsChecked(request.nonce, request.cell, agents.tobytes())
