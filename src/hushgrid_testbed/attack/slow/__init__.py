"""The slow attacks, which need no message: only the totals that were opened, and who was in each.

A `watch` keeps those for a whole run. `regression` and `kinks` estimate each home's curve from them, and the
`judge` turns estimates into guesses and tallies the gain. docs/threat-model.md says what they found.
"""
