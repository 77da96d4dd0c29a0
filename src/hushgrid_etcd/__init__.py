"""One member of a ledger's own etcd cluster, run so that an empty or old disk can't lose a record.

Raft trusts a member to remember what it acknowledged, and an old disk looks like any other. So a member
never comes back as its former self. `rules` says what it does instead, and `supervisor` does it.
"""
