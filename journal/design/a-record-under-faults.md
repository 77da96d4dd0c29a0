# The core under faults, at db8e1cb5

No record was lost or forked, and no price, setpoint or credit was wrong for the inputs that its record names. Four bugs were found, all in what a console answers about posts: N930 to N933.

## The runs

Every node was a process with its own network namespace. The outside check's rig deployed them, fed bids, dealt the faults and polled. The posting client, the faults' order and the checker were new.
The checker shares no code with hushgrid or the outside check, and caught all five breaches that were planted in a history. The machine was shared.

There were 390 faults: 56 steps of a clock, 48 kills and SIGTERMs, 24 power cuts, 21 pauses, 34 cuts, 21 full and 20 slow disks, 20 wipes, 30 rollbacks, 65 changes of key, 29 of the directory, and 22 lies.
Only the lying host ran altered code. Clients sent 4,467 prices, readings, controls and events, of which 4,050 were confirmed.

| seed | faults | servers | homes | period | fresh intervals |
|---|---|---|---|---|---|
| 93011, 93013 | storms of up to three at a gate | one of each, SQLite | 302 | 10 s | 38 of 45, 45 of 59 |
| 93012 | storm | etcd, two auditors, cells | 302 | 10 s | 38 of 45 |
| 93014 | storm | etcd, cells | 2,752 | 14 s | 59 of 63 |
| 93015 | storm | etcd, two auditors | 302 | 10 s | 48 of 49 |
| 93016 | storm | SQLite, cells | 302 | 10 s | 43 of 49 |
| 93021 | none | one of each | 302 | 30 s | 64 of 65 |
| 93021 | one at each gate | one of each; etcd, two auditors, cells | 302 | 30 s | 30 of 31; 59 of 61 |
| 93021 | one node ill for two gates, and a change of key or directory | SQLite, cells; etcd, two auditors, cells | 302 | 30 s | 38 of 39; 63 of 65 |
| 93031 | a 1.5 s fsync for two gates, and such a change | one of each | 302 | 30 s | 22 of 25 |

Every stale interval of seed 93021 came while its nodes were first being started.

**Against the run with no fault,** all 177 prices were within tolerance, and 175 were identical. Intervals that lacked the struck host's own bids were not compared.

## The promises

| promise | verdict | evidence |
|---|---|---|
| B1, D2, D79 | held | Devices' rows added up in 536 intervals |
| B2 | held | 547 prices, against the bids that were sent |
| B3, B4, D14, D44, D46, D54 | held | 596 records in chains, with every hash that a client saw |
| B5, D1, D3, D4, D45, D74, D76 | held | 778,846 rows, of which 702,451 were fresh |
| B6, B7, D153 | held | 49 stale records and 184 reissues. B7 was judged in records and rows only |
| D5, D75 | held, with one case open | 53,139 held rows. Once a host was wiped between its bid and the record, and gave defaults, though its `setpoints.csv` had survived. That was not repeated |
| D6 | held | 596 records |
| D7, D8, B13 | held | 311 intervals in calms or with a 30 s period. In a storm, a liar's only neighbour lost its cover (M5) |
| D9 | **broken** | N933: for 10 to 40 ms a restarted console says that no prices are posted |
| D10, D12, D13, D77 | held | Every calm was fresh. No traceback, and no 5xx |
| D11, D24, D55, D117, D120, D123 | held as to intervals | None was lost in seed 93021. Their times were not judged |
| D15, D16 | held | 12 exports passed the project's two verifiers |
| D17 | held | 1,471 pages of the auditor's log |
| D19 | held | 43,578 answers |
| D20 | held in part | No false alarm about totals, damage or posts. Three times a server's wrong clock had a console blame healthy hosts' clocks |
| D38, D39 | held | Each false row or proof was left out. No honest host was called a liar |
| D41 | held for records | 501 prices were those of all the bids. A slow disk widens N931 |
| D42 | **broken** | N932: on an old disk, a console reads back old prices for 0.5 s |
| D43, D63, D83 | **broken** | N930: with a clock 6 s slow, a price is confirmed for a gate that has closed. It was found by reading. The storms' 596 records had the due price |
| D52 | held in part | No agent that failed to act was omitted. One record of 535 named seven hosts that had acted, as the leader was cut off until after the next gate. They were paid in full |
| D57 | held | None of 62,968 reads of etcd went back |
| D80, D82 | **broken** | N931: in 6 of 584 intervals, a reading just before the gate was confirmed and not used |
| D85, D86, D87, D88, D94, D95 | held | Controls, generators and events in 596 records. Of D87, only changes of key |
| D100 | held | 6,086 checks of credits, to the cent, against what devices were told |
| B8 to B10, B15, D22, D28, D71, D102 | not testable | They need transcripts, links or disks |
| B14, D34 to D36, D110, D135, D136, D167 to D170 | not testable | Scale, installing and the testbed |
| D29 to D33, D137 to D152, D160, D161 | not testable | There were only file gateways |
| All others | not tested, but for the lanes below | |

A lone auditor with a 1.5 s fsync made a clearing take about 25 s. With a change of key as well, it missed a deadline of 28 s twice.

## The outside check's own lanes

These ran on seeds 93001 to 93007 and 93041, and were judged by its own checker.

| lanes | also test | verdict |
|---|---|---|
| `storm_clocks`, `storm_changes`, `storm_full_disks`, `outage`, `shortage`, `boots`, `bad_files` | D26, D30, D31 | kept |
| `lying_members`, `colluders`, `lying_concentrator`, `forged` | B15, D40 | kept |
| `twin`, `lost_ledger`, `late_holders`, `moved_back`, `operations`, `stolen_keys` | D22, D23, D47 | kept |
| `lone_auditor`, `all_put_back` | | broken, as the README's known issues say |
