# The authority as a package, and three faults of a large directory

## The problem

The authority's rules were spread over `cli/`, `fleet/register.py` (647 lines) and `transport/enquiry.py`, and many took an `argparse.Namespace`.
Its register has to become a database, and its directory a roll for each cell: one join costs time in proportion to the fleet.

`python -m benchmarks.authority`, one run each, on three cores of a 32-core machine whose load was about 50. A join includes up to 0.5 s of waiting for its batch.

| homes | making | the authority's folder | one join | its CPU | it writes | the service holds | one revocation |
|---|---|---|---|---|---|---|---|
| 4,000 | 1.5 s | 1.2 MB | 0.7 s | 0.12 s | 2.3 MB | 77 MB | 0.8 s |
| 40,000 | 7.0 s | 12 MB | 1.2 s | 0.68 s | 23 MB | 167 MB | 1.1 s |
| 400,000 | 83 s | 123 MB | 9.8 s | 8.6 s | 232 MB | 1,031 MB | 6.7 s |

The homes are one cohort, and there are two concentrators. Each further one adds a directory to what a join writes.

## Where the seams are

| to replace | change |
|---|---|
| the register's file | `storage.py`. `deployment.py` and `older_formats.py` use only its name |
| the list of certificates in memory | `certificates.py`: by node, by key and by serial number, add and prolong. Each is one query |
| the whole directory | `publishing.py` makes and signs it, `cells.py` divides it, `node_folders.py` writes it, and `enquiry.py` and `service.py` hand it over |

A join still walks all certificates in `publishing.py`, and in `Register.issue_all` and `revoked_before_expiry`. `Register` also edits the `Directory` as its own state, so a new form of that reaches it, `recovery.py` and `answers.py` too.

- **An abstract store with two implementations** was rejected. There will be only one, and a migration.
- **`fleet/authority.py`, `invitations.py` and `broker_access.py` stay in `fleet/`,** since nodes read those formats. No node imports `hushgrid.authority`, and the layers' contract holds that.

To show that nothing changed, one script of 45 commands ran on the old code and the new, through renewals, revocations, a restore and a new chain.
Output, exit codes, file names, modes and configs were identical. Only where two options of `chain` are both wrong may the other be named first.

## Three faults, before and after

Each ran on real processes, with its mend taken out and put back.

| fault | how | before | after |
|---|---|---|---|
| The leader sent the directory again every 5 s, ahead of orders | 16 MB to two concentrators, at 8 Mbit/s each | the next interval was stale | fresh in 12.7 s |
| The auditor hung up behind a large offer | 60,000 homes, 100 Mbit/s | it answered 0 of 4 calls | 4 of 4 |
| The auditor finished a pass that the leader had dropped | 42 s for the auditor's part of a pass, and all brokers dead for 10 s | 88.7 s | 54.5 s |

The first two had relatives, which the first mends missed:

- **Three more senders repeated a directory:** a concentrator every 5 s to a leader that was behind, and the leader and the auditor at each `other_directory` refusal. Each now sends a version once on a link.
  One filter in the driver would be shorter. But a new leader sends its directory in order to be answered with a newer one, and hosts' messages can be lost in a broker.
- **The authority gave a call 5 s, whatever its size.** At 9 Mbit/s the auditor again answered 0 of 4. With a second more for each MiB, it answers 4 of 4.

Wrong guesses, in provoking the third: an outage of only the first pair of brokers drops no pass, since the homes' cells are on the second.
Nor does a concentrator's death. The leader then waits for the other cells to finish a pass that can no longer reach `min_share`, and that interval took 48 to 51 s for 27, with the mend or without. That is still so.
