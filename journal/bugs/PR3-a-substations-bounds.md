# PR3: a substation's bounds were checked only as its file was signed

Status: fixed. Found by an independent test of privacy and roles.

**How it showed.** The board retired nine of a substation's ten homes. A relief then moved the last one alone, and a viewer read the meter.

**Cause.** Only `enroll substations` knew the bounds.

**Fix.** `reliefs.barred` states them once. The console, the leader and the auditor hold each call to them, under the directory in force. The leader ends a relief before any step that would break them, and the auditor signs no such step. `retire` and `rules` warn. A viewer gets readings only as exactly as records have them.

**Test.** The last tests of `tests/protocol/simulated/test_relief.py`, `tests/console/test_reliefs.py` and `tests/authority/test_substations.py`. The simulated fleet has 12 homes, so its fixture allows a substation half of them.

**Cost.** `retire` and `rules` read every cell's roll. A coordinator of 0.4.0 does not end such a relief, so the changelog has a step for that.
