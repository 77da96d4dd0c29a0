"""The real host and coordinator logic, on a virtual clock, network and disks. Everything follows from a seed.

    cluster = Cluster(Setup(fleet, bids_of, Timetable(None, intervals=3), faults=Faults(loss=0.01)), seed=7)
    cluster.run()
    findings = audit(cluster)

`cluster.ledger.records` is the ledger, `cluster.setpoints(i)` what the journals hold, `cluster.notes` the
faults injected, and `cluster.acts` every call to a device. `Setup.wrap` can put something around each
node and its world. `stories` draws a whole set-up from one seed, and `campaign` plays it under a `nemesis`.
"""
