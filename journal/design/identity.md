# Identity: who may say who a node is

> **Superseded in part** by [commit.md](commit.md) and [directory-by-cell.md](directory-by-cell.md). Ending a key now withdraws no record, and the directory is in parts.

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

## A key signs only some intervals

Revocation at first cut links and nothing else: every key that a coordinator had ever had still verified. But hosts
carry signed records, and the leader heals the ledger from them. So a thief needed no link, only one host's journal
(`tests/findings/test_w5_revoked_key.py`).

Each key now has a last interval, set when its last certificate is revoked. It has no first, because a leader signs old
records again for hosts that catch up. Forgetting revoked keys altogether is simpler, but after each routine rotation no
host could heal the ledger with what it already holds. Where the time of a revocation is unknown (no period, or a
register in format 1) the key signs nothing: too short a range costs a catch-up, and too long a one lets a forgery in.

## Rotation in any order

A rotation is three files, copied by hand. Of the six orders, each with and without restarts, eight failed: a key was used
before the directory listed it, or a restart met a key beside the other key's certificate. Printing a better order
could have mended only the first kind. So a coordinator keeps a copy of the last key that the directory listed, and all twelve
pass (`tests/authority/test_key_rotation.py`). The price is a second file that holds a private key.

We expected the last step, revoking the old certificate, to be free. In 20 rotations in random order, on five hosts with a
period of 1 s, 4 of 70 intervals were stale. Each time the generator's host dropped its link to the old certificate during a
clearing, and was back within 10 ms. Hence the advice to revoke between clearings.

## The keys of seals

Each host must share a secret with the auditor, and the operator carries all that passes between them. These were
decided by reasoning:

- **X25519 between listed keys, not a secret handed out at enrolment.** A host that keeps its own key is still sent nothing
  secret, hosts never need a link to the auditor, and the auditor stores nothing for a host.
- **A host's exchange key is derived from `node.key`**, by HKDF. A file of its own would make a rotation four files, and
  24 orders. The price: the authority can't work the public half out from a certificate, so it travels in the signing
  request, and hosts enrolled earlier must send one again.
- **The directory lists the key of a host's oldest certificate that stands.** With the newest, a directory that arrived before the
  key would leave the host out. With both, the auditor would need telling which one each host had used. With the
  oldest, the change comes with `revoke --superseded`, which had to be last anyway. All six orders pass, with and without
  restarts (`tests/authority/test_key_rotation.py`).
- **A host with no usable key gets seals that only the auditor knows.** If they were zero, or known to the thief of a revoked
  key, the operator could name that host's homes in any set, and so meet the quorum with homes that are not there.
- **The auditor's key is derived from the authority's.** The same party holds both, and there is no second backup to forget.
  Keys are numbered by the directory, so after restoring an old backup, `recover` finds the right one.
- **A replica that lacks the listed key serves nothing, and waits.** With the old key its seals would be wrong, which looks like
  homes that cheat. At first it exited. But after a new key, a replica with a wiped disk has only the directory that it was first
  given, and so could never start to be sent the newer one. It now refuses as `other_directory`, which makes a coordinator send it.

Agreeing on one key takes 36 µs, so 14 s for 400,000 hosts. A replica does it when a host first takes part, and keeps the result
through new directories. The keys are one packed array: at 400,000 hosts they take the directory from 6.9 MB to 19.7 MB, and its
decoding from 0.30 s to 0.36 s.

## An authority restored from a backup

Outside testing restored the authority from a backup that was one change old. It signed a second version 7, which nodes ignored, so
`revoke` reported success and did nothing. Its version 8 then let a revoked host back in.

- **The authority asks before it signs,** even for a renewal, which changes no directory but could certify a revoked key again. It calls the
  auditor, since with a broker nothing else listens, and both belong to the board. It shows its own certificate on the ordinary port, and gets
  the signed directory. Posing as a coordinator would have needed no change in the nodes, but would replace the real one's link. The console
  is optional, needs a token, and is the operator's.
- **Asking is not enough,** because an authority may be kept off the network. After two changes it is *ahead* of the nodes, and comparing
  versions shows nothing. So revocations only grow: a node refuses a later directory that lacks one, and the authority applies the same rule to
  the answers. A chain of hashes would catch every lost change, but a node that had missed a version would need all those between.
- **A node keeps the directory that it started with, too.** It used to keep only those adopted later, and preferred the given file at an equal
  version. So a coordinator took the second version 7 at its next restart.
- **Recovery is a merge.** Taking the nodes' directory alone would drop a revocation signed since the restore. And the directory holds no
  serial numbers of standing certificates, so `recover` asks for those that it lacks, or it could never revoke them.

`tests/findings/test_w10_restored_authority.py` plays each of these.
