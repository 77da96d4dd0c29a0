"""The ledger's size, and etcd under faults."""
