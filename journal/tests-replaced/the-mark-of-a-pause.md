# The mark of a pause

Both tests guard that a paused home earns no credit in an event, and is not named at any other time. Each took the mark on a bid for the deciding fact,
which was the cause of [PR1](../bugs/PR1-a-cancelled-event-names-paused-homes.md) and [TD1](../bugs/TD1-a-paused-home-is-paid.md).

| test | what it pinned | what guards the promise now |
|---|---|---|
| `test_a_pause_is_an_opt_out_in_an_event_and_at_no_other_time` in `tests/services/test_opt_outs.py` | A paused home marks its bid only if it knows of the event at the gate | The same test asks who withholds a receipt, with and without an event in the record, and whether or not it was known |
| `test_it_must_list_one_that_opted_out` in `tests/testbed/check/test_truth.py` | The judge wants a marked home in `not_acted`, though no event runs | `test_it_must_list_one_that_opted_out_of_an_event_and_no_other` shows that the judge finds both mistakes |

**Second reading,** from the diff alone. Both have more cases than before, and the judge now also finds a home that is named outside an event. The first gives `sitting_out` a stand-in for the record, so only the second shows the ledger.
