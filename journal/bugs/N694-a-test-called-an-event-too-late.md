# N694: a browser test could call its event after the event's start

Status: fixed

**How it showed.** `test_a_home_that_opts_out_is_unpaid_...` waited in vain for the event, on a machine at five times its cores. The console had stored no post.

**Cause.** The test left as little as 10 s between choosing the hour and pressing the button, and did not read the console's answer. That answer was not kept, so this cause is inferred. A pause before the press gives such a refusal on purpose.

**Fix.** The test reads the answer. If the hour has begun it takes the next, and any other refusal fails it at once.

**Test.** The same test.
