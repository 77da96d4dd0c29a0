# N949: a silent inverter still made room

Status: fixed

**Found by.** An independent test of homes, on real processes.

**How it showed.** The house stayed at 10.4 kW on a fuse of 5.75.

**Cause.** A lost device counted at its last reading, which is safe only for one that draws.

**Fix.** Unless a meter includes it, it makes no room once its link is lost or it counts as silent. Over MQTT that took `silent_after_s`, until [N1200](N1200-stopped-readings-count-as-live.md).

**Test.** `test_panels_beside_the_meter_make_no_room_once_they_are_lost`, in `tests/devices/test_shared_room.py`.
