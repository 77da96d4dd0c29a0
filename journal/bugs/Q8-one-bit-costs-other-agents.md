# Q8: one flipped bit in a sealed file left out other agents

Status: fixed

**How it showed.** An independent test of devices and gateways found it. A comma that became a point left out all 50 agents. A flipped agent number left out two.

**Cause.** The decimal mark was taken from damaged rows too. And rows were grouped by the agent that they named, whatever check they carried.

**Fix.** Rows that match their checks decide the mark. A row whose check shows that it belongs to another bid is ignored, so only that bid fails. The rest of that bid is looked for in other intervals too. A bid's only row is traced by trying each number that is one digit away. A damaged file is read twice for this.

**Test.** `test_one_damaged_row_costs_only_its_own_agent_and_interval` and `test_a_bids_only_row_that_strays_into_another_bid_costs_that_nothing`, in `tests/services/test_sealed_bids.py`.
