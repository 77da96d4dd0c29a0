# Tests replaced with the outer layer

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `tests/ledger/test_earlier_versions.py::test_a_message_of_another_version_is_told_from_rubbish` | A node of another release is counted as such, and is not cut off for sending rubbish | `tests/protocol/outer/test_later_additions.py::test_a_frame_of_another_release_is_told_from_rubbish`, with frames of 2374d0c and of later releases. The old case `first` is gone with its code: frames with no number at all are from before 2374d0c, and are now rubbish |
| `tests/transport/test_fuzz.py::test_hostile_frames_are_accepted_or_refused_and_never_crash_a_decoder`, its list of decoders | Each decoder both accepts and refuses, and none crashes | The same test, seed and count. The fuzzer's `directory` had become five decoders, so the list names all five |
