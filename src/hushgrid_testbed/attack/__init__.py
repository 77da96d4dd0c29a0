"""Attacks on the privacy promise. docs/privacy.md says what they found.

A `view` is all that one coalition saw of one pass, and the estimators (`flows`, `running_sums`, `totals`) are
given nothing else but the fleet's `statistics`. The `trial` is the referee: only it sees the bids. It draws
`coalitions` and `victims`, sets the known `exposures` apart, and tallies the `gain`. `rehearsal` plays the
real protocol in the simulator under `mishaps`, and `controls` plays it weakened.
"""
