# K45: a web server could hide a newer plan

Status: partly fixed

**Found by** a review of the project's own documents.

**How it showed.** A box that was served the old files followed the old plan, and said nothing, until that expired.

**Cause.** Only the web server told a box of a new plan.

**Fix.** `enroll updates` signs the plan's number into the charter, and `release plan` says to run it. A box refuses an older plan, and says why. The same command can name another web server.

**What is left.** A board that skips that step. `release` can't take it itself, since its keys are kept apart from the authority's.
The updater still never replaces itself, on purpose: it is what brings a box back from a bad release.

**Test.** `test_a_web_server_cannot_hide_a_newer_plan`. The test after it skips the step, and is expected to fail.
