# V6: confirmed choices were dropped in three ways

Status: fixed

**Found by.** An independent test of a home over MQTT, on real processes.

**How it showed.** A reserve of 50 became 10 when the file was edited. A warmest of 20 was gone after a summer of cooling. Clearing a retained topic ended a pause.

**Cause.** A choice that equalled the file's was deleted, and so was one that did not fit it. An empty MQTT message took a choice back.

**Fix.** Every choice is saved as given. Which are in force is worked out from them and the file, and the others are reported. MQTT ignores an empty message, and takes `default`.

**Test.** `tests/devices/test_lasting_choices.py`, and the test of Home Assistant's controls in `tests/devices/test_choices.py`.
