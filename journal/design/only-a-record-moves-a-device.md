# Only a record moves a device

An outside test found engines that stopped, loaded or ran on against the ledger. Each had been tested only against its own model. Three rules now have one place each.

| rule | place |
|---|---|
| Only a committed record moves a device | `devices/generating.py`: a bid makes an `Intent`, and `commit` carries it out |
| A bid and a receipt rest on a fresh reading | `Appliance.unreached` and `Appliance.is_failing` |
| An order to stop always gets through | `PlantLink._read_and_write`, and `Port.ceiling_and_left_s` for an engine that has stopped |

## How a hold keeps clear of a choice

A host cuts a held setpoint to the newest bid. So a choice in that bid, to stop or to take a fixed load, became a limit.

| option | verdict |
|---|---|
| Widen `physical_kw` | Argued, and not built. `held_within` forces a home's sum between its rows' ends whatever that column says. It also can't be wide for an ordinary stale interval and narrow for a shortage, so an island's engine would never load |
| A third pair of limits in `Bids` | Argued. It changes the journal's format |
| **Rows priced beyond the floor or the cap** | Chosen. No fresh record can take such a row, but its ends are limits. `physical_kw` is still free to state a step, so the record lists an engine that loads in a shortage. Reliefs use the same rows |

The same row, priced well above the engine's cost, lets an island keep an engine that would stop.

An engine below `min_kw` is the exception: in a stale interval it goes on through that range, since its owner has forbidden it to stay there.

## The campaign

`tests/devices/test_campaigns.py` plays an engine through its real Modbus adapter, and a house with a meter whose readings come apart. It judges by the machine and the ledger.
Its first 50 seeds found two more bugs, both mended. An engine that had stopped by the next gate was not reported if its state was `off`, as after a lost disk or before an outage.
And notes from before its loading let a stopped engine be started again. A house that restarts at a full fuse assumes the worst of its phases for a minute, and the judge allows that.

## A house on real processes

An outside soak of a whole house, at a period of 20 s, had 19 of 44 intervals over 0.3 kW from the ledger. The same two seeds now had 12, and 13 on a very busy machine.

| cause | first pair of runs | second, with a charger that speaks as it reconnects |
|---|--:|--:|
| Load or sun changed after the gate | 5 | 6 |
| The disk was wiped, and the next record says that the home did not act | 1 | 2 |
| The pump rested after a restart, which its bid leaves out for the last 30 s | 2 | 4 |
| After a restart the charger had not spoken by the gate. The agent waits 20 s for that | 4 | 0 |
| Not traced: a battery was cut by 2 kW as it stepped up | 0 | 1 |

The causes were read from each interval's powers and faults, and not from a log of the guard.

## Wrong guesses

- An engine's offer to go on, at its bare cost, seemed the gentlest. With the default ramp limit it was always taken.
- Letting the household's tick see a stopped engine is too late. The Modbus adapter reads and writes in one go, so the port itself must change the command.
- A slow ramp was first measured from the command to the gate. A unit at a ceiling then looked slow, and was counted too high for longer than before.
- Giving a car exactly its least current as room stopped it, by rounding.
