# N421: a charger whose clock was over a day slow ignored its profiles, and nothing said so

Status: fixed

**How it showed.** An independent tester found it on real processes, through `ocpp-rpc`. A charger two days slow drew 16 A at a fresh setpoint of zero, and no problem was shown. One that was 12 hours slow obeyed.

**Cause.** A profile starts a day ago ([W17](W17-slow-charger-clock.md)), which that clock had yet to reach. Any old timestamp was taken for one from a queue, and so for a clock that is known.

**Fix.** While a charger charges and its latest timestamp is over a day old, it is a device with a problem: bid as fixed load, left to its default, and reported. The tester's charger then was.

**Test.** `test_n421_*` in `tests/devices/test_charger_quirks.py`. The first failed before.

**Cost.** Such a charger is not steered even if it would have taken no notice of a profile's start. Nor is one with a right clock, for one interval, if a gate comes while it charges and sends messages that are over a day old.
A charge that begins between two gates still passes its setpoint until the second. Nobody else has attacked this fix, or that of N420.
