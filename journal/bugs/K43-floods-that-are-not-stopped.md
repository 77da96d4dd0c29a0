# K43: a host that floods only hosts was not named

Status: partly fixed

**How it showed.** A reading of the manual, and then on real processes: its victims cut it off, and `status` did not name that. Floods of handshakes, and those within the budget, are not stopped either.

**Cause.** A host tells no server whom it has cut off.

**Fix.** A host reports each cut-off to its servers, and a concentrator passes it on. `status` names the accused, and says how many accuse it. At first it needed two, lest any home get a neighbour named. But then a home that floods one neighbour was never named, so a lone accuser is now named beside it. Nobody is cut off on that word. Servers of 0.3.0 skip the new message.

**Open.** A flood within the budget looks like honest traffic. Handshakes have no limit by address. That was not built: many homes may share one address, so a limit low enough to matter would refuse them when all dial at once.

**Test.** `test_one_that_floods_only_hosts_is_named_too`.
