"""Fault campaigns against real processes, judged by what outsiders saw. See docs/fault-testing.md.

`storms` and `drills` say what to break, and `injector` breaks it, helped by `node` inside each process.
`clients` and `witness` write the `history`, and `judge` holds it against the promises.
"""
