# N92: a host's unit lost its note at each restart, and a note from another boot was believed

Status: fixed

**How it showed.** By reading, in an attack on [N14](N14-fresh-setpoints-taken-away.md). `hushgrid-host@.service` had no `RuntimeDirectory`, so the note went to `/dev/shm`. But the unit has `RemoveIPC`, with which systemd
deletes the user's files there when it stops. That was not tried under systemd itself. And where `RUNTIME_DIRECTORY` is on a disk, an old copy of the note counted as certainly the newest, with a time by another boot's clock.

**Fix.** The unit has a folder of its own, as a home's has. A note names its boot, and counts for no other. The tests keep their notes in their own folder: about 900 had piled up in `/dev/shm`.

**Test.** `test_n92_*` in `tests/services/host/test_last_told.py`.

**Cost.** None.
