# S25: a mistyped etcd address ended in a traceback

Status: fixed

**How it showed.** `http://127.0.0.1:2379x` in `endpoints` gave `httpx.InvalidURL`. Other typos, such as port 99999, read as
a ledger that did not answer.

**Cause.** Only the scheme of an endpoint was checked.

**Fix.** Its host and port are checked too, wherever a `[ledger]` or `[log]` table or an `--etcd` option is read. The command
exits 2, and names the address.

**Test.** `tests/transport/test_config.py`. All eight addresses failed before.

**Cost.** An endpoint can't have a user's name and password in it.

An independent attack found that `10.0.0.256`, `10.0.0.05` and `[::1::2]` still ended in a traceback. They are refused now, and are in the test.
