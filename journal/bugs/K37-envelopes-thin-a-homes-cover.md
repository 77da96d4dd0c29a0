# K37: envelopes could thin one home's cover

Status: partly fixed

**Found by.** A reading of the threat model, which had no figure for it.

**How it showed.** `benchmarks.chosen_home.thin_cover` counts the victims that respond at a price where no other honest home does, among 3,000.

| terms | victims alone, % (the worst hour) |
|---|---|
| none | 0 (0) |
| a fee of 150, or of 1,000 | 0.1 (0.5) |
| the crowd may import and export 2 kW, and the victim anything | 14.9 (32.0) |
| and a tenth of the crowd anything too | 1.6 (4.0) |
| and a quarter | 0.1 (0.5) |
| the crowd 2 kW, and the victim 4 | 9.2 (30.5) |
| the crowd 2 kW, and the victim 2.5 | 0.6 (2.5) |
| the crowd 4 kW, and the victim anything | 0.2 (1.0) |
| the crowd may export 2 kW, and import anything | 0.4 (1.5) |

We had expected the fee and any unlike envelopes to matter. Only very tight limits on import do.

**Cause.** Such a limit cuts off the cheap end of the crowd's bids.

**Fix.** If over three quarters of the homes may import under 4 kW, `terms` refuses to give any home over a quarter more than they have. It names a home, and the limit that would do.
A rule by transformer would not help: the board has no network, and the operator's could give the victim a transformer of its own.

A home that joins later gets the widest envelope that hides it. And the homes with room are a kind in [the census](../design/kinds-of-home.md), so the operator can't leave them out.

**What is left.** The census does not cover homes on shared hosts.

**Test.** `tests/privacy/test_thin_envelopes.py`, and `leave_them_room` in `tests/privacy/test_kinds_of_home.py`.
