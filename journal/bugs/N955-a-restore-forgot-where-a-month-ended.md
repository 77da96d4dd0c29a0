# N955: a restored authority paid an event twice

Status: fixed

**How it showed.** An independent test of the board's tools, on real processes: January was settled, the zone changed, and an older backup restored. An event between the two midnights was paid in February too.

**Cause.** The zone was in the directory, and the ends of settled months only in the register. So `recover` brought back one without the other.

**Fix.** A change of zone puts those ends in the same directory.

**Test.** `test_a_restore_from_before_the_change_of_zone_pays_no_event_twice`.
