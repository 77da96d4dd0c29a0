# KN12: a supplier's split gave a month one event too many

Status: fixed. Found by the project's own list of known issues.

**How it showed.** A supplier withdrew the middle hour of an event. Both parts counted, so the month was over its programme, or its last event was refused.

**Cause.** A record listed the two parts as it lists any two events.

**Fix.** A further field has the hours of each event that was split, and the parts within them count once. The auditor allows an entry only if it saw that split. A part that is lengthened past the whole counts by itself, or one event could be split and lengthened for ever.

Counting all events of one gate within four hours as one would have needed no field. But an operator who called two such events would then have passed a programme of one.

**Test.** `test_the_parts_of_a_split_event_count_as_one_until_a_part_outgrows_the_whole` in `tests/market/test_following.py`, and `test_the_auditor_counts_two_events_as_one_only_if_it_saw_the_split` in `tests/protocol/simulated/test_events.py`.

**Cost.** Records of a month with a split have one more field, which a leader of 0.4.0 drops. The changelog has an order of upgrades.
