# N252: in a tiny fleet, generators that are taken out can leave the homes with no cover

Status: open

**How it showed.** An independent tester played new seeds of the simulator. In 8200160, with a grid connection, the fleet is two homes and three generators. The operator took all three out.
The interval was stale with `too_little_cover` after 12 passes. In 8240012, five homes lost their cover when one generator was taken out. It has not been shown on real processes.

**Cause.** The two homes have edges only to generators. Backup neighbours step over hosts that are not invited and homes that have crashed, but not over a generator that is out.

**Tried.** Nothing yet. The likely cure is to step over such a generator as over a crashed home. [N214](N214-no-cover-in-cell-0.md) has a related attempt.

**Test.** `two_homes_cover_each_other_when_the_generators_between_them_are_taken_out`, in `tests/protocol/simulated/test_thin_passes.py`, is expected to fail. It passes with the generators left in.

**Cost.** Intervals are stale while those generators are out. No answer is wrong.
