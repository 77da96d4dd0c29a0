# K57: a host whose brokers have all been replaced never rejoins

Status: open

**Found by** an independent test, as [N143](N143-host-forgets-its-brokers.md).

**Cause.** It has lost its `data_dir` and may write nowhere else, or was away during both changes. Every broker's address that it has is dead.

**Why it is not fixed.** Nobody dials a host that is behind brokers, so it must know a live address. Each candidate is one more address that can change in the same way:

| it could ask | |
|---|---|
| A coordinator | With brokers it listens on nothing |
| The auditor | It answers no host, so that homes can't flood it |
| The web server of releases | It is optional, and the directory would publish who is enrolled |

A fixed address that already works is a DNS name for each broker, which stays when the machine is replaced.

**Test.** `test_such_a_host_finds_its_brokers_too` is expected to fail.
