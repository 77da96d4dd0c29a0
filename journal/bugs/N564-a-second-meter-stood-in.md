# N564: a home took part with a dead meter, if it had a second one

Status: fixed

**How it showed.** An independent tester found it on real processes. The house's meter had never reported, and panels that were listed as `base` said zero. The home bid a figure that anyone could guess, and its battery was scheduled as if the house drew nothing.

**Cause.** [N13](N13-silent-hour-counts-as-cover.md)'s rule was met by any meter.

**Fix.** The meter that is named `base` must be heard. With none of that name, every meter must. The tester's homes then sat out.

**Test.** `test_n564_*` in `tests/devices/test_measured_bids.py`, which failed before.

**Cost.** A home whose meters all have other names sits out while any of them sleeps. Name the house's `base`.

**Attacked** by an independent tester, who saw its test fail without the fix. Reading found no way past it.
