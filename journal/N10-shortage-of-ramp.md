# N10: a shortage that comes of a generator's ramp limit never ends

Status: open

**How it showed.** In the simulator a generator gave 100 kW, and could add 20 an interval. Demand stepped to 150 kW. Nine intervals later the record still said `shortage`.

**Cause.** A generator bids what it can reach from its present output. A shortage is a stale interval, in which every device holds. So its output, and its next bid, stay as they were.
A surplus has the same cause. With a grid connection there is neither.

**Fix.** None has been built. Two were weighed.
- Send generators to their power at the cap in a shortage. That breaks promise 4, by which a stale device holds, and would move them on a record that no auditor has countersigned.
- After a shortage, let a generator bid only the upper half of its reach, so that its held setpoint is cut upward. That keeps the promise, and is the one to try. It needs the record's reason to reach the
  equipment, and a rule against swinging between shortage and surplus. It would not help a generator that bids through a file.

**Test.** `tests/findings/test_shortage_of_ramp.py` is expected to fail.
