"""How much one etcd member's database holds, and what stays of a year's records."""

from contextlib import closing

from hushgrid.ledger.etcd_store import connect
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.ledger.location import LedgerConfig, open_reader
from hushgrid.market.outlook import DAY

_HEADERS_WRITTEN = 500


def bytes_in_use(ledger: LedgerConfig) -> int:
    """Old revisions are dropped first, as the members do by themselves in time."""
    with closing(connect(ledger)) as client:

        def call(method: str, **request) -> dict:
            return client.post(f"{ledger.endpoints[0]}/v3/{method}", json=request, timeout=60).json()

        call("kv/compaction", revision=call("maintenance/status")["header"]["revision"], physical=True)
        call("maintenance/defragment")
        return int(call("maintenance/status")["dbSizeInUse"])


def gb_a_year(ledger: LedgerConfig) -> float:
    """Lists leave etcd only after two days. So it writes copies of the newest header, and weighs those."""
    before = bytes_in_use(ledger)
    with closing(open_reader(ledger)) as reader, closing(connect(ledger)) as client:
        header, gateway = encoded(reader.head().header), Gateway(client, ledger.endpoints)
        for interval in range(_HEADERS_WRITTEN):
            gateway.call("kv/put", {"key": encoded(f"/weighed/headers/{interval:012d}"), "value": header})
    return round(365 * DAY * (bytes_in_use(ledger) - before) / _HEADERS_WRITTEN / 1e9, 2)
