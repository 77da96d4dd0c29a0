# N423: an owner's own model that hangs stops every device of its home

Status: fixed by [limits and measured bids](../design/limits-and-measured-bids.md), but for a limit that the manual states. The rest is what came before.

**How it showed.** An independent tester found it on real processes. A model's `bid` blocked for seven intervals. Its home was left out of each, and its status stood still, marked fresh.
Its battery's command lapsed on time, and the home then showed `offline`. It took part again once the call had returned. A model that raised cost only its own device.

**Cause.** Models are called under the household's lock, with no limit on their time. The adapters' thread needs that lock several times a second.

**Fix.** Each call of a model that is not ours, for a bid or for a plan, has a thread and one second. A late bid makes it a device with a problem: bid as fixed load, left to its default, and reported.
It is not asked again until that call is over, so threads do not pile up, and the home waits only once. The late answer is dropped. The tester's home then took part in every interval.

**Test.** `test_n423_*` in `tests/devices/test_cars_that_leave.py`. All three failed before. One [replaces](../tests-replaced/tests-replaced.md#changes-for-n222-n422-and-n423) the test that was expected to fail.

**Cost.** A sound model that needs over a second is no longer steered. The home waits that second for each late call. A call that never returns leaves its device unsteered until a restart.
Models still run in the home's process, so one that crashes Python, or hangs in C code that keeps the interpreter's lock, stops the home. Nobody else has attacked this fix.

**What is left.** The home keeps its lock during that second, so its adapters wait as long. An independent review found that the new test allowed this, and the first one did not.
That is back, with its steps and limit unchanged, as `a_tick_that_begins_during_the_hang`, and is expected to fail. Left to try: call models outside the lock.

Since changed: see [limits and measured bids](../design/limits-and-measured-bids.md).
