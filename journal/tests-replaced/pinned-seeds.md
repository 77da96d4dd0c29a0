# Pinned seeds, and the scripts that replace them

The nemesis draws at every message, so a seed tells another story once any message changes. The 73 seeds above 75 that the tests pinned
had become random stories, and took 57% of the time of all 149. Seeds 0 to 75 stay as they were.

## As random stories

Each of the 149 was played at abaf7797 with coverage of `protocol/`, `consensus/` and `services/`. Seeds 0 to 75 reach 8,222 lines, and the 73 add 46.
Of those seeds, 47 add none, and 14 reach all 46. Those 14 stay in `test_earlier_seeds.py`, so the stories reach the same lines as before.
They are 59 fewer samples of timing, which a run of `hushgrid simulate` on new seeds gives better.

## As pins

Paths are under `tests/protocol/`. The tests of `timing/test_returning_hosts.py` are new.

| seeds | what they had shown | the script |
|---|---|---|
| 6792, 9112 | A leader's own pause counted against hosts that were restarting | `timing/test_returning_hosts.py`: `restart_while_the_leader_is_paused`. It fails if a cell does not note that it has woken |
| 11341 | With too few homes, a leader used up its passes | There: `waits_for_those_that_are_away`. It fails if the leader gives up at once |
| 2864, 3314, 40660, 43105, 43262, 44804 | A host was suspected for a restart, or for one silence | There: `silent_once_since_it_crashed`. Such suspicion has left the product, so no cure could be taken out to see it fail |
| 82220, 90699, 91680, 91799 | A deposed leader opened a total, and a host was blamed for the ledger's outage | `a_leader_that_wakes_up_deposed_has_nothing_signed`, and `the_ledgers_outage_keeps_behind`. The second passes without the old cure too |
| 1352, 30359, 31748 | Cunning liars, a slow clock, and homes that crashed beside a liar | `simulated/test_cunning_homes.py`, which came with those fixes |
| 503534 | A large liar's neighbours were left out with it | `a_large_host_that_cuts_itself_off` |
| 91017, 91548, 100197, 63000078 | The judge was wrong | Its controls, in `tests/testbed/simulator/test_secrecy.py` and `tests/testbed/check/test_memory.py` |
| 40314 | A host that withheld its evidence made its cell late | `a_crowd_that_has_died_wins_no_time_for_a_host_that_withholds_its_evidence` |
| 62000003, 62000219, 62000528 | The auditor's outage dropped a cell | `an_auditor_that_is_back_just_before_the_deadline_costs_no_cell` |
| 302404, 8500004, 62000163, 62000514, 93000092 | A tiny cell lacked cover | `timing/test_tiny_cells.py` |
| 301307 | Heavy faults under a deadline of 15 s | `tiny_cells_clear_under_heavy_faults` |
| 62000481 | A dead, far home held up a clearing | `a_large_home_two_seconds_away_on_a_thin_line` |
| 72000028, 94100187 | A lossy home's time ran out behind a crowd | `a_host_has_its_whole_patience_once_a_crowd_has_paid` |
| 300684 | A generator of 1.6 W lost its bid | `device/test_generator_lines.py` |
| 94000082, 94000249, 94200179 | A clock stepped before the first record | `clocks/test_before_the_first_record.py` |
| The other 35 | No record says which fault each had. Most were in passes that have since been replaced | None |

[A second reader](review-of-134c14e6-to-8b08a12e.md) has since put back the seeds that have no script.

## Seed 62000163

**It is now an expected failure, which is weaker.** At 9dda3a46 three homes of a cell of four crash in its interval 3, so the last has no cover, and the interval
is stale. That is the known issue that `test_one_home_that_nobody_can_cover_costs_the_others_no_interval` scripts. The judge excuses such an interval
if the last home is healthy. Here it is the story's misbehaving host, which ignores echoes but does all else.

Letting one uncovered home sit out would break promise 5 in every fleet of under 200 homes. Counting a misbehaving host as up would ease the judge.
Neither was done. The seed passed at 110b4a36 by chance: that host was called silent first, so nobody waited for its cover.

A model that did not write the mark has read it. The stale interval is what [the limits](../../docs/limits.md) describe for a fleet of under 200 homes, and no answer is wrong.
The mark is still weaker than the test was, since this seed now guards nothing else.
