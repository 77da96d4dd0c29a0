# Whose word counts once the servers have lost their past

## The problem

After a loss the hosts are the only witnesses, and a majority of them decided. But a stale record may reach a single host.
Three bugs followed. A wiped log beside a restored ledger forked past absent hosts (K2). A host in reach was outvoted if its record was
under an ended key (N704). And a true head under such a key found too few witnesses (N705).

## When every host must answer

| option | |
|---|---|
| Whenever the log is in doubt | Every boot of the auditor would need an override, since some home is always away |
| Whenever the log lacks the ledger's head | It closes K5 too, if the auditor holds to it. But one lost disk would stop the market until a person came |
| `ledger restore` leaves a mark | A disk that is put back leaves none |
| The log lacks the head, and the coordinator has not watched the ledger since the next gate | Chosen. No record exists before its gate, so either server's memory of that time is enough |

The watch begins with the lease, and again whenever the ledger is seen to have lost records.
It costs an override when the log is lost, the lead moves after a gate that has no record, and a host is away.
We first began it with the process. But a standby reads no records, and [forked](../bugs/N870-a-standby-had-watched-nothing.md) once the store was put back beneath it.

## A head under an ended key

| option | |
|---|---|
| One host that holds it lets all that are behind vouch | Built first. With an ended auditor's key, a coordinator's and one home's, a thief could replace the whole history |
| The same, but only for a host from whose own record stale repeats lead to the head | Chosen. That thief can replace nothing that most hosts hold, and can add no price |

`Witnessed` gains the headers before the head, 64 at most. An auditor of 0.3.0 skips them.

## A host that is ahead with less than a genuine record

The leader now goes by the rule that the auditor has for a shown head. The record counts if its gate has closed, the log is in doubt, and
the ledger's head has no better proof. It holds the leader up, and is never restored.
So one hostile host can force an override at a first start, or just after an upgrade from 2374d0c. That is better than a lost record.
A concentrator's word does not count if all of its cell's hosts have signed otherwise. Our first version let one stall the leader.
A cell lists the best proved heads first, so that forgeries can't crowd out a genuine one.
