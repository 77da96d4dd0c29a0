# H4: one home closes the route between two brokers

Status: partly fixed

**How it showed.** A home put a carriage return in a reply subject. nats-server 2.15.1 passes that on unchecked, the second server
splits the line there, and closes the route for a protocol violation. Half the fleet was out of reach, and no log named the home.
A home can no longer write to itself, but the same message to a coordinator, or to the enrolment service, still did it.

Reading the server's parser gave three more, and each reproduced on real servers.

| a home | result |
|---|---|
| subscribes to the beacon in 40 queue groups with long names | the next beacon's line is too long for the route, which closes |
| spells a size with nine digits, `000000005` | our own client took the line for nonsense and hung up, so a home could disconnect any node |
| sends the reply subject `\r$JS.ACK...@hushgrid.host-0.host-1` | the second server replaces the subject. Host 0 **cut off host 1** for host 2's flood |

**Cause.** The route carried text that members choose, and the client trusted the line that came out of it.

**Fix.**
- A line for a queue group marks where its reply subject is, and parses whatever that holds. So all that a member can publish to is now read
  only in queue groups, by coordinators, concentrators and the enrolment service too.
- No token lets its holder choose a group's name for the beacon.
- The client parses any line that a server can make, and does not believe a subject that may have been replaced. The node then subscribes to each
  sender by name for an hour, and the subscription shows who sent the next one.
- No node sends a reply subject, so a host that does is cut off and named.
- A route may come and go for other reasons. Beacons are now numbered and name their broker, and a node that misses one moves there.

**Test.** `tests/transport/test_route.py`. All seven failed before.

**Not chosen.** With no cluster at all, every node would have to follow the leader's broker, or hold two connections. A new leader would then move the whole fleet.

**What is left.** It rests on how this server parses a route's lines, so run those tests before changing its version. A coordinator's or a concentrator's token can still
close the route, through a beacon. A home that hides behind a replaced subject, and is no possible neighbour of its victim, is shut out but not named.
So can a host's token from an earlier release, until it is [replaced](../../CHANGELOG.md#upgrading). Each of the three has a test that is expected to fail.
A beacon can't be read in queue groups, since every host would need its own, and NATS can't deny a token the use of reply subjects.

**Cost.** A beacon has some 25 bytes of payload. Tokens must be renewed to lose the choice of groups. After a flicker, one server carries all the hosts of its pair.

**Afterwards.** An independent attack tried a runner's token, an earlier release's tokens, a forger of another cell, and many small forgeries. The last found [N11](N11-subscriptions.md).
A deployment made by the earlier release kept its tokens and its servers' configs, and `renew` and `revoke --superseded` replaced a token as described.

**One failure is unexplained.** Once, on a very busy machine, a test's first connection to a new server was not made in 60 s. Some 2,000 further starts, some on two cores, and some with
every timeout of a dial firing at random, did not repeat it. The test now prints the servers' logs and exit codes, and the state of the dial. Two other ways for these tests to fail on a slow machine were closed:
a first dial that timed out left the host at the wrong server, and a guard could cut the flooder off before the route was up.
