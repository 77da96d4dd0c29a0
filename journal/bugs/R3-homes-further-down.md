# R3: `envelopes` gave a transformer's room away twice

Status: fixed

**How it showed.** An independent test of terms, envelopes and files found it. Ten homes behind a further transformer were not counted in the upper one, which ran at 133%.

**Cause.** Only a home's nearest transformer counted it.

**Fix.** Zones are filled from the bottom up, and each counts every home behind it, at the limit that it has so far. The power flow covers transformers with no homes of their own.

**Test.** As for R2: the cases `homes_further_down` and `two_lanes_and_no_home_between`.
