# N54: after an outage, the residual came from a reading and a schedule that were hours apart

Status: fixed

**How it showed.** The last record scheduled 5,000 kW, with a residual of 1,500. Two hours later, with devices on their defaults, the meter read 1,600 kW, and a leader came back.
The next record got a residual of −3,400 kW, and `meter_stale` false. Stale records repeat the residual, so the first fresh one would have been cleared 4,900 kW out.

**Cause.** A reading is filed under the newest record, however old that is, and replaces the one that came before the gate.

**Fix.** A reading says when it came, unless its sender named the interval. The leader does not use one that came after its interval's deadline and period were both over, by the clocks of both the poster and the leader.
The residual is then held, and the record says `meter_stale`.

**Test.** `tests/console/test_reading_after_an_outage.py`, and `says_when_it_came` in `tests/services/test_meter.py`.

**Not chosen.** Dropping such readings as they come: one console with a fast clock would then lose them all.

**Cost.** A posted reading has one more field. After an outage the residual is one interval older than it might be, since the last good reading has been replaced.

An independent review, by reading, tried catching up through stale records and a failover, and found nothing. A sender that names the interval is believed.
