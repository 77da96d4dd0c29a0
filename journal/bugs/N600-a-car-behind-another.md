# N600: a car's least current still passed the main fuse, behind a second car

Status: fixed

**How it showed.** An independent tester found it on real processes, through `ocpp-rpc`, while attacking [N563](N563-least-current-past-the-fuse.md). With 2.5 kW of room under a fuse of 17 kW and two cars that could wait, the house drew 18.6 kW for 60% of each interval.
Random homes then showed the same for a car behind a pump that does not fit, for one that ties with another device, and for the last of a charge.

**Cause.** Each car was judged once, by the others' bids before the clip. One that seemed to get nothing was given the room that another device then left.

**Fix.** Cars are judged by the clipped bid. While their least currents would pass the fuse, one more waits. The tester's house then stayed at 14.5 kW. None of 2,348 random homes without a duty passed its fuse.

**Test.** `test_n600_*` in `tests/devices/test_least_current.py`, which failed before.

**Cost.** One more clip for each car at a gate. The last of a charge waits if other devices could fill the fuse at any price. Nobody else has attacked this fix.

**Attacked** by an independent tester, who saw its tests fail without the fix. Of 885 random homes with no duty, none passed its fuse or its envelope.
