# N520: by a slow clock, `recover` ended keys too soon, and a move the ledger's old place

Status: fixed

**How it showed.** The developer suspected it while fixing [N392](N392-a-slow-clock-ends-a-key-too-soon.md), and tests confirmed it. The market was in interval 3, and the authority's clock in interval 1.
`recover` moved the end of a revoked key back from 3 to 1. With `--drop-unknown` it ended an unknown key at 1. A move of the ledger let the old place sign only up to 1. None of these can be undone.

**Cause.** Each took the last interval whose gate has closed from the authority's clock, unchecked.

**Fix.** They make N392's check: an auditor must confirm the clock, or the operator gives `--trust-clock`. `recover` asks only if it would end a key, or move an end.

**Test.** `n520` in `tests/findings/test_n392_a_slow_clock_ends_a_key_too_soon.py`. All three failed before. They run the commands, and no market.

**Cost.** With no auditor in reach, these commands need that option.
