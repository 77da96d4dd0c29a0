# One bad row, one agent

> **Superseded in part** by [a-check-for-each-bid.md](a-check-for-each-bid.md). The reader no longer guesses whose a damaged row is.

One extra cell in a gateway's file left out every agent of its host. So did a bad agent number, a byte that is not UTF-8,
and a stray quote, which swallows the lines after it (`tests/services/test_bad_bid_rows.py`).

No reader of whole files can contain a stray quote, since CSV lets a quoted cell span lines. A bid has no use for that, so
each line is now parsed by itself. Reading 62,500 rows for 12,500 agents takes 0.28 s of CPU, up from 0.21 s (medians of 7,
on a busy machine).

A row whose agent can't be told is ignored, and reported. Its owner then bids its other rows alone, which is wrong for one
home. The only way to be sure of leaving that home out is to leave out the whole host.

## Ratings

A home that bid 50 MW was believed. No other party sees a bid, so only the home's own host can check it. The limit is in the
signed directory and not in the host's config, so that whoever mistypes a bid does not also set its limit. It is on net power,
as a connection's is. The verdict is saved with the frozen bid: a rating that changed between a pass and its record would
otherwise take a participant's setpoint away, after its power had been counted.
