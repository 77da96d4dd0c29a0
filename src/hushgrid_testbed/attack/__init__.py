"""Attacks on the privacy promise. docs/privacy.md describes them.

Here are the attacks on messages, by coalitions that follow the protocol. A `view` is all that one saw of one
pass, and the `estimators` are given nothing else but the fleet's `statistics`. The `trial` is the referee:
only it sees the bids. It draws `coalitions` and `victims`, sets the known `exposures` apart, and tallies the
`gain`. `rehearsal` plays the real protocol in the simulator under `mishaps`, and `controls` plays it
weakened. `slow` attacks the totals that an honest auditor opened, and `active` is an operator that cheats.
"""
