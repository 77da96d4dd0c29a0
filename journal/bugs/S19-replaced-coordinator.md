# S19: a node that lost its `data_dir` never caught up with a new coordinator

Status: fixed

**How it showed.** A coordinator was replaced. A node then lost its `data_dir`, and started from the directory that it was first given. A host stayed out for good. With the auditor every interval was stale,
and it never heard that the old coordinator was revoked.

**Cause.** The node refused a coordinator that its directory did not list, and only that coordinator could have sent it a newer one. With direct links a host did not even know the address.

**Fix.** A coordinator is let in on its certificate, as a concentrator already was. Its records still need a key that the directory lists.
A host with direct links that reaches no coordinator asks a neighbour for a newer directory every 3 s.

**Test.** `tests/authority/test_replaced_coordinator.py`.

**Limit.** The directory must fit a frame between the two hosts, which is 95 kB for each agent of the smaller. In a fleet of over a thousand one-home hosts with direct links, copy it by hand.

**Cost.** One more small frame between hosts, only while no coordinator is reached.

An independent review read the change and found nothing more. It ran no attack on it.
