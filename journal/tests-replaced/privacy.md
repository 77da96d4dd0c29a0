# Tests replaced with the attacks on the pass

The privacy tests of `tests/findings` moved to `tests/privacy`.

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `test_p1_to_p8_cheating_operator`: P1, P3 to P8, repair, hurry, two concentrators | An altered operator reads no home | `test_cheating_operator.py`: called absent, begun late, four totals, chosen backups, fleet of one, examined, ladder of its own, edge by edge, seeds held back, two plans |
| `test_p1_p3_p6_real_processes` | The same on real processes | `test_meddling_on_real_processes.py` |
| `test_n540_a_pass_for_a_retired_host` | A retired host stays up | `test_a_host_whose_agents_are_all_retired_stays_up_and_hands_in_nothing` |
| `test_active.py`: a reader that sent no input; the canary's weakening; `check_time` on a wiped log | The judge misses no row, and each defence is needed | the game `gossip alone`; `a seal keyed without the pass`; `check_time` after the deadline, and the game `wiped log` |
| `test_trial.py`: the two storm tests | A home that crashes is not read, and a breach is noticed | `test_nobody_gains_under_the_standard_faults`, `test_the_attack_would_notice_a_cell_that_took_the_keys_of_homes_in_its_total`. Weaker: a late home is now a known exposure to operator and auditor |
| `test_trial.py`: repair; a delayed masked input | Only homes that are left out are exposed | `test_a_liar_makes_every_row_reach_the_operator_but_exposes_no_home_that_stays_in`, `test_a_row_that_the_network_holds_up_is_a_known_exposure` |
| `test_trial.py` and `test_real_runs.py`, the rest | As named | The same, on fewer homes, each with its own host. The bound of 1 is asserted for operator and auditor, not for half the fleet |
| `test_studies.py`: two tests of gossip's fixed rounds | Gossip gets enough rounds | Nothing fixes the rounds now: a cell runs gossip until it has converged |
