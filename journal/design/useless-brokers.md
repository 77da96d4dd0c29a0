# Useless brokers, and idle traffic

## The problems

Outside testing broke the route between two brokers that both stayed up. Each still answered its nodes' pings, so nobody moved. The
leader committed fresh records without half the homes until someone stopped a broker, and the console blamed the hosts. With one broker of two
down, `status` said `problems none`.

And a home that did nothing still pinged its broker every 10 s, and answered each coordinator's knock every two minutes. Its budget is 10 messages in five minutes.

Both came of asking the wrong question. A ping shows that the broker is alive, and a node needs to know that the leader can be heard through it.

## Options

| | why not |
|---|---|
| each host pings the leader | a message from every home, and the leader must answer them all |
| a host moves when no announcement comes at the gate | that interval is lost, however long ago the route broke |
| the leader tells the hosts on the far broker to move | it may not reach that broker either |
| TCP keepalive every 45 s | it satisfies the router, but a frozen broker's kernel answers it, and so does one that is cut off |
| **the leader publishes a beacon, and a node that misses it moves** | chosen: `transport/beacon.py` |

One message from the leader does four jobs. It shows a broker that is cut off. It shows one that has died in silence. It keeps a router's
memory of the connection. And a coordinator that listens for it at every broker can name the one at fault. A home only receives it.

The period is 5 s, and a node waits for three. Any shorter a wait, and replacing a leader would make the whole fleet dial again. Any frame from a coordinator
counts as a beacon, or a home on a thin line would hang up in the middle of a large directory, every time.

The leader can't go by its own beacon. It moves if under half of the agents are connected, and waits four times as long as a host does, so that they don't change places.

## Sessions with no periodic traffic

Whoever has just connected speaks first, to all its peers. So the other end need not keep trying: a host gives up after seven tries, in under 30 s.
After that it calls once when it has something to send, and the frame waits up to 10 s for the answer. Only a coordinator knocks for ever, and only at
hosts that it has no session with, which costs a healthy home nothing.

## Measured

    python -m benchmarks.transport.idle_traffic

24 real one-home hosts, three coordinators and two brokers. Five minutes between gates, counted in the brokers' trace ([raw](../../benchmarks/results/idle-traffic.jsonl)).

| | most sent by a host | of what | longest silence on a connection |
|---|---|---|---|
| before | 37 | 30 pings, and 6 or so answers to knocks | 10 s |
| now | 2 | answers to the server's own ping | 5 s |

## What is left

- A gate that closes within 20 s of the route breaking leaves out the far broker's hosts.
- A follower no longer learns of every host's death, since it asks only when it might take the lead.
- With no leader, nodes change brokers every two to three minutes, and greet their peers each time. That is over the budget, while nothing can be cleared.
- A broker can keep its hosts by forging the beacon, as it could by answering pings.
