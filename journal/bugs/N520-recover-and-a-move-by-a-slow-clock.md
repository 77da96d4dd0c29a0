# N520: by a slow clock, `recover` ended keys too soon, and a move the ledger's old place

Status: fixed by [the auditor's commit](../design/commit.md). The rest is what came before.

**How it showed.** The developer suspected it while fixing [N392](N392-a-slow-clock-ends-a-key-too-soon.md), and tests confirmed it. The market was in interval 3, and the authority's clock in interval 1.
`recover` moved the end of a revoked key back from 3 to 1. With `--drop-unknown` it ended an unknown key at 1. A move of the ledger let the old place sign only up to 1. None of these can be undone.
An independent tester found the first on real processes, at the same time. A plain `recover` by a clock that was an hour slow moved an old key's end from 5 to before 0, and named no key. After a restore, 2 of 10 confirmed records came back.

**Cause.** Each took the last interval whose gate has closed from the authority's clock, unchecked. `recover` also applied it to keys that had already ended.

**Fix, in part.** `recover` now leaves such keys alone, whatever the clock says. If it ends another key it makes N392's check, and so does a move.

**Test.** `n520` in `tests/cli/test_authoritys_clock.py`. All failed before. They run the commands, and no market. In the tester's case all 10 records now come back.

**Cost.** If the auditor's clock is wrong, these commands need `--trust-clock`.

**What is left.** As for N392: with no auditor in reach they only warn. `too_soon_while_no_auditor_answers` is expected to fail. To refuse then was tried, and undone ([N570](N570-a-silent-auditor-stopped-a-revocation.md)).

An independent attack reran the tester's case. The first fix only refused it, and only because of the check, so the cause was mended too. A move by a slow clock was not run on real processes.
