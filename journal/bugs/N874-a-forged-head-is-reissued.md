# N874. The API reissued the price of a head that the leader refused

Status: fixed

- **Found by** an independent test of the fix of K3.
- **How it showed.** Just after an upgrade from 2374d0c, `/api/schedule` gave a forged 995 for 95.
- **Cause.** As in N873.
- **Fix.** The coordinator reports that its head is unproved, and the console then answers 424.
- **Test.** `test_it_does_once_no_host_bears_out_the_head`.
- **The rest.** A console still served that head until its own coordinator had led for 3 s, and a standby's did so for good. Now an unsigned head is served only while the console's own leader has passed its check, and serves from that very end. The same holds for the records before it. See `test_nor_is_it_served_until_the_consoles_own_leader_has_checked_it`.
- **Cost.** After an upgrade from 2374d0c, a standby's console answers 424 until the first new record.
