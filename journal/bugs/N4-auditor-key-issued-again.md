# N4: a restored authority issued an old key of the auditor's again, or revived one

Status: fixed

**How it showed.** With no node answering, an authority that was restored from a backup ran `replace-auditor-key`, and wrote the very key
that it had issued after the backup. And once its version had passed the nodes', they adopted a directory in which a key that
`revoke-auditor-keys` had ended could countersign again.

**Cause.** The auditor's key followed from the authority's key and a count. Nodes compared only revoked certificates, and this key has none.

**Fix.** Each new key is derived with a random salt, which the directory lists, so a backup and `recover` still restore it. Nodes refuse a later
directory that lets any key sign more than their own does. `recover` keeps every key's earliest end, and gives the auditor a new key if that ends its newest.

**Test.** The two tests named `of_the_auditors` in `tests/findings/test_w10_restored_authority.py`. Both failed before.

**Cost.** One more field in the directory.

An independent review read the change and its test, and found no way round it. It ran no attack of its own.
