# N16: an operator could keep a host sealing for a stolen auditor's key, for ever

Status: fixed

**How it showed.** The auditor's key was replaced and revoked, the directory was kept from a host, and that host's certificate was renewed. It went on sealing for the old key, with which an operator can [read it](B9-operator-and-auditor.md).

**Cause.** Other stolen keys end with their certificates. The auditor's has none, and news of its replacement reached a host only through the operator.

**Fix.** A host's certificate says how many of the auditor's keys were revoked when it was issued. A host whose directory lists no later key seals nothing, and says why.
So the board can end the theft at once by renewing, and it ends by itself within a certificate's life, like any other revocation that the operator withholds.

**Set aside.** An end date for the key would stop the whole market whenever the board forgot to copy a directory.

**Test.** `tests/findings/test_n16_stolen_auditor_key.py`, which failed before.

**Cost.** One more extension in hosts' certificates, once a key has been revoked. Until its next certificate, a host that is kept from the directory can still be read.

An independent attack kept the next certificate from a running host too. A cell's directory has no end, and the host still had its key for seals after its own certificate had expired. Now it has none then
(`once_its_own_has_expired`, which failed before). Honest nodes refuse such a host anyway. New chains, cells and renewal through the service were only read, and looked sound.
