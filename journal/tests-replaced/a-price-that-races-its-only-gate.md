# A price that races its only gate

`test_nor_for_one_whose_gate_closes_while_the_post_is_stored` in `tests/console/test_posted_prices.py` guards that a price is not confirmed
for a gate that closed while it was being stored. It expected 400 with no record in hand, although the leader may well have used that price.

It now expects 424, which confirms nothing and denies nothing. The 400 is given once the record shows that the post was missed:
`test_a_nomination_that_misses_its_only_gate_is_refused` in `tests/console/test_closed_gates.py` guards that, on the code that prices share.

**Second reading,** from the diff alone. The claim is true, and a false confirmation still fails the test. It is *slightly weaker*: the final 400 is now shown for a nomination and an event, and not for a price.
