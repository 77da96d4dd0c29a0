# P9: an altered operator reads a home by choosing the crowd

Status: partly fixed

**How it showed.** It opened a legal half of the fleet, made of its own homes, homes with nothing to steer, and the victim. That gave the victim's whole response, with no warning.

**Cause.** The auditor counts homes, but between two prices only a home that responds there is any cover, and the auditor can't see who does.

**Fix.** A set must hold three quarters of the homes, and one under nine tenths draws `small_set`. That narrows the attack. It still works where under a quarter of the homes own the victim's kind of device.

**Tried.** Requiring nine tenths would make every larger outage stale, and still not cover a rare device. It was not built.

A set could have to hold three quarters of each device's owners too. `benchmarks.chosen_home.cures` models that at 5,000 homes. The battery owners who respond alone fell from 23% (96% at the worst time of day) to none, even if all the operator's own homes claim a battery.

**Second fix.** That is now built, as [the census](../design/kinds-of-home.md). A set without the other owners of a common device is refused, even if the operator's own homes claim one.

**What is left.** A device that under a tenth of the homes own, a rare model or setting, and homes on shared hosts. For those, a rule would let one small fault stop the market.

**Test.** `tests/privacy/test_kinds_of_home.py`, whose `owners_of_a_rare_device` is expected to fail.

**Cost.** An interval with between a half and three quarters of the homes is now stale by default.
