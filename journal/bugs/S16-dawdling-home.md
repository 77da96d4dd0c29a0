# S16: one home that dawdles in each open round adds 10 s to every interval

Status: partly fixed

**How it showed.** Its neighbours waited for it in every round, and nobody was named.

**Cause and fix.** Each wait had a limit, and their sum had none. The [lean pass](../design/lean-pass.md) has one rule for all waits. Once gossip has run for a patience, a host goes on without a small host's link.

**Test.** `tests/findings/test_s16_one_home_costs_one_patience.py`, in the simulator: a home dawdles in each kind of message, by 0.03 to 20 s. It costs at most a patience a step,
no further pass, and no honest home its place. All pass.

**What is left.** A home that is slow only towards its neighbours is not named, since the leader does not see it. A test in `tests/findings/test_h7_h8_one_member.py` shows that, and is expected to fail.

**Cost.** See [lean pass](../design/lean-pass.md).
