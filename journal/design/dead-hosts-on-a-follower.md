# How a follower learns that a host has died

**The problem.** Behind brokers, a coordinator gave up a host only when something that it had sent went unanswered. A follower sends nothing,
so its console showed "5 of 5 connected" for over five minutes after a host had died.

| option | result |
|---|---|
| Every coordinator knocks at every host after 25 s of quiet | Built first, and dropped. With three coordinators an idle home sent 37 to 38 messages in five minutes, against its budget of 7 (`tests/transport/test_idle_traffic.py`) |
| Read it from the next record | Not built. It takes up to a period, which is five minutes by default |
| The guard names hosts that leave, on the subject of its other reports | Not built. Any host may read that subject, and would learn when a home is away |
| **The guard tells each coordinator in its own inbox. The coordinator knocks if that host then stays quiet for 25 s** | Chosen. An idle home says nothing more |

A machine that loses power closes no connection. So a coordinator also knocks at a host of several agents after any 25 s of quiet.
In one run on loopback, with two coordinators, a follower named a killed home and a stopped gateway after 24 to 29 s.

**What is left.** A host of one agent that goes silent with its connection open is found only once the broker's pings fail. Finding it sooner costs messages.
