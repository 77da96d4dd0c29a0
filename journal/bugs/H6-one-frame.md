# H6: a frame is unpacked before its sender's role is checked

Status: fixed

**How it showed.** One `AuditStanding` of 64 MB from a home took any node to 2.6 GB.

**Cause.** [Limits on frames and lists](../design/sizes.md) had ended that case. But a frame was still unpacked whatever its kind, and a large host's limit is hundreds of megabytes.
A `CellStates` of 1.5 MB from a host took 17 MB, and its sender was not named.

**Fix.** A host's frames have a decoder of their own, which knows only the kinds that hosts send, and refuses any other at its name. That counts as rubbish, so the sender is soon cut off and named.

**Test.** `tests/transport/test_byte_limit.py`. All three failed before.

**Cost.** None. A new kind of message from a host must be added to `SentByHosts`. The simulator decodes in the same way, so it shows an omission.
