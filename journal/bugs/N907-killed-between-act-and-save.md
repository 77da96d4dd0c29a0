# N907: a host that is killed just after its act never claims it

Status: open

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** It followed 10 intervals, and was paid for 9. A pause at that moment can do the same.

**Cause.** The act is saved only once the equipment's call has returned in time.

**Fix.** None was built. Saving it first would pay for acts that never happened. For a file gateway, the host could read its own `setpoints.csv` back.

**Test.** `test_a_host_that_dies_between_its_act_and_its_save_is_paid` is expected to fail.
