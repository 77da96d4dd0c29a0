# More real devices: public reports that the rewrite had not seen

## The problem

The adapters, the limits and the measured bids were rewritten against one set of public bug reports
([chargers](chargers.md), [SunSpec](sunspec.md), [limits](limits-and-measured-bids.md)). Passing those says little of the next report.
So further ones were played by someone who had not written that code. Each ran in a market of real processes with intervals of 2 s, against a mock device.

The reports were not drawn at random. The code was read first, and the search went where it looked weak. So the share that failed says nothing of real homes.
Only the facts of each report were taken, from excerpts of its thread. A mock is our reading of those facts, and no real device was tried.

## What happened

"At first" is a34220e. The tests are in `tests/devices/test_field_reports.py`.

| report | the device | at first | what mends it |
|---|---|---|---|
| https://github.com/evcc-io/evcc/pull/33020 | A charger ends its transaction at 0 A, and says `Finishing` | The car was taken to have left. It never charged, and nothing said so | A transaction that ends under our zero is *cut off*. The stay and its count go on, and we start another |
| https://github.com/goecharger/go-eCharger-API-v2/issues/155 | A charger ignores the limit that resumes a charge | It passed the fuse for 2.1 s of 16, and was stopped each time | The limit is sent again when the status turns to `Charging`, and an excess in the first 2 s is not passed on |
| https://github.com/evcc-io/evcc/issues/16768 | A charger rejects a profile of 0 A. The mock always does | Reported. But a retry at full power cleared the fault, so the ledger came back to 0.5 kW for 4.18 | The retry is of the limit that was refused |
| https://github.com/lbbrhzn/ocpp/issues/2158 | A charger seems to take only a relative default profile | Counted and reported, but never steered | Relative profiles are tried next. A kind that gets no answer goes last |
| https://github.com/lbbrhzn/ocpp/issues/221 | Some chargers are said to take only a `ChargePointMaxProfile` | The same | That is tried last, on a station with one connector |
| https://github.com/lbbrhzn/ocpp/issues/394 | The power reads 0 during a charge. The mock's register rises | 0.5 kW for 4.18 | A power of next to nothing gives way to the register |
| https://github.com/lbbrhzn/ocpp/issues/1838 | Each message repeats the register of `Transaction.Begin` | Right in the report's order. In the other, the car's energy was never counted | That sample gives way to any other |
| https://github.com/evcc-io/evcc/pull/23878 | A charger stops metering when it stops charging | Right | |
| https://github.com/lbbrhzn/ocpp/issues/1311 | Its only current is on phase `N` | Right | |
| https://github.com/dingo35/SmartEVSE-3.5/issues/335 | A car takes nothing at the least current | It was let go, and so passed the fuse for 55% of the time | The guard holds a car that is let go to the limits. The message names `min_amps` |
| https://github.com/jbuehl/solaredge/issues/80 | An inverter fails a request in a connection's first second. The mock hangs up | Never read: 0.5 kW for −3.5 | After a new connection has failed, each is left 1.5 s to wake |
| https://github.com/CJNE/ha-sunspec/issues/37 | An inverter fails a request now and then. The mock is a hybrid, and does so during the scan | The rest of its models were lost, and its battery counted twice: −13.5 kW for −8.5 | A request is made again, and a scan ends only at a refusal or a second failure |
| https://github.com/TheRealMoeder/Energy2Shelly_ESP/issues/47 | New firmware shifts a meter's registers by one. The mock keeps its connection, as behind a proxy | 0 kW for 2, with no word | The last model's header is checked before each reading and write |
| https://github.com/grid-x/modbus/issues/26 | Each answer is that of the request before | Right in the market's one run. Played against the reader alone, it lost the power in four runs of four | An answer of the wrong length closes the connection |
| https://github.com/evcc-io/evcc/issues/2162 | The scale factor changes between readings | Right | |
| https://github.com/macxq/foxess-ha/issues/82 | An inverter draws 120 W at night | No false alarm. Those 120 W are not bid, which is within the 0.15 kW that a device may be off | Left so |
| https://github.com/dsmrreader/dsmr-reader/issues/1620 | A meter gives import and export on two topics | The file could not say so | A power may be a list of parts |
| https://github.com/syssi/esphome-soyosource-gtn-virtual-meter/issues/76 | A meter gives each phase on a topic, and no total | The same | The same |
| https://github.com/tomquist/AstraMeter/issues/348 | A value is `331.74 W` | Nonsense, so the home sat out | A number may end in the unit that the file names |
| https://github.com/Koenkk/zigbee2mqtt/issues/13329 | A plug now and then gives −8,388,608 W | Right | |
| https://github.com/stuartpittaway/diyBMSv4ESP32/issues/117 | A battery's charge sticks at 105% | Nonsense, so it was never steered | Up to 110% is full |
| https://github.com/camueller/SmartApplianceEnabler/issues/360 | A heat pump turns on its backup heater. The mock draws 9 kW, on a rating of 3 | Nonsense, and bid at 3 kW: 7.18 kW for 13.18, on a fuse of 10 | A device that only draws is believed up to six times its rating, and reported |
| https://github.com/traktore-org/sem-community/issues/843 | A fuse of 3 × 25 A blows by the phase | A car on one phase got 32 A | [The fuse is kept by the phase](fuse-by-the-phase.md) |

## Choices

- **A cut-off transaction.** We could stop sending zero to such a charger, and leave it its least current. That would pass a fuse, so we restart instead.
  An owner who ends a waiting car's transaction with a card looks much the same, and that car is started again. That errs as the rest does: in doubt the car gets more.
  The count is kept only if the next transaction follows our own request, or the next car would inherit it.
- **Sending the limit again** was not enough alone: 2.2 s past the fuse, as before. The guard saw the first reading, stopped the car, and so made it resume once more.
  The charger still draws too much for the moment between its resuming and our profile, which no central system can prevent.
- **An overload.** Believing every power would bid a reading in watts as kilowatts, and the plug's spike too. Believing none passed the fuse. Six times covers a 9 kW heater on a 2 kW pump,
  and a three-phase charger that the file gives one phase. The cost is that 15 W, sent as kilowatts, is bid as 15 kW. It is reported. Devices that give power keep the old range, since believing too much of that would make room that is not there.
- **Modbus transaction numbers** would catch every stray answer. The library always sends 0, and some gateways don't echo them (https://github.com/kellerza/sunsynk/issues/680).
  So we go by length. One stray answer of the right length can still pass, until the next request of another length.
- **A sum** was first made only once every part had been heard anew. That locks on to the wrong boundary if the agent starts in the middle of a burst, and then always mixes two readings.
  It is now made at each part, so a mix lasts only until the burst ends.
- **A car that takes nothing** first got a state of its own, in which it kept its commands. The guard's ceiling on any car that is let go came meanwhile and covers more, so that state was deleted.
