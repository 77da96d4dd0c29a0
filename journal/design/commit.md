# The auditor's signature is the commit

Supersedes the claims of `F3` and `F2`'s witnesses, and all that was built on withdrawn records (N392, N520, N522, N550 to N552, N670, N672).

## The problem

A record could be granted by the auditor *or* by most hosts. Those two quorums need not meet, so two leaders on two stores could each have one. A coordinator's signature alone made a stale record,
so ending a key had to withdraw records, by a date from a wall clock. Sixteen known issues followed from the two, and each fix had brought another.

We knew by playing random stories of restores, copied stores and partitions: `2374d0c` forked in 5 of 250, and stopped in 5.
The hosts' vote also sent every record to every home before each commit, with a synced write: 6 GB an interval at 400,000 homes, and 574 GB at 4,000,000.

All that the vote bought was stale records on time while the auditor is away. Devices don't need those, since they hold by themselves.

## Options

| option | result | |
|---|---|---|
| Keep claims, but send them only to the sample of 256 hosts | no fork in 60 seeds, and 150 MB an interval | the two quorums still need not meet, and withdrawal stays |
| The auditor signs every record, with no terms | a rough patch: 0 forks in 250, but 4 stops | in three, two leaders on copied stores took the concentrators from each other |
| The same, with terms | what we built | |
| A signed epoch for each restore | not built | a chain that never goes back leaves nothing for it to order |

## Decisions on the way

- **Both signatures are in the record's header.** A record then travels and is stored as one value, and an export can be checked against both. The auditor fills in `ratio_terms` and `outlooks`, so the coordinator signs the header without them.
- **The auditor's doubt ends the term.** The first idea was a lease that a leader gives up if it is not renewed. But an auditor that adds up seals for 35 s would then have restarted every clearing, and safety would have rested on a clock.
  A leader that slept while another wrote, and whose old term came back with the log, is caught by the boot instead. It costs one takeover for each boot of a replica.
- **Only a lone auditor settles the ledger's end by itself.** One replica of several may have been cut off while another signed, so its memory proves nothing. With replicas the hosts are always asked, as they were before.
- **A term's number is at least the time.** With a plain counter, a log that was lost would have let a cut-off leader outrank every later one at the concentrators.
- **One way to restore.** It walks the hashes back from the newest genuine record, whoever supplies the bodies. That replaced counting hosts for each record, three kinds of key, a list of 64 overrides and a second, backward trace. Records of old releases and of ended keys need no rule of their own.
- **The auditor takes only the ledger's newest record after a loss or the upgrade,** and not its last five weeks. That would be 10,000 synced writes into old pages, for records that hosts and the upgrade's backup hold.
- **A host passes over records that it can't verify.** Genuine records are all on one chain, so it needs no link to be safe.
- **An override first restores what it can.** The first version gave up at once, and so would have dropped records that two hosts in reach could give back.

## Wrong guesses

- We dropped the wait for hosts that the directory lacks, thinking that the one-day rule covered it. On the first day it does not, and an existing test forked. The wait is back, as one field of the evidence.
- We meant to check the coordinator's key for its expiry at the auditor. A renewed certificate with an older directory would then have stopped the market. The link's certificate already decides who is served.

## What it costs

- No record is written while the auditor is away. The API reissues the schedule by itself.
- A fresh record can be appended after its deadline. Nobody acts on it, as when a leader died just after its append.
- If the auditor's key has ended, its log is empty and the ledger is lost before the next record, the leader waits for a backup.
- A forged record at the end of the store stops the leader until a backup is restored. It reaches no host.

## The auditor takes no leader's word for the hosts

An independent attempt to fork it found one way. While its log was in doubt, the auditor trusted the leader to have asked the hosts. So a thief of a coordinator's key who led just then got a second record.
That was not M1, since the hosts were in reach.

Such a term's first record now needs the sample's signed hellos. The auditor runs the leader's own function on them, so the two can't differ on an honest count. An override is written to the auditor's log, since a coordinator's key could give one.

- **The challenge is random.** A term's number is about the time, so a thief who led earlier could have had hosts sign it in advance. The spell that hosts sign is now the challenge with its low 24 bits drawn afresh, so no host's message changed.
- **The hellos go with the request for the record.** A request of their own would add a synced write and a round trip to each takeover. If the directory has changed too much in between, the leader starts over.
- **The leader's own hosts must sign too,** where its word for them used to do.

A thief can still leave out the few hosts that a record had reached, if most never got it. Hosts reach the auditor only through a leader, so to the auditor those are away, which is M1.

## A second attempt found two more ways

**A made-up history of an earlier release.** It needed no key: only a write to the store, and an auditor that had lost its log. Records of versions 1 to 5 name no signer, so the auditor took the forged head.
The forged chain was longer than the true one, so every host was behind it, and vouched. On real processes an honest leader then committed three records on it. The fuzz could not find that, since it forges nothing.

| option | |
|---|---|
| Only hosts that hold that very head vouch for it | Rejected. An honest upgrade would wait for an override, if the hosts were stopped a record before the leader |
| A host signs whether its newest record is a signed one, and if so vouches for no later unsigned one | Chosen. No true chain has an unsigned record after a signed one, so it costs nothing |

The auditor still takes the forged head, so it needs an empty log and a boot afterwards. Until the first record after an upgrade, no host holds a signed one, and the way is open.
From the code, a thief of both an ended key of the auditor and a coordinator's could do the same, while the log has no genuine head. That was not tried.

**A replica that was not asked.** A replica noted the log's end only when it was asked something. A thief that held the term had one replica sign a record, and another sign a second once their log was put back.
Each now notes the end at its read of every second. That leaves a replica that was stopped or cut off from the record until the restore. Only the hosts' signatures for every record would close that.

