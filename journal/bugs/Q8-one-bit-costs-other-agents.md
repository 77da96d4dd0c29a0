# Q8: one flipped bit in a sealed file left out other agents

Status: partly fixed

**How it showed.** An independent test of devices and gateways found it. A comma that became a point left out all 50 agents. A flipped agent number left out two.

**Cause.** The decimal mark was taken from damaged rows too. And rows were grouped by the agent that they named, whatever check they carried.

**Fix.** Rows that match their checks decide the mark. A row whose check shows that it belongs to another bid is ignored, so only that bid fails. If it was that bid's only row, nothing shows whose it was, and the agent that it now names is still left out. A flipped interval likewise costs its agent that other interval too (strict xfail).

**Test.** `test_one_damaged_row_costs_only_its_own_agent_and_interval`.
