# N692: a host was silent while it made its evidence, and honest homes were left out beside a liar

Status: fixed

**How it showed.** A full run of the tests, on a machine at three times its cores, failed `test_a_liar_in_every_cell_costs_no_pass_and_no_honest_home_its_place`. `check` found 7 of 56 healthy homes left out. Six copies of that test on two busy cores failed so 9 times of 12.

**Cause.** An examination costs a home twelve commitments, and it made them on the thread that answers. Its patience is about half a second, so a slow box, or an emulator with sixty homes, passed for dead.

**Fix.** The commitments are a job, as the proof is. The host goes on answering, and so gets the time of a host at work. On two busy cores it then failed 3 times of 12, all as the machine's load passed five times its cores. In the one that was read, a pass of 3 s took 80, and two homes were left out.

**Test.** `test_a_home_whose_evidence_takes_longer_than_its_patience_goes_on_answering_and_stays_in`, and the test that showed it. [Two tests changed](../tests-replaced/evidence.md) with it.
