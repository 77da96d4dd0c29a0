# N107: an inspection can show operator and auditor the total of a few more homes

Status: open

**How it showed.** The developer of [the inspection](L1-one-member-sets-the-price.md) looked for it, by reading and with the attacks of `hushgrid attack`, in the simulator.
Operator and auditor together, by listening alone, could already get the total of a few neighbours that crash together. That now happens in two more cases:

- A home crashes after it has left its copy, and the holder's report comes late. Both are evicted, and the report then brings the key to the home's masked input.
- A crashed home is evicted only because it is beside an evicted one. Its masked input is known, where nobody used to ask for it.

In 60 intervals of 800 homes, with crashes in every round, the attacks counted 32 such exposures. It was 24 without the evicted homes' decrypted inputs, and 22 without ratings. The 8 more were of one group of five.
No home was read alone. It would be, if the others in its group collude. With an honest auditor it shows only seals.

**Cause.** The total must be checked against every masked input, so each has to reach the operator unasked. Its sender can't know that the home will be evicted.

**Failed attempt.** Asking for the masked inputs in the recovery was worse. Of 150 homes that crashed after their reports, it gave 32 exposures. Now, as without ratings, there are none.

**Why the inspection is kept.** It takes two faults side by side, and both parties' keys. They can [read any home](../docs/threat-model.md#other-ways-in) anyway, by delaying its messages. L1 took one member, and gave a wrong price.

**Test.** `test_no_report_brings_the_key_of_a_home_that_is_evicted`, in `tests/findings/test_l1_false_power.py`, is expected to fail.
