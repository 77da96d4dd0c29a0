# FD4. Each pass had the whole allowance

Status: fixed

**Found by** an independent test of the faster waits, on real processes, at dd145c51. By reading, 34d21b08 has it too.

**How it showed.** 24 of 5,000 homes were held up in the first pass, and 24 others in the second. Each group was under 0.5%. The price was fresh, and 3.4% low.

**Cause.** Homes that an opened set lacks can't take part again, so the cell no longer counted them as missing.

**Fix.** They weigh on the allowance of later passes until they have had the long wait. That holds for a cell that has moved between two passes, too.

**Test.** `test_a_second_pass_has_only_what_the_first_has_left_of_the_allowance`.

On real processes the second group now takes part. The first is still left out, as the rule allows, and moves that price by 0.8%. That is among [the known issues](../../README.md#known-issues).
