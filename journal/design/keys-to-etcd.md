# Keys to etcd that can always be ended

## The problem

etcd refuses a certificate only by its serial number. That followed from the coordinator's own key, so a restored authority could not
name a key that it had forgotten ([K40](../bugs/K40-a-revoked-coordinator-gets-into-etcd.md)). Replicas had no keys of their own, and the
charter does not list theirs ([N871](../bugs/N871-a-revoked-replica-writes-to-the-log.md)).

## Options

Only the last was built.

| option | |
|---|---|
| Members admit only listed keys | A lone coordinator with a new key could not get in to show the list |
| A TLS proxy in the supervisor, which goes by dates | Every write would cross a Python process that also verifies the ledger |
| The node certificate's own serial number | A forgotten one is still unknown, and each renewal would restart etcd |
| A serial number for each day | A key that is replaced on the day of its issue shares it with its successor |
| **The key's place among its node's keys** | Chosen |

The index's notes list each coordinator's and replica's keys in order. `recover` leaves 16 places empty after them. An empty place ends once no
key before it stands, since until then the honest node may be using it. The charter lists the ended places.

## Cost

Members of 0.3.0 don't read that list, so they must be upgraded before a key of this release is revoked. Keys of 0.3.0 end as before.
Each recovery adds 16 entries for each server to the charter, once that server's key ends. A key that 0.3.0 issued and forgot is not covered.
