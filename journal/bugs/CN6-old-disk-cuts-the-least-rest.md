# CN6: an old disk cut an engine's least rest

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** It rested for 2.6 intervals of 8.

**Cause.** The saved state was believed however old it was.

**Fix.** The state says when the engine was last seen. Once it has gone unseen for long enough to hide a start, its least times begin anew. That also covers an agent that was down, and a clock that was behind.

**Test.** `test_an_old_copy_of_its_notes_shortens_no_rest` in `tests/devices/test_committed_engines.py`.

**Cost.** One small write of the notes in each interval, and a later start after a long stop of the agent.
