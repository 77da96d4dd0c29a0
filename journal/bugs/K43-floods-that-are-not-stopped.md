# K43: a host that floods only hosts is not named

Status: open

**How it showed.** A reading of the manual, and then on real processes: its victims cut it off, and `status` did not name that. Floods of handshakes, and those within the budget, are not stopped either.

**Cause.** A host tells no server whom it has cut off.

**No fix yet.** Not tried. Hosts could report their cut-offs to their cell, which would name a host that several report. One report can't be enough, or any home could get a neighbour named.

**Test.** `test_one_that_floods_only_hosts_is_named_too` is expected to fail.
