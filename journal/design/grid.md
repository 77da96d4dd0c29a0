# Getting readings and controls to the leader

> **Superseded in part** by [signed-posts.md](signed-posts.md). Posts are now signed.

The leader needs the meter's reading, the wholesale price and the operator's orders at each gate. They arrive at a console, which has no connection to any coordinator, and the lead may change at any moment.

| way | why not, or why |
|---|---|
| a socket from the console to its coordinator | A follower would have to pass it on, and an order would die with a leader. Not built |
| each coordinator's config | Three files to keep alike, and no record of who changed what. It remains as the default |
| one value beside the ledger, changed by compare-and-swap | Chosen. Any console can write it, the leader reads it once a gate, and the protocol gains no message |

That value is not in a backup, and can be damaged. So each record repeats the controls and the residual.

Day-ahead prices for the forecast were first meant to come the same way. They go to the auditor instead, since an operator that shapes the forecast could set one home apart.

## What was seen

With three coordinators on etcd, two brokers, 600 homes and a period of 2 s, a target set on a follower's page was in the next record, and still held after the leader was killed.
A jump of 1.4 MW at the meter gave a fresh record one interval later, with every battery discharging and 461 kW over the limit. An acknowledgement made on one console showed on another.

A reading is always one interval late. In the interval of that jump the true import was above the schedule by all of it, and when the load fell, below it by as much. No alarm comes sooner than the next record.

The price at the cap is recorded as 17,477 and not 17,500. That is within the tolerance, as for any other step.

## Every coordinator hears the meter

A follower was paused while the meter read 1,000, 2,000 and 300 kW. On waking it posted 1,000 and throttled the rest, and the next record's residual was 700 kW too high.

| way to keep readings in order | why not, or why |
|---|---|
| only the leader posts | Readings are lost while the lead changes, and a leader can pause too |
| date each as it is heard | A paused process hears them all on waking, and clocks differ |
| look at what is posted, make a round trip to the broker, then post the newest unless another has | Chosen. It needs no clock, only that the broker keeps one connection's packets in order |

That does not say under which record a waiting message came, so after a pause they are dropped.

## A generator that is out

Its zero was first made by zeroing its bid on the host. But it was then a held setpoint like any other: it expired after an hour, and `hushgrid home` clipped it back up to `min_kw`.
The tests had run three intervals, with no real device. Now the setpoints name such generators. The other way was to call the zero fresh, but fresh means scheduled, to the checker and to every count of who acted.

## A console may be reading an old ledger

At first a console posted the whole new controls, numbered after the ledger's head, and the higher number won. I had thought of losing the posted value, but not of losing the head with it.
A tester wiped etcd, made changes, and restored. One change vanished. Three outnumbered the two on record, and silently started a generator that was out. A change that seemed to alter nothing was not posted at all.

Now a console posts only what to alter, and the leader applies that to the last record. It must know which orders are done:

| way | why not, or why |
|---|---|
| refuse changes while the ledger is behind | Nobody knows that it is until hosts reconnect |
| those up to the one that the head lists | A rolled-back store lacks that one, so its old orders would be applied again |
| search the ledger for each order | Exact, but a search of any length at the gate |
| those no later than the head's newest change | Chosen. The record's format stays. A console never dates an order before one that it can see, so its clock matters only while records are missing, and the loss then raises an alarm |

No rule saves an order whose only store is destroyed. Holding the call until the gate would take five minutes, so it answers 202, and consoles watch for the record.

## Against Clarabel

`tests/testbed/check/test_against_clarabel.py` plays 16 intervals on real processes, with envelopes, negative prices, and wholesale prices placed on homes' steps. Clarabel gets the unclipped bids, with the envelopes as constraints.
On 20 seeds `check` accepted every run, and in each interval the devices' setpoints cost what Clarabel's do. My first version drew wholesale prices blindly, and 12 of the 20 runs then had no tie with the grid at all.
