# Review of changed tests and arguments: homes, devices and the file gateway

These verdicts are a model's, from reading the changes since db8e1cb5.

| test or argument | verdict |
|---|---|
| `test_a_fuse_that_is_given_only_in_kilowatts_is_kept_on_each_phase` | **Weaker for the car,** and stricter for the fuse. On three phases the house fell from 3.45 to 0.69 kW. On real processes a house of 2.8 kW now leaves a car nothing under 11 kW (N1035) |
| `test_a_fuse_in_kilowatts_leaves_room_for_a_kettle_on_the_cars_phase` | As strict. Its case now passes, and an expected failure for three phases is added |
| `test_a_car_that_draws_less_than_its_file_says_is_ready_at_its_first_stay` | Stricter: the same body, no longer expected to fail |
| `test_a_lasting_gap_between_the_ledger_and_the_house_is_reported` | Stricter: every seed is kept, three now pass, and three are added, one of them expected to fail |
| `test_a_small_change_of_register_does_not_leave_the_car_short` | As strict. Only its reason changed |
| `test_a_home_whose_only_device_is_an_idle_charger_does_not_count_as_cover` | An expected failure that was deleted. Two tests in `test_kinds_of_home.py` name that rule at the auditor; their bodies were not reviewed. N12's file still says that it is open, and names the deleted test |
| K12: the first intervals of a device that does not follow | Holds |
| K15: "their messages are those of a true charge" | Holds for the charger's messages alone. A house meter that includes the car is other evidence, which the file does not weigh |
| K16: a gateway's envelope | Holds for the options listed |
| K23: what a second parse misses | Holds |
| K71: no profile suits both clocks | Holds |
| Q5: a power shows no voltage | Holds for those readings. It does not rule out reading the meter's voltage |
| N790: the heating waits for a car's reading | A measured trade-off, and not a proof. The choice follows the promise |
| N883: "fixed", and "never cuts the heating's duty" | **Does not hold:** N1035 for the car, and N1039 for the heating |
| N944 and N949: "fixed" | Partly: see N1037 and N1040, and N1036 |
