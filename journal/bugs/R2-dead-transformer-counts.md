# R2: `envelopes` counted a transformer that had no supply

Status: fixed

**How it showed.** An independent test of terms, envelopes and files found it. With an open switch on a spare transformer's cable, the live one ran at 198%. An open bus coupler did the same, and a step-up transformer gave 153%.

**Cause.** The command looked only at a transformer's own switches, and took its high side for the supply.

**Fix.** `cli/network_zones.py` takes pandapower's graph of the network, and works out from the supply which zones lie behind which. `cli/power_flow.py` then runs a power flow at the proposal, each way, and lowers what overloads.

**Test.** `test_homes_at_their_envelopes_fill_the_fullest_transformer_and_no_more`, which judges by a power flow of its own.
