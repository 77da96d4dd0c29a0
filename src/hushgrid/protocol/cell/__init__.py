"""All that concerns hosts, for one cell: who is there, its pass, and getting them their records."""
