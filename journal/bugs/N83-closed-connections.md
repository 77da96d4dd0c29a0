# N83: one home could fill a broker's memory by dialling again and again

Status: fixed

**How it showed.** On a busy machine, `test_a_fuzzing_member_harms_nobody_in_a_long_pass` failed in two runs of four: the broker grew by 201 and 210 MB, against a limit of 150.
On a quieter one it grew by 91 and 88. The growth was steady, at about 2.7 MB a second, and so depended only on how long the test took.

**Cause.** NATS remembers the last 10,000 closed connections, each with all its subscriptions. A home may have 2,048 of those, may give each a name of 4 kB, and may dial five times a second.
A home that did little else took a broker to 261 MB in 12 s. By that arithmetic it would have stopped at some 80 GB.

**Fix.** A server's config sets `max_closed_clients` to 1. The guard goes by the server's events, and never asked for that list. The same fuzzing now adds 7 MB.

**Test.** `test_a_home_that_subscribes_and_dials_again_and_again_costs_its_broker_little`, in `tests/transport/test_hostile_members.py`. It peaks at 55 MB, and the limit is 100.

**Cost.** That setting came into NATS in February 2025, so a server must be 2.11 or later. A deployment from before needs the line added to each `nats.conf`, and its servers restarted.
