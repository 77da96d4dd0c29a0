# N423: an owner's own model that hangs stops every device of its home

Status: open

**How it showed.** An independent tester found it on real processes. A model's `bid` blocked for seven intervals. Its home was left out of each, and its status stood still, marked fresh.
Its battery's command lapsed on time, and the home then showed `offline`. It took part again once the call had returned. A model that raised cost only its own device.

**Cause.** Models are called under the household's lock, with no limit on their time. The adapters' thread needs that lock several times a second.

**Test.** `test_n423_*` in `tests/findings/test_n420_to_n423_more_real_devices.py`, which is expected to fail.

**No fix has been tried.** Each call of a model that is not ours, for bids and for plans, could have a thread and a limit, as custom equipment has ([N121](N121-take-outlook-hangs.md)).
