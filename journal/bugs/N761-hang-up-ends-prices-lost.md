# N761: a closed connection to the auditor ends `prices_lost`

Status: fixed

**How it showed.** An independent test of the fixes to posts found it. After both disks were lost, a restart of the auditor behind a TCP tunnel let the market clear at the config's price.

**Cause.** A hang-up was taken for an auditor of 0.3.0, which refuses a mark, so that record dropped the mark for good.

**Fix.** A hang-up counts as an older release's only if that address then completes a plain TLS handshake, and hangs up again. Otherwise the replica has not answered,
so a coordinator with an empty disk also goes on waiting for it. And a mark that shows a loss is never dropped. While a replica runs 0.3.0, each call to it takes three connections.

**Test.** `test_nor_does_an_auditor_that_hangs_up_once`, and `tests/transport/test_deposits.py`.
