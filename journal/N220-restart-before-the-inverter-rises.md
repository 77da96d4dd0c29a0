# N220: a restart just before a gate freed a curtailed inverter

Status: partly fixed

**How it showed.** An independent tester found it on real processes. At a price of -200, an inverter with 5 kW of sun was held at 0 kW, and took 3 s to rise.
Its agent was killed and started 2 s before a gate. It bid 0 kW, was told 0 kW, marked fresh, and gave 5 kW for the whole interval. A restart 3.5 s before the gate did no harm.

**Cause.** The new connection handed the inverter back and read it at once. That 0 kW was bid as all that it could give, and an inverter that is to give all it can has no limit. It is what [N130](N130-curtailment-ends.md) left.

**Fix.** For 10 s after the agent starts, the panels are taken to have at least what the journal says they were bid at, in this interval or the last. The tester's case then stayed at 0 kW.

**Test.** `tests/findings/test_n220_n221_restart_across_a_gate.py`, which failed before.

**Failed attempt.** Keeping that figure where each new bid is noted. A bid that came before the inverter's first reading wiped it.

**Cost.** A bid in those 10 s may offer sun that has gone since the last gate.

**What is left.** An inverter that has not been read at all when the bid is made still counts as silent, and runs on its own for that interval.
So does one that stays at exactly 0 kW for over 10 s after its limit ends, if it is read for a bid then. That one is bid at 0 kW, and is not reported. A test that is expected to fail shows it.

An independent review read it for repeated restarts and a paused home, and found nothing new. Its tests fail without the fix.