## Who counts as a witness

These are the cases of [the third rule of wholeness](../../docs/commit.md#is-the-ledger-whole).

| in rule 3 | counts as |
|---|---|
| a host on another chain, or one that says it is ahead and can't show it | silent |
| a host that holds a record of version 6, if the ledger ends with a later one of versions 1 to 5, which anyone can make up | silent |
| agents that the ledger's newest record counts, and the leader's directory lacks | silent |
| a host with an empty journal | holding nothing newer, if the auditor's log reached the ledger's end or every host has answered |
| the largest silent host | not needed, if over two thirds of the other agents' hosts vouch, and could clear without it |
| a caller that the directory lacks | a reason to wait for a newer directory. With an empty log and a record overdue, such hosts get up to 10 s to call |
| a concentrator's count, and at the auditor the leader's | no greater a share of the fleet than has signed of a fixed *sample*: every host up to 256, and otherwise the hosts of about 256 agents |

The auditor takes a record under an ended key, or of an earlier release, only if that gate has closed, its log is in doubt, and the log's own newest record has no better proof.

## How it was tested

    hushgrid simulate --restores ledger --seeds 5000    # restores, copied stores, partitions, crashes in mid-commit
    hushgrid simulate --restores log --seeds 5000       # the auditor's log is put back too

The first fails on any fork, or a market that does not go on. The second fails on a fork that the fault model does not excuse.
At commit 8292dcc, seeds 20000 to 24999 of the first all passed, under 17,616 faults.
At b52f754, so did seeds 40000 to 41199 of the second, with 8 forks that were M1.

## Closing those two

Both had a strict xfail, and neither was M1, since hosts in reach held the true record.

### A head that nobody has signed

The cause was that a host that is behind vouched for any longer chain. That is sound only if the head is known to be true.

| option | |
|---|---|
| The authority pins the old head at `migrate` | The market runs on after that step, and the authority would read the head from the store that is in question |
| Only hosts that hold that very head vouch | Rejected above, since an upgrade in mid-commit would need an override |
| The same, unless the auditor's old log has that record | Chosen. `2374d0c` kept its newest claim, fresh or stale, in the log's head. We had been dropping it as an unknown field |

The rule covers a thief of an ended key too, and made the hosts' `is_head_signed` needless. An unproved head lasts for one term and is never noted, so a forged one no longer costs the auditor its log and a boot.
A claim that a store had confirmed becomes the auditor's head, so a ledger that was cut short at the upgrade is refused too.

Our first version let no host with an empty journal vouch. Five tests of old ledgers then waited for ever, and they were right: if neither the log nor any host holds a record, it is M1, and the market must start.
So the empty count, but only if the log knows no record and every host of the sample vouches.

It costs an override in one honest case: most hosts lack the last record of the old release or the ended key, and the auditor was away for it or has lost its log. A forger can make exactly that state.

### A replica that was away

The cause was that a replica believed the log across a time in which it had not watched it.

| option | |
|---|---|
| Hosts sign before every record | It adds a round trip to each clearing. A thief would gather the signatures first, and use them twice |
| Only one replica signs in a term | The copy of the log can be from that replica's own term |
| A gap of some seconds between reads counts as a boot | A quick restore fits under any limit, and a replica that is busy with seals passes it |
| etcd's Raft term must not have changed | A copy from one term earlier comes back with the same number |
| A new connection to etcd counts as a boot | Chosen. A member that keeps running never goes back, so every restore ends every connection. It needs no timeout |

A head that is written back into a running etcd ends no connection. So the head counts its writes, and a replica holds that count against etcd's own version of the key. Either is a *break*.
An append is no longer sent again on a new connection, where it could land on a restored log before the break was seen.

A break can hide only a record whose gate had closed, with 10 s for another replica's clock. So one between two intervals costs nothing. Otherwise the replica signs no head for that interval, and if it is asked for the record, it first ends the term.
It waits to be asked, so a standby that restarts costs the leader nothing. A clearing with no break has no new message or write. One in which the replica in use reconnects has one takeover.

What is left:

- A thief can leave out the few hosts that the first record had reached, as above. That is M1.
- A replica that is frozen between its read of the log and its write, or an etcd that is put back with its memory, is M2.
- Whoever can write what they like to the auditor's etcd is the auditor, and can give an override.

### The same rule does not close H11

For a record, the hosts can say what the log has lost. For an opening, only the operator knows. A replica that opened nothing after a break would lose an interval whenever an etcd member died in mid-clearing, which a promise forbids.
Each replica now notes the interval's entries at its read of every second, where it used to note only the chain's end. That leaves one that did not read the log between the opening and the restore.

### What was run

All at the commit "State the commit's two new rules, and drop the forks from the known issues", but for the last row, which ran just before appends stopped being sent again.

| run | result |
|---|---|
| `hushgrid simulate --restores`, seeds 810000 to 814999: `log` for the first 50 of each 250, and `ledger` for the rest | All passed, under 17,627 faults. The 1,000 of `log` had 7 forks, all M1 |
| Those stories have a lone auditor. So 80 more, by a script that was not kept, had two replicas, outages of their log, and restores with no boot | No fork, and no stop in the 40 whose log was unharmed |
| The lanes `auditor`, `failover` and `upgrade`, seed 4172 | The first was kept. The others found no breach, but are `ERROR`, since the cores were full. In `failover` the new rule struck once in 47 intervals, when the log's Raft leader was cut off. That interval was fresh in 3.2 s, and the next in 1.5 s |
| `upgrade_append`, `upgrade_opened`, `upgrade_behind` and `forged_history`, seed 4171 | Kept |
