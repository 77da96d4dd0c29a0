# LM3: with a fifth of all packets lost, the price can be wrong

Status: open

**Found by** an independent test of the limits on real processes, at 34d21b08.

**How it showed.** 2,000 homes lost packets each way, and had no other fault. Two of ten fresh intervals with 20 to 27% of loss were wrong. One lacked 20 healthy homes, and its price
was 1.5% low. The other lacked 10, and was 0.9% low. Both had two passes. With 10% nothing was wrong, and with 30% both intervals were stale.
At bb538cf4, 1,000 emulated homes with 25% had 0.3 to 0.5% left out in each of three intervals, and the price was just within its tolerance.

**Cause.** TCP doubles its wait after each loss, so a packet that is lost seven times comes after 25 s. A home is in doubt for 14 s. Late answers lengthen that only while they keep coming.
Each further plan and pass then loses a few more homes. That is read from the code and the intervals' times: the homes that were left out were not traced one by one.

**What could fix it.** No fixed wait can, since such a home has sent what a dead one has. But a cell sees how many answers take over 4 s. While many do, it could wait until the deadline
for more than 0.1% of its homes. That was not tried. It would make a lossy fleet with churn stale.

**Test.** `test_homes_take_part_though_a_packet_of_each_is_lost_many_times_running`, whose second case is expected to fail.
