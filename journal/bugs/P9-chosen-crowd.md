# P9: an altered operator reads a home by choosing the crowd

Status: partly fixed

**How it showed.** It opened a legal half of the fleet, made of its own homes, homes with nothing to steer, and the victim. That gave the victim's whole response, with no warning.

**Cause.** The auditor counts homes, but between two prices only a home that responds there is any cover, and the auditor can't see who does.

**Fix.** A set must hold three quarters of the homes, and one under nine tenths draws `small_set`. That narrows the attack. It still works where under a quarter of the homes own the victim's kind of device.

**Tried.** Requiring nine tenths would make every larger outage stale, and still not cover a rare device. It was not built.

A set could have to hold three quarters of each device's owners too. `benchmarks.chosen_home.cures` models that at 5,000 homes. The battery owners who respond alone fell from 23% (96% at the worst time of day) to none, even if all the operator's own homes claim a battery.
It was not built, and is the most promising cure. The auditor would have to be told what each home owns, which the directory does not say and a file gateway can't prove. One host that carries most of a device's owners could then make an interval stale. Nor does it cover a rare model, or a rare setting.

**Why the auditor can't refuse it.** It sees only who is missing. The same set follows if those homes' carrier or installer fails, and `min_share` promises that interval.
A list of devices would not change that. Unlike [the budgets](../design/budgets.md), no slower way to clear hides the victim: the record's own two prices show it if it responds between them.

**Test.** In `tests/findings/test_p9_p11_p13_a_chosen_home.py`: `test_p9_half_of_the_fleet_is_refused_and_three_quarters_draw_a_warning`. `test_p9_a_home_is_not_read_in_a_set_without_the_other_owners_of_its_device` is expected to fail.

**Cost.** An interval with between a half and three quarters of the homes is now stale by default.
