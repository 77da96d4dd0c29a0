# N874. The API reissued the price of a head that the leader refused

Status: fixed

- **Found by** an independent test of the fix of K3.
- **How it showed.** Just after an upgrade from 2374d0c, `/api/schedule` gave a forged 995 for 95.
- **Cause.** As in N873.
- **Fix.** The coordinator reports that its head is unproved, and the console then answers 424.
- **Test.** `test_it_does_once_no_host_bears_out_the_head`.
- **Left.** The console serves that head until its own coordinator has led for 3 s. A standby's console is not told.
