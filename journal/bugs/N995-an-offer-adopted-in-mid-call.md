# N995: the authority missed a directory that the auditor adopted during its call

Status: fixed

**How it showed.** `test_a_restored_service_signs_nothing_until_it_has_relearnt_what_is_used` failed once under load, and its output was lost. It then passed 105 times. This race was found by reading, and would fail it. That it did is inferred.

**Cause.** A server announces its directory as a call begins, and its waiting offer when it is asked. One that it adopted in between was in neither answer, so a restored authority could take itself for current.

**Fix.** With no offer waiting, the second answer is the directory in use.

**Test.** `test_an_offer_that_is_adopted_in_mid_call_is_not_missed`.
