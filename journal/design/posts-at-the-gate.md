# Posts at the gate

**The problem.** A post was answered with the gate that was open as it began, and a console answered from its last poll. So answers named gates that they had missed
([CO4](../bugs/CO4-a-post-misses-the-gate-that-it-names.md)), a plan lacked confirmed prices ([SC16](../bugs/SC16-a-plan-without-confirmed-prices.md)),
and a cut-off console denied what another had confirmed ([CO3](../bugs/CO3-a-cut-off-console-denies-posts.md)).

## Which gate a post has reached

| option | why, or why not |
|---|---|
| Name the later gate whenever one closed meanwhile | The leader may have seen the post, so the answer would be wrong the other way |
| Have the leader ignore posts from the last moments before a gate | No margin covers a slow sync, and the leader can't tell when the store took a post |
| **Wait for that gate's record** | Chosen. Prices did so already. It costs up to 2.5 s, and a 424 if the record takes longer |

## What a console answers from

| option | why, or why not |
|---|---|
| The last poll, with 424 while the ledger can't be read | It still denies a post for half a second, which is when a script asks |
| **A read of the store that began after the request came** | Chosen. Requests that wait together share a read, so a console has one under way at most |

## The campaign

Two runs on real processes, of 366 homes and two generators, with a period of 8 s and syncs of 30 ms at the store. Clients posted prices, terms, generators' orders, nominations, plans,
events and reliefs, half of them in the last tenth of a second before a gate. Every other interval or so, one server was killed, paused or cut off for up to 12 s.
A checker that imports nothing of hushgrid held each answer against the exported ledger. The rig is not in this repository.

| servers | intervals | faults | posts, without readings | answered across a gate | answers that the records belied |
|---|---|---|---|---|---|
| two coordinators on etcd | 59 | 21 | 258 | 86 | 0 |
| one on SQLite | 53 | 20 | 216 | 100 | 0 |

The first run found [CP1](../bugs/CP1-a-woken-console-calls-a-fresh-interval-stale.md). In the second, the checker at first flagged four aims. It had the formula of 0.4.0 for the lean towards the next period,
and agreed with all 21 once it had today's.

Neither run changed members or ran `settle`, and the auditor had no replica.
