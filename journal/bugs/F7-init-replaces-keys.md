# F7: `init` replaced the authority's key, or the nodes'

Status: fixed

**How it showed.** With `register.json` or all of `authority/` moved aside, `enroll` advised `hushgrid init`. That exited 0,
and wrote new keys over the old. The same cause had other outlets:

- An authority that was restored from a backup gave a new host the number, and so the folder, of one enrolled since.
- `renew --new-key`, `replace-auditor-key` and `brokers --pair` wrote over the key that was still in force.
- `enroll DIR request` replaced a link to a key on a disk that was not mounted.
- `join` went ahead in another node's folder if that had no `node.toml`, and in the authority's.
- `envelopes --out` wrote over any file.

**Cause.** Keys were written like any other file, and only the register counted as a sign of a deployment.

**Fix.** Every command writes keys through `files.write_key`, which keeps a different key beside the new one, as
`node.old-1.key`. A command that was not asked to change a key refuses before it writes anything. `enroll` advises `init`
only where there is no trace of a deployment.

**Test.** `tests/findings/test_f7_no_command_overwrites_a_key.py`. Each of its cases failed before.

**Cost.** Old keys stay on disk until someone deletes them. An `init` that was cut short can't be repeated in the same
folder, and `envelopes --out` needs a new name each time.

An independent attack tried `init`, `ledger init`, `ledger export` and `request --new-key` on the folders of the authority, a node, a broker and a ledger. No key was lost.
