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
