"""Where records and the auditor's log are kept: SQLite and etcd."""
