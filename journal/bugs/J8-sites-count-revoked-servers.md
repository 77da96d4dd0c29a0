# J8: the check on sites counted revoked servers

Status: fixed

**Found by** an independent test of keys and the board's changes, on real processes.

**How it showed.** With one of three concentrators revoked, a second could be retired, which left one site with the only usable
one.

**Cause.** Every server with an address counted.

**Fix.** Revoked ones don't count. A change is refused if it adds to the sites that the market can't do without. Refusing every
such layout would have blocked the revocation itself, and each join after it.

**Test.** `test_a_revoked_server_stands_in_for_nobody_and_holds_up_no_other_change` in `tests/authority/test_sites.py`.
