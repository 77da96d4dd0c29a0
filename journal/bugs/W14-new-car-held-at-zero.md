# W14: a newly plugged-in car was held at 0 A

Status: fixed

**How it showed.** A car that needed 20 kWh within an hour got 0 A, with no warning, after the agent had been down, after the charger had been offline,
and after `Finishing` went straight to `Preparing`. So did one whose charger said `meterStart: 0` and then gave the total of its whole life.

**Cause.** Only the status `Available` ended the count of energy, and a charger does not repeat a status that we missed. `meterStart` was always believed.

**Fix.** Anything that could mean another car starts the count afresh: a transaction's start or stop, another transaction's id in a meter reading, a status that
comes only between transactions, or a reconnection after the departure has passed. A transaction means that a car is there, whatever the last status said.
The count starts from the first register above zero, or from `meterStart` if that register is between once and twice it.

**Test.** `tests/devices/test_charger_quirks.py`: `next_car`, `transaction_means_a_car`, `register_that_does_not_go_on`, `away_at_the_departure`.

**Not chosen.** Judging each step of the register by the time that has passed. After a day offline a whole life's register can look possible.

**Cost.** A car whose charger starts a second transaction gets `energy_kwh` again. If `meterStart` is not believed, the energy before the first reading is not counted.
A swap of cars can't be seen if the charger sends no transactions and is offline only between two departures.

An independent attack swapped cars in seven ways with `ocpp-rpc` against real processes, and each new car was charged. But a charger that went offline after a departure, and lost its messages,
kept the old count even days later. Any reconnection after the departure now counts afresh (`went_away_after_the_departure`). A car that is still short [keeps its departure](N76-restart-puts-off-a-departure.md).
