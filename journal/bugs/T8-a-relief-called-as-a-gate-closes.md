# T8: a relief with no start was refused if a gate closed as it was called

- **Found by:** CI, once. `test_a_substation_is_held_to_its_limit_by_its_meter_through_a_restore` got 400 from `POST /api/reliefs`. Its period is 2 s.
- **A wrong guess:** that the relief which had just been ended was in the way. An ended relief stops a gate before a new one can start.
- **Cause:** the route chose "the gate after the next" as the request came, and the order got its own gate later, in the store's
  compare-and-swap. If a gate closed in between, the relief no longer started after its order's gate, and was refused. The same followed if the
  gate closed during the write, and the leader had already looked. The operator had named no start, and was told that it was too soon.
  CI kept no text of the answer, so this cause is inferred. Both windows give the 400 when they are forced.
- **Fix:** an order can have a `timing`, which gives it its hours from its own gate, within the compare-and-swap. If it still misses that gate,
  the console makes it anew. The record then lists the refused try too, and so raises `control_failed`, as it does when a person sends one again.
- **Elsewhere:** an outage from `"now"` had the same gap. It was not refused, but hosts heard of it a gate after its ramp was to begin. It has a `timing` too.
  Events, nominations and plans name their own start, so a refusal is right for them.
- **Tests:** the four on reliefs and outages in `tests/console/test_closed_gates.py`.
