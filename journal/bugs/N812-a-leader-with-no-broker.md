# N812. A leader that had lost its brokers kept the lead

Status: fixed

- **Found by** an independent test of the core, as N811 and N812.
- **How it showed.** Cut off before the bids, it handed over after 130 s. Cut off after them, it committed a fresh record that no device got.
- **Cause.** Its reach counted every host with a session, and sessions outlive the connection to a broker.
- **Fix.** A coordinator counts none of its own hosts once no broker has returned its probes for 9 s. In one run of each case on real processes, the record was fresh after 9.8 s, and all had acted after 12 s. Pinging the hosts instead would queue hundreds of pings for each.
- **Test.** `test_a_leader_that_loses_every_broker_gives_way_and_every_host_acts`.
