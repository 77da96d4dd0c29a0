# CN14: after a relief, one shortage locked an island for a day

Status: fixed

**Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** All 16 intervals watched were stale.

**Cause.** A stale record repeats the last price, so the same fixed load was bid again.

**Fix.** The homes give way by twice the imbalance, and by more with each such record. They draw no more than that for two hours. Taking a shortage for the cap, as first proposed, brings the low price back at once, and so the shortage in every other interval.

**Test.** `test_fixed_loads_give_way_to_an_imbalance_and_do_not_soon_bring_it_back` in `tests/market/test_reliefs.py`.

**Cost.** If the cause lasts, an interval is still stale every two hours. For those hours the homes take only their duties beyond what they drew.
