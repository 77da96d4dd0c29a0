# K16: a gateway's home passes its envelope with what it bids at any price

Status: open

**Found by.** A review of the project's own docs and journal.

**How it showed.** A fixed row of 7 kW is scheduled under an envelope of 4. Only its own host says so.

**Cause.** A host can't know which of a gateway's duties can give way.

**Fix.** None, and nothing was built. Each option breaks another promise in that example:

| option | what follows |
|---|---|
| Cut the row to 4 kW | A load that can't be steered draws 3 kW that the ledger lacks |
| Leave the home out | It still draws 7 kW, the ledger lacks all of it, and the record shows when |
| Tell the operator | The operator learns that this home draws over 4 kW in this interval. A count says the same of a host with one home |
| Tell the operator if the owner agrees | That is sound, but takes a new setting and message, and keeps no envelope. Such an owner can pass on `problems.txt` today |

**Test.** `test_a_gateways_home_keeps_its_envelope_whatever_it_bids`, in `tests/services/host/test_past_envelopes.py`, is expected to fail.
