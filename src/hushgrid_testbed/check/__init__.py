"""The judge of promises 1 to 5. `judge` works in memory, and `files` feeds it from a run's folder.

It shares no logic with the protocol: tolerances, bid curves and hashed bytes are all derived again here and
in the central solver, from docs/promises.md. Of the product's types it uses only the fields.
"""
