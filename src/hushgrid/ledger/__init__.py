"""Where records are kept: SQLite and etcd."""
