# N172: a home on a thin line was left out in the recovery

Status: fixed by [one timing rule](../design/timing-cases.md). The rest is what came before.

**How it showed.** An independent tester found it on real processes. A home with 0.5 Mbit/s was left out of 1 interval in 15, in the lanes `thin` and `thin_for_long`.

**Cause.** Under 1,000 homes, its two rows and their receipts are 46 kB, and take up to 1.3 s. It had 1.1 s. A single home had more time only for its first reply, until it had been left out once.

**Fix.** It has the time that its rows need at 0.3 Mbit/s, which is 1.24 s for two. And a home that has used any extra time is known to be slow from the next pass on. A thin one uses some for its first reply. All this comes out of the same 2 s a pass.

**Test.** `tests/findings/test_n172_thin_line_in_the_recovery.py`. `thin_for_long` kept its promises in one run, in which three replies took over 1.1 s.

**Failed attempt.** With 0.2 Mbit/s, a home that dawdles held the recovery for longer than [S16](S16-dawdling-home.md)'s test allows.

**Cost.** A dead or dawdling home holds a recovery up a little longer.

**What is left.** In a leader's first pass with it, a thin home has only those 1.24 s, and one reply in 15 took 1.27 s. To the leader it looks just like the dawdler, so more time means a longer limit in S16's test. A case of the test shows this, and is expected to fail.
The home also still sends that reply several times, and the copies would delay a second one.

**Afterwards.** An independent attack read the code for a way to hold a pass up for longer. Each home still has only its 2 s. It ran no thin line.
