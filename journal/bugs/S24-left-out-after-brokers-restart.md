# S24: a healthy host was left out after all brokers restarted

Status: fixed

**How it showed.** `test_brokers.py`, `[all restarted]`, failed once in 50 runs on a busy machine: a host of 39 agents was missing from the last interval.
Its log shows that it learnt of its broker's death 6.9 s after the others, by its own ping. The outside check's lane `operations` lost an interval in the same way.

**Cause.** The broker's last message and its reset came together. uvloop reports a socket that has failed only once. The client read the message, took a short read to mean that there was no more, and was never called again.

**Fix.** It reads until the socket has nothing, or fails, as a direct link always did.

**First attempt.** Taking the reset for lost, we had a host of several homes go on pinging for 10 s after it has spoken. That missed the cause, but it stays: whatever such a host heard used to put off its ping,
so a broker that then really died in silence held it for 11 s, and not 4.

**Tests.** `test_a_reset_that_comes_together_with_a_brokers_last_words_is_noticed` and `test_a_host_of_many_homes_that_awaits_its_neighbours_soon_leaves_a_broker_that_died_in_silence`,
in `tests/transport/test_idle_traffic.py`. The test that showed it is unchanged.

**Cost.** One more system call for each read, and about ten pings an interval from a host of several homes.

**Afterwards.** An independent check saw both tests fail without the fixes.
