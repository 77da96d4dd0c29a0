# Salted seals, and a census of kinds of home

## The problem

The auditor knew only who was in a set. So a set of enough homes could have one battery, or mostly homes with no meter that bid zero.
And a seal followed from a key and a pass alone, so two copies of a machine put two bids under it.

## The choice

In protocol 11 a host adds a *salt* of 32 bytes to its bid: a keyed hash of the bid and a byte of traits, under AES-SIV with the key that it shares with the auditor.

| question | option | outcome |
|---|---|---|
| What is the salt? | A random number | A cell that plans a pass again would get other seals than the log has |
| | **A hash of the bid** | The same in every plan |
| How does a restarted auditor open a set? | Log every salt | 3.2 MB a pass at 400,000 homes, even at 8 bytes each. This is why we once gave up |
| | **Log the sum of what they add** | 16 bytes a price: 3.5 kB for a usual pass, and 31 kB on the whole grid |
| Who says that hosts must salt? | The auditor's token | The operator would show both copies an old kind of token |
| | **The signed roll** | It takes a protocol number, and a step in the upgrade |
| Where are traits kept? | In the directory | The operator reads it, and a home's file changes after it joins |
| | In a replica's memory | The operator would keep one replica ignorant, and ask that one |
| | As counts in the log | The operator's own homes could claim a kind just as its owners leave |
| | **By home, encrypted, for a secret sample of 4,096** | About 8 kB an interval at any size |
| Does a refusal show a home's kind? | Refuse and go on | Yes: add homes to a refused set until it passes |
| | **End the interval, and draw the limit by lot** | One vague bit for each stale interval |

Only the options in bold were built. The others were reasoned about.

## What failed

At first each kind of 100 homes needed `min_share`, whatever else was away. An independent test ran 4,000 homes on gateways and 100 on their own hosts.
With 60 of those down, which is 1.5% of the fleet, every interval was stale: [N1020](../bugs/N1020-a-few-boxes-stop-the-market.md).
Now a kind must be a tenth of the fleet, and needs no larger share than all homes on their own hosts have.
That gives up the cure for [a home among gateways](../bugs/P10-other-prices.md), since leaving out all boxes is also what a fault does.

## The cost

- An outage that takes well over a quarter of one common kind, and few other homes, is stale until the board runs `outage` or `retire`.
  Of 300 outages of a quarter, drawn by chance among 600, 4,000 and 50,000 homes, none was refused.
- A fleet that reaches `min_homes` only with homes that have no meter is stale until the board lowers that.
- Under 1,000 homes every pass has the whole grid, so five weeks of the log grow by about 310 MB.
- The auditor draws two rows for each home, and not one, and decrypts a salt. That was not timed.
- By reading, an auditor that is upgraded in mid-clearing does not recognise its own note, and may lose that interval.

On real processes, 3,400 homes in four cells with two replicas had three fresh intervals under the standard faults, and passed `hushgrid check`.
A deployment of 0.3.0 with 15 homes was upgraded node by node, and switched to protocol 11 and back. Every interval around the switches was fresh.
