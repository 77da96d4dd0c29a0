# N620: one host could silence its concentrator during a takeover

Status: fixed

**How it showed.** An independent tester found it on real processes, before [N510](N510-a-concentrator-vouches.md)'s fix was released. A host of 150 homes put 70 MB of rubbish in the claim of its hello.
Its concentrator could then send no report (`too_large_to_send`).
With the other hosts 8 s late, the concentrator lost its cells twice and the interval was stale. With no sample it had been fresh. If the others answered first, nothing was lost, and no lasting stop was seen.

**Cause.** A concentrator passed on each sampled host's claim unchecked. A host with many agents may send a larger frame than a concentrator may.

**Fix.** (`protocol/cell/lost_records.py`) A claim that is not genuine is passed on only up to 256 kB. Beyond that its host counts as silent.
Smaller ones must go on, since an honest host may hold a claim whose key has been revoked. A hello is now summed up once, and not for every report.

**Test.** `test_n620_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`, which failed before. On real processes that interval is fresh again.

**Cost.** None seen.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
