# Identity: who may say who a node is

Masks protect a home only if the operator can't be its neighbours. So the operator must not issue
certificates, list the agents or draw the graph's seed. An enrolment authority does those three things,
offline, and everything that it says is signed and can travel through the coordinators.

These were decided by reasoning, not by trying alternatives:

- **A certificate names a role and a number, not an address.** Nodes move, and sit behind tunnels. The dialling end
  checks the name that it meant to reach, and a listener takes only hosts, so a coordinator's key opens no neighbour's link.
- **Revocation is a list of serial numbers in the directory**, not a CRL. One signed, versioned file then carries
  every change, and live links can be held against it.
- **The answering end sends an empty frame before a link counts as up.** In TLS 1.3 a caller finishes its handshake before
  its certificate has been judged. Without the frame a revoked host would see a good connection each time, and never back off.
- **A coordinator signs records with its TLS key**, under a prefix that no handshake uses. One key is one thing to
  guard and renew. The directory keeps its earlier keys so that old records still verify.

The directory's arrays are stored as compressed differences. For 2,000,000 agents on 10,000 hosts it is
212 kB when each host's agents were enrolled together, most of it addresses, and 4.4 MB when agents are
scattered over hosts at random. Decoding takes 0.21 s and 0.18 s.

Provisioning keys and configs took 0.8 s for 1,000 hosts and 8 s for 10,000, on one core of a busy machine.
