# T6: a test sent more than a guard allows, and another took a port too soon

Status: fixed

Both failed in one run of CI in four, on a busy machine. Neither is a fault of the product.

**`test_frames_of_any_size_arrive_in_order`** raised the limit on frames, and sent 40 MB to a host of four agents. A guard closes such a host's connection once 20 MB wait for it, and the rest of the frame is lost.
That happened if the guard looked while the receiver was behind: in 2 runs of 30 on two crowded cores. Holding the receiver back for 1.5 s forced the close. No real frame for four agents is near that size.
The host now has 40 agents, which may have 56 MB waiting, and the same hold closed nothing. The frames, the limits and the assertion are as before.

**`test_after_a_blackout_a_copy_that_takes_25_s`** killed etcd, waited for its lock, and listened on its port, which was still in use. A dying process gives up its files one by one.
That cause is inferred from the code, and was not forced. The test now waits for the port too.
