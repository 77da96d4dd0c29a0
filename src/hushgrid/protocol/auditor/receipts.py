"""The auditor's check of a cell's receipts: see `protocol.receipts`."""

from collections.abc import Iterable

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.agent_lists import numbers_in
from hushgrid.protocol.agent_runs import without
from hushgrid.protocol.auditor.proofs import Secrets
from hushgrid.protocol.receipts import bundled_in, codes_of, unpack


def check_receipts(
    request: m.CheckReceipts, versions: Iterable[tuple[Fleet, Secrets] | None]
) -> m.ReceiptsChecked:
    """Takes the cell under the last few directories, newest first, since a key may have changed."""
    (agents, codes), tried = unpack(request.receipts), set()
    bundled = bundled_in(request.receipts)
    holds = not len(bundled) and not request.receipts.xor
    for cell, secrets in filter(None, versions):
        if (holds and not len(agents)) or cell.digest in tried:
            continue
        tried.add(cell.digest)
        is_true = np.isin(agents, cell.agent_numbers)
        is_true[is_true] = _true_codes(request, cell, secrets, agents[is_true]) == codes[is_true]
        agents, codes = agents[~is_true], codes[~is_true]
        if not holds and not len(without(bundled, cell.runs)):
            true = _true_codes(request, cell, secrets, numbers_in(bundled))
            holds = int(np.bitwise_xor.reduce(true)) == request.receipts.xor
    return m.ReceiptsChecked(request.nonce, request.cell, agents.tobytes(), holds)


def _true_codes(request: m.CheckReceipts, cell: Fleet, secrets: Secrets, agents: Index) -> Ints:
    hosts = cell.host[cell.agent_numbers.searchsorted(agents)].tolist()
    keys = {host: secrets.seal_key(cell.host_numbers[host]) for host in set(hosts)}
    return np.frombuffer(codes_of(map(keys.__getitem__, hosts), request.record_hash, agents), np.int64)
