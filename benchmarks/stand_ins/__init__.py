"""The real leader, auditor, etcd and console, with millions of homes whose cells are stood in for."""
