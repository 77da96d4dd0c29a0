# Tests that changed when [the controls were first read ahead](../design/trips-to-the-auditor.md)

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| The row `4.0-2.0-False` of `test_a_host_that_keeps_stalling_costs_no_more_as_time_goes_on` | A host that stalls for 2 s costs an interval under 2 s | `test_a_host_that_keeps_stalling_never_costs_its_whole_stall`, with the same limit over five seeds. It is a known issue. The old row held only by its seed: before this change, seeds 2, 3 and 4 already had intervals of 2.05 s. The row with 2.2 s stands |
