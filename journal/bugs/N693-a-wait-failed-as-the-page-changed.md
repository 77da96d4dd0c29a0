# N693: a browser test failed if the page was replaced just as it looked

Status: fixed

**How it showed.** A full run of the tests failed `test_choices_for_devices_stand_and_their_cards_are_true` with `aborted by navigation`.

**Cause.** After a restart the home's page goes to its sign-in form by itself. The wait for the form's field took four of the driver's errors for "not there yet", and this was a fifth.

**Fix.** Every wait on a page goes through `on_the_page`, which looks again after any error of the driver's, and shows the last one if the wait runs out.

**Test.** To make it fail on purpose, call `fill_in` on a page that replaces itself 300 times before it shows the field. On a busy machine that failed so 1 time of 3 before, and 0 of 3 after. It takes a minute, so it is not in the suite.
