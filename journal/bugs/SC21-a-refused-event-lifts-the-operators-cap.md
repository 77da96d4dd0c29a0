# SC21: a supplier's refused event later lifted the operator's own cap and guard

Status: fixed. Found by an independent test of the schedule, the plan and events.

**How it showed.** The operator called two hours with a cap of 400 kW. The supplier asked for 800 kW in the second, and was refused. As that hour began, the import rose to 800 kW, and the alarm ended.

**Cause.** `follow` compares only what is left of events. So it took any event for the supplier's once their remaining hours were equal, and it lengthened any event that ended at the gate at which a request began.

**Fix.** Only an event that had the supplier's cap in the interval before is lengthened. An operator's event is taken over only before it begins, or if the supplier's stretch had begun when the operator called it. For that the VEN's list keeps the last four hours of each request. A takeover keeps the lower cap and guard, as an override.

Keeping the lower limits alone was not enough: the supplier could then have withdrawn its refused event, and so cancelled the operator's.

The first fix also took over a running event if the supplier's stretch seemed to begin with it. An independent test of that fix showed that a stretch of two hourly caps seems so once its first hour has passed. The list's past can show that a stretch began early, but never that it did not.

**Test.** `test_a_refused_event_never_touches_the_operators_own` and the two after it, in `tests/market/test_following.py`.

**Cost.** A request for the hours of an operator's event that is already running raises `ven_failing`, and the operator sets the cap.
