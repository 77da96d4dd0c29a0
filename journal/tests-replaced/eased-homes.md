# Eased tests of homes and gateways

| the test, and how it was eased | what holds now |
|---|---|
| X37: two tests of cuts in a file with no checks, which were expected to fail, were moved to sealed files | Both are back in `services/test_unsealed_bids.py` under their old names, as strict xfails. Their file times are recent, since an old file is now refused for its age. A cut that takes a later agent's rows too is [fixed](../bugs/K10-unsealed-bids-are-cleared.md) |
| X37: with no checks, a row with no agent cost only its neighbours, and now costs every agent | `test_a_row_with_no_agent_costs_no_other_home_its_place` is back there as a strict xfail, with and without an earlier file. The old guess is not: it cleared a wrong bid in `test_a_new_row_that_is_swallowed_far_from_its_agents_others_leaves_that_agent_out` |
| X38: steps of 3 kWh counted, from a queue or from a register that seldom moves | Both are in `devices/test_meter_values.py` with their old numbers, as strict xfails. To pass them is to fail `test_a_change_of_register_across_a_long_silence_is_not_counted`, whose messages are of the same kind, and which guards against a car that is short |
| X38: a `Body` register with no `meterStart` counted. That was expected to fail | It is back there under its old name, as a strict xfail |
