# N571: by a wrong clock, a new fee took the homes' envelopes away

Status: fixed by [counters and stated dates](../design/counters-and-dates.md). The rest is what came before.

**How it showed.** N392's developer suspected it, and an independent tester showed it on real processes. Envelopes of 2 kW had applied since midnight, and the board ran `terms --fee 10`.
With the authority's clock an hour slow, homes were then told 7 kW. So they were with it a day fast, if another change was waiting for midnight. With the clock right they stayed at 2 kW.

**Cause.** The directory holds two sets of terms, and the command chose both by its clock. A slow one built the new terms on those from before the envelopes.
A fast one dropped the terms in force, and kept two that had yet to start.

**Fix, in part.** New terms are built on the newest, and the other set applies until they start. So a wrong clock can only shift the date. The command also makes [N392](N392-a-slow-clock-ends-a-key-too-soon.md)'s check of the clock.

**Test.** `n571` in `tests/cli/test_authoritys_clock.py`, which failed before for each wrong clock. In the tester's cases homes now stay at 2 kW, also with the auditor down.

**Cost.** One more call to the auditor. If its clock is wrong, the command needs `--trust-clock`.

**What is left.** As for N392: if no auditor answers, the command only warns, and the terms start on the wrong date. It prints that interval. `before_midnight_while_no_auditor_answers` is expected to fail.

Another independent tester read the change, and saw its tests fail without it. Nothing was found. It was not attacked on real processes.
