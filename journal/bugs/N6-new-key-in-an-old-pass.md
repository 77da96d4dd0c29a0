# N6: a host that changed its key in mid-clearing was accused of spoiling a total

Status: fixed

**How it showed.** In the outside check's lane `storm_changes`, the directory from `revoke --superseded` reached a host just after a gate. The
console said that it had spoiled a total, and its homes were left out. The price was right.

**Cause.** The pass ran under the gate's directory, but the host sealed with the key that its newest one listed. So its seals did not come off.

**Fix.** A host notes the version at which its seal key changed, and refuses a pass of an earlier one with `no_seal_key`. It does not go back to the old
key: that may be stolen, and an altered operator could keep announcing the old directory.

**Test.** `sits_out_a_pass_whose_directory_lists_another_key` in `tests/protocol/device/test_seals.py`, and
`from_which_directory_on_its_seal_key_counts` in `tests/authority/test_key_rotation.py`. Both failed before.

**Cost.** None: its homes miss that interval, as they did.

An independent review read the change and its test, and found no way round it. It ran no attack of its own.
