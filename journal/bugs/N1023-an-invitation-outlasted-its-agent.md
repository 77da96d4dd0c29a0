# N1023: an invitation for a neighbour's box outlasted `--not-agent`

Status: fixed

**How it showed.** An independent test of the fixes to pay: it blocked the right sheet, and could still take that box's place.

**Cause.** Only the agent was taken back.

**Fix.** The invitation is withdrawn with it.

**Test.** `test_an_agent_that_is_taken_back_leaves_no_invitation_to_its_box`.
