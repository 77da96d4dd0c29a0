"""An operator that cheats, against the real devices and auditor: see journal/design/seals-under-attack.md.

A `game` is one interval, in which the `operator` takes the coordinator's place and holds the network. It
picks one of the `homes`, and plays one of the `strategies` against it, or `cheats` at random. The `judge`
then checks all that it saw against the `truth`, writes it down as equations, and finds their `span`.
`weakenings` switch a defence off, to show that the same attacks then win.
"""
