# S13: one home takes each broker to 1.5 GB

Status: fixed

**How it showed.** A home subscribed 2,040 times to its own inbox, sent to itself, and never read.

**Cause and fix.** The server made a copy for each subscription. A token now forbids writing to oneself, and allows an inbox to be read only in eight queue groups, each of which
gets one copy. The [guard](../design/floods.md#a-guard-beside-each-broker) closes a connection that leaves 16 MiB unread. The limit on subscriptions was not lowered, which would have made [H5](H5-filling-a-line.md) worse.

**Test.** `tests/transport/test_hostile_members.py` repeats the attack on a real server, with four connections, and holds it under 100 MB. It passes.

**Cost.** A host keeps the number of its last queue group on disk.
