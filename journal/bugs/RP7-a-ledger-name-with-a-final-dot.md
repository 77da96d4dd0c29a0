# RP7: ledger members whose names end in a dot never started

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** The founder started over again and again, and blamed its disk.

**Cause.** The dot was in the members' certificates, and was sent as TLS's server name. It had been dropped only for brokers.

**Fix.** It is dropped where any service's certificate is made, and where the ledger's client begins TLS.

**Test.** `tests/etcd/test_names.py`.

**Cost.** None.
