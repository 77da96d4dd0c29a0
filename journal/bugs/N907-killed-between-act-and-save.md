# N907: a host that is killed just after its act never claims it

Status: partly fixed

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** It followed 10 intervals, and was paid for 9. A pause at that moment can do the same.

**Cause.** The act is saved only once the equipment's call has returned in time.

**Fix.** A host that starts already asks its note and its equipment what the devices have. Setpoints that the note calls taken, or that the
equipment or `setpoints.csv` shows, now keep their time of acting. When the record comes again, they count as followed and are saved so.
Saving the act first would have paid for acts that never happened. The wait for `act` has four parts, so a pause uses up only one.
The home is now paid for 10 of 10 intervals, after the kill and after the pause.

**Left.** Equipment that can't say what it has, if the host is killed within the call or loses power before the sync. A death just before
the act leaves the same bytes. A second death loses the claim too, if a hold has replaced the note and the file, and the record has yet to come.

**Test.** `test_a_host_that_dies_before_its_save_is_paid_if_it_acted`, whose case with only a note is expected to fail, and
`test_a_pause_of_the_whole_process_does_not_make_an_act_seem_hung`.

**Since then** [KN26](KN26-a-second-death-loses-a-credit.md)'s fix has mended the second death.
