# N960: a mistyped agent could not be taken back

Status: fixed

**How it showed.** An independent test of the board's tools, on real processes: one member's row named a neighbour's agent. The right sheet was refused for good, and the wrong member was paid.

**Cause.** Nothing removed an agent from an account.

**Fix.** `member --not-agent` does, and the refusal names it. `recover` plays that again. A sheet alone does not do it: a home that changes hands gives the same sheet, and its earlier pay must stay where it is.

**Test.** `test_an_agent_that_was_named_by_mistake_can_be_taken_back_for_good`.
