# V9: a home with an empty or old `data_dir` steered against its owner's choices

Status: fixed

**Found by.** An independent test of a home over MQTT, on real processes.

**How it showed.** A reserve of 80% became 20%, and the battery at 60% was told -5 kW, with no word.

**Cause.** `choices.json` was the only copy, and a missing one passed for no choices.

**Fix.** There are numbered copies beside the home's file and in memory, and the newest wins. Opt-outs are in the same file. A box that boots from an old copy of its whole disk pauses itself, if the cell's copy of its setpoints is over an hour newer than its journal. Otherwise it still can't tell. See [lasting choices](../design/lasting-choices.md).

**Test.** `tests/devices/test_lasting_choices.py`, and `loses_the_data_dir_in_the_event_and_then_takes_part` and `boots_from_an_old_image_and_is_asked_to_check` in `tests/pages/test_owners_choices.py`.
