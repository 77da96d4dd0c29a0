| old test | the promise that it guarded | what guards that now |
|---|---|---|
| the bytes of `hello statement` in `protocol/outer/golden.json` | nodes that are out can read this release | The same test, pinned again with `is_head_signed`. All nodes upgrade together from 2374d0c, and no later release is out |

# Changes to the outside check

## Since ead538d1

No lane's faults, timing or seed changed. The lane `control_doctored` plants the breaches of the first three rows, and ends as `ERROR` unless each is caught by its own rule.

| rule | it was | it is | why | still caught |
|---|---|---|---|---|
| D5, a hold is the last setpoint | Rows of interval n with `stale_for` 1 had to be the setpoints of n - 1 | If those devices were told fresh rows of n, and n is over, they must be the setpoints of n. Otherwise as it was | A host marks its own rows stale once their time is up. The old rule asked it to go back an interval, and passed one that did | The setpoints of n, marked stale 0.5 s early. New: those of n - 1, after n was followed |
| D1, D2, what a real home bid | Its first status from 50 ms before the gate | Its first status from the gate | A home that has just started shows its present limits. In `readings` one did so 28 ms before a gate, and that was taken for its bid. Its commands followed the bid that it showed after the gate | A command that is 0.01 kW off |
| D19, a console never goes back | Excused until the market is back from a lost ledger | `/api/health` is excused for 1 s more, but only in an answer that itself raises `ledger_diverged`. **That second is less strict** | Health is up to two polls old, as D20 already allows. In `etcd_thief` it showed the middle of a restore, with that alarm, 0.15 s after the market was back | Going back 0.1 s after, with no alarm; and 1.1 s after, with it |
| D2, the residual follows the meter | Exact, or held | From 3,000 homes, a fresh record may round it to 100 kW. B2 then solves with the exact one | [grid.md](../../docs/grid.md#its-bid). No earlier lane has a connection and so many homes, so this applies only to the new `rounded_residual` | |

Two altered nodes had fallen behind the code. The rules of their lanes are the same.

| lanes | change | why |
|---|---|---|
| `stolen_worker` | The thief reads the same secret from its new place | It raised `AttributeError`, and never signed |
| `greedy`, `watched` | The leader asks for each needless price that the auditor will open. It asked for each from the lowest up. It must still reach 24 prices, draw a warning, and cost no interval | Exact openings must now close in on a price. So the auditor rightly refused the old leader, and the lane took that stale interval for a breach of D10. No lane plays that refusal now |

## With the prepared pass

| what | change | why |
|---|---|---|
| the moment `clearing` | A third of the lane's usual clearing time after the gate, and in a storm up to that time more. It was 0.2 s, and up to 0.6 s more, which are still the most | A clearing now takes about 0.3 s, so most such blows fell after it |
| `storm_big` | Its generators are rated at their 13,000 kW | Every agent now has a rating, and the default is 10,000 kW. The bids are the same |
| D5, devices mark themselves stale | A host is excused from a boot or the loss of its disk until a record could have reached it, or it has given its devices anything | That is M4. **It is less strict, as the promise is** |
| `long_shortage` | The generator must hold for two shortages, and then take exactly the records' steps. It had to hold for four. The lane is now in the default set | That is M5 |
| `transcripts` | It reads the new tables, with a host for each of its 3,000 homes. The attackers and limits are the same | Masks are now drawn by host |
| B7 | The console's "That was 61.5 kW" is no leak of a price, if a committed number rounds to it | A false alarm. "Scheduled for" had that rule already |
| B7, D20, in `stolen_worker` only | The altered leader's own log is not searched, and the alarms about its records are not false | A new lane |
| D19 | OpenADR's forecast is not held against the ledger | It is no record. No lane had one before `event` |
| `false_power` | `lying_members` replaces it, and also asks that the liar is left out and named | |
| `forged` | `forged` and `unproved` replace it. Each lie lasts one interval, not four | The auditor now works out the terms itself |
| `weak` | It dawdles 1.8 s before it saves and before it proves, not in each open round | There are no such rounds |

## From 567e67d until then

| what | change | why |
|---|---|---|
| every lane but `storm_grid` | `init` is given `--island` | That is the market of 567e67d. `init` now adds a grid connection by default |
| B1, B2, D2 | With a connection, the solver adds its bid, as [grid.md](../../docs/grid.md#its-bid) gives it. The import must follow the terms, the residual must follow the meter or be held, and no shortage may be claimed | New. On an island the rules are as they were |
| D17, sets | Sets must still only shrink, blurred ones too. New: only one may be opened exactly. That replaces "by 20 homes or more", which hid a home between two exact totals | The auditor's [rules](../../docs/auditor.md#the-rules) changed. At 567e67d every opening was exact |
| D16, D17, D18 | Each hash is worked out again and each countersignature verified, by `records.py`. The log must have each fresh record's prices at the end, unless its disk was hit | New |
| D17, prices | Still at most 24 in all, blurred ones included; now also at most 16 of each kind. The record must name the exact set, where it named the last. New: a set has `min_homes`, and half of the fleet | The same |
| D17, the record | The members' log no longer shows the countersigned price, so it can't be compared with the record's. Instead the record's two prices must have been opened exactly, and its price must lie between them. If the log does show a price, it must be a committed one (B7), which was only noted | W22 |
| B4, B5 | A stored record of several cells is unwrapped before it is hashed | [ledger.md](../../docs/record-format.md#the-hash-tree) |
| B7 | Concentrators' logs are searched too. A record's `wholesale_price`, `residual_kw`, `import_kw`, and the sum of its `homes_kw` and generators, count as committed numbers | New nodes and fields |
| B7 | The console's "scheduled for 87.0 kW" is no leak of a price, if a committed number rounds to it | A false alarm with seed 93017 |
| D7, in `storm_cells` only | A fault of a concentrator, or of the second pair of brokers, excuses the hosts outside cell 0, as a broker's fault excuses those behind it | [The runbook](../../docs/runbook.md#concentrators) says that they may miss that interval |
| every lane on etcd | Each coordinator has its own key to the ledger, and a key change copies that too. | [ledger.md](../../docs/ledger.md#who-may-write) now says so |
| `hold_full_disk` | No row may say fresh, where only the first was read. No file counts as no rows | A host that can't write `setpoints.csv` now removes it, and its devices run on their defaults |
| `shortage` | In its three intervals, batteries and solar give nothing either. All three must be called a shortage, as at first | With seeds 29 and 4177 they covered the gap, so the market was not short |
| D5 | A hold that is written after a later gate may also be cut to that gate's limits | Those are its present limits: W12 |
| power cuts, wipes, rollbacks | Each node has a `RUNTIME_DIRECTORY`, which a power cut empties, and so does every other loss of its disk | Hosts keep their last rows there |
| B1 | A host that lost its bids between the gate and its act tells only its generators. Its homes count as not having acted, and must be in `not_acted` | W16's fix |
| `upgrade` | It starts from 2374d0c, with a period of 30 s. It may cost no interval, and nothing that was stored is excused | That is the last release |
| D17, signatures | From version 6 every record, stale ones too, needs the auditor's signature over its whole header, and a coordinator's | [The commit](../../docs/commit.md) |
| B6, D19, D20 | Past a deadline with no record, `/api/schedule` must reissue the last schedule within 3 s. A reissue on any route must be stale, and repeat a record. An upgrade lane asks that only of the new release. `outage` also times the stream's and OpenADR's | Stale records now wait for the auditor |
| D20, `ledger_diverged` | A console may show it for 1 s after the market is back from a lost ledger | Its health is up to two polls old. With seed 41077 it showed a true alarm for 0.3 s after the restore |
| plain real homes | Their solar and battery report the power that they were told, where they reported -1 and 0 kW | A home now bids a device that ignores its setpoint at what it does |
| `limits` | A new reserve counts from 3 s after the next gate. It counted from the next time that was 3 s after a gate, which could come first | [home.md](../../docs/home.md#your-homes-page): a control counts from the next bid |
| B15, in `forged` | A forged interval must be stale, as `auditor_refused`, and raise no alarm. So the leader is made honest again before the market must recover | An alarm on a fresh record used to pass. The auditor now refuses |
| B1, D1, D2 | If a real home is hit between a gate and its first status, its bid is the one that its journal held just before. It was the one in that status | After a restart the status has the devices' present limits, which were never bid |
| `forged`, `false_power` | The lanes on lies replace them. `false_total` is no false alarm where a server lies | The pass is new |
| D22, D23, in `stolen_keys` | It waits for the records of the two intervals that it judges | It read the newest after 4 s, which could be an earlier one |
| `control`, `weak` | The altered nodes do the same misdeeds, in the new code | |
| `slow_consumer` | Besides the old attack, the home subscribes in each queue group and to the beacons, and dials again if it is thrown out | Its token now refuses the old attack |
| `storm_cells`, `storm_grid`, `old_snapshot`, `late_holders`, `wrong_prefix`, `wrong_timetable` | New lanes | |
| clock steps | A step of a host's clock excuses it from the clearing that is under way, and it may mark that interval's own setpoints stale | It can't tell a step from a suspension: [host-disk.md](../../docs/host-disk.md#if-the-clock-jumps) |

## Since the upgrade lanes start from e8a9c231

A market of 2374d0c must first go to 0.3.1, so no lane starts from it. No second reader has checked these rows.

| lane or rule | now | why |
|---|---|---|
| `upgrade_forged` | Gone. `forged_history` has the made-up history with no log | It forged records of 2374d0c, which needed no key. 0.3.1 signs its own, and refuses to restore the lane's forgery |
| `upgrade_behind` | The leader must get the lost records back by itself, and the ledger must be whole | It had to wait for a backup. The nodes of 0.3.1 keep signed records |
| Both releases have written records | By their count | Their versions no longer differ |
| D20 | It holds before the upgrade too | 0.3.1 reissues schedules |

## Since the lanes of large fleets

A model that did not write them has read the first row against its change. It is as strict as before wherever the low share does not apply. Nobody has read the second.

| lane or rule | now | why |
|---|---|---|
| D17, a set has enough homes | In `low_share`, from the board's count on, 0.45 of the homes will do. Elsewhere it is still half | [The low share](../../docs/auditor.md#the-low-share) |
| B2, D2, on a grid connection | The solver adds the steps of the record's ramp limit and nomination. D56 holds those against the record before and what was posted | `init` now sets a ramp limit |
