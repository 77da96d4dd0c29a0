"""The runtime that a node's process runs on, and its TLS links."""
