# H3: revocations that reported success, and did nothing

Status: fixed

**How it showed.**

1. `enroll DIR request` signed its request with the key that was there. So `renew --csr` and `revoke --superseded
   --compromised-since` both exited 0, and the stolen key stayed in force.
2. A `revoke` that failed after the register was written showed in `list`, but not in `directory.signed` or `nats.conf`.
3. Of two `token` commands at once, the later write undid the earlier. Given a link to a config, `token` replaced the link.

**Cause.** Each command reported what it had meant to do, and not what was now so.

**Fix.**

1. `renew --csr` refuses a key that the node has had, and `request --new-key` makes another. `--compromised-since` is refused
   if it would spare the same key. Without that option, `revoke --superseded` says that the key stays in force.
2. The file `authority/unfinished` exists while a change is written out. Any later command, `list` too, finishes the change first.
   It left out the keys until [N191](N191-finished-without-its-keys.md).
3. `token` locks the config from reading it to writing it, and follows links.

**Test.** `tests/findings/test_h3_revocations_take_effect.py`. All its cases failed before, but for the one that guards a
restored authority's `list`.

**Cost.** To certify the same key again, leave out `--csr`.

An independent attack tried to have a revoked key certified again: for its own node, for another, and for a new one. Each was refused.
