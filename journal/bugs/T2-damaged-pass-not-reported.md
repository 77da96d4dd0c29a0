# T2: "host-0 never reported that passes/4 was damaged"

Status: fixed. The product was at fault.

**How it showed.** `test_damage_a_misdeed_and_a_new_key_cost_no_interval` failed once in seven full runs. That run's disk was not kept.

**Cause.** A save fills a draft, syncs it, and only then gives it its name. A host that is killed in the sync of `passes/5` leaves `passes/4` as the newest name, which the test damages.
On restart the draft comes back as `passes/5`, and `Store.recover` read only the newest `passes` entry. So nobody heard that the disk was failing. The damaged entry was never believed.

**Failed attempt.** The first guess was a kill between two saves. Every such state was tried on a real host, and each was reported. The kill has to fall inside a save.

**Fix.** `recover` reads the recent `passes` entries, as it does the recent records and setpoints.

**Test.** `test_a_damaged_pass_is_reported_although_a_newer_one_comes_back_from_its_draft`, in `tests/services/host/test_damaged_journal.py`.

**Cost.** A host reads up to twelve more files when it starts.

**Afterwards.** An independent check saw the test fail without the fix.
