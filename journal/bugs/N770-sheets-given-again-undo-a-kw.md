# N770: sheets that were given again after a restore undid a kW

Status: fixed

**Found by** an independent test of the board's tools, on real processes.

**How it showed.** A sheet that was too large for the nodes' copy gave A 5 kW, and a later one 8 from last month. Given again in order, they left A at 5.

**Cause.** The later change had brought A's whole account back, so the first sheet counted as news from this month.

**Fix.** `recover` notes which accounts came back whole. Until `--restored`, no figure that such an account has had is news.

**Test.** `test_giving_the_sheets_again_in_order_does_not_undo_a_backdated_kw`.
