# N1: a move of the ledger took back a record that devices had acted on

Status: fixed

**How it showed.** The coordinator ran on for one gate after the backup and `enroll chain`, against the runbook's order. The new ledger then got a second record for that interval,
fresh in one run and stale in another. Nothing warned, but for hosts that blamed their disks. With more records left behind, the auditor's log made the leader wait.

**Cause.** [F3's fix](F3-another-ledger.md) ended signatures for the old place at the move, also on records that hosts had already followed. Hosts set those aside, and then vouched that they held nothing newer.

**Fix.** The place matters only when a host is asked to follow a record. One that it holds counts for any place of the chain (`open_held_record`), so it stays in the journal and heals the new ledger.

**Test.** `tests/authority/test_chain.py`: `gets_them_back`.

**Cost.** If coordinators write at both places, hosts that followed the old one are now named as on another chain, and need [the runbook](../../docs/runbook.md#a-fork). Before, they dropped those records by themselves.
