# Members' accounts, and their pay

## The problem

The board could not say whose home an agent was, so it could pay nobody. An invitation was anonymous, and left no trace until it was used.
A broken box was replaced with `renew --new-key`, a copied folder and a second command. Outside testing found both.

## Tying an account to its home

| option | why not |
|---|---|
| The account inside the signed invitation | The broker, and so the operator, reads each grant |
| A random number, stored beside the account | A restore from an older backup loses the link for good. The nodes give back who is enrolled, but not for whom |
| **The number is a keyed hash of the account and a count** | Chosen |

Only an account's first number that is neither used nor withdrawn is handed out. That one rule makes `invite --from` safe to repeat, lets a lost or expired invitation be printed again
with no revocation, and lets a restored authority find every home from the spreadsheet. So there is no flag for "joined" or "moved out": both are read from the certificates and the rolls.
The accounts are a table in the register, so a move-out is one transaction, and backups have them. Changes of enrolled kW since a backup are the one thing that must be given again.

## A new box

Its grant names the host. The service revokes the old certificates and lists the new key in one change. Revoking at the board's command would have kept the home out while the box was in the post.
The cost is that a stolen box needs `revoke` as well, which the command says.

## Pay

- The ledger is the operator's, and money depends on it. So `settle` holds its last signatures against the board's own directory, and refuses an export that ends early or lacks a chain. `--so-far` is for trials.
- A stale interval of an event costs no member. Until 0.3.1 it counted against everybody: one stale interval of six cut a faultless member's 27.00 to 22.50.
  Leaving it out of the share fails twice: a month of stale intervals has no share, and a member who sat out one event gets nothing if the other is stale.
  Paying everybody for it would pay homes that were off or had opted out. So it pays those who delivered in some fresh interval of that event, or every enrolled home if it had none.
- A month with no event pays nothing, since its share is undefined.
- Enrolled kW has a history by month. With only the present figure, updating the spreadsheet on the 2nd would have changed last month's pay.

## What failed

The first reader ignored only an account's case and leading zeros. Of 61 ways of saving one spreadsheet, three silently made new accounts (`1001.0`, `1,001`, `1.001`), each of which would have
enrolled a second home. One more crashed under an ASCII locale.

The benchmark first joined homes from threads, and got four joins a second. That looked like the disk, and was the broker client's receive buffer, which one process shares. On one event loop it is 66.
Running all 10,000 homes in two processes, on a machine with a load of 90, never got past 6,000 started. Hence `--running`.
In five processes all started, but at a period of 30 s no interval was fresh in five minutes. The benchmark had no concentrator, so the leader ran four cells on one saturated core, and counted half of the hosts as slow.
The machine's load also passed 300 for part of that run. It showed a `KeyError` too, 16 times: a beacon came between a home's move to a new cell and its next tick. That is mended.

With that mend, a concentrator for each cell and a period of 60 s, on four cores, [about 9,700 homes took part](../../benchmarks/results/members.jsonl), as 3% are made to sit out. Three fresh intervals had only 9,097 to 9,256.
The three intervals after the 700 changes were stale, with too few homes. A quarter of that fleet at 15 s lost one interval, and there the change cost each emulated home about 16 ms more CPU.
For 10,000 homes that is 160 s, so the shared cores may explain it. But the emulators were not shown to be saturated, and the commonest complaint was "refused", so a fault in taking up a large change is not ruled out.
It has not been run at the real period, or with cores to spare.
In a trial of 300 homes in one process at a period of 4 s, the interval just after ten new boxes was stale. Their directory came 0.8 s before the gate. The cause was not traced.
