# N700: servers and hosts of two releases refused each other's hellos

Status: fixed

**How it showed.** Independent tests of the core and of upgrades both found it, the second as N740. A rolling upgrade from ead538d1 stopped the market. No release had the bug.

**Cause.** The fix of a forged head dropped a field from the statement that a host signs, and the pinned bytes were rewritten to match.

**Fix.** The field and the pinned bytes are back.

**Test.** `tests/protocol/outer/golden.json` is as it was at ead538d1 for that statement.
