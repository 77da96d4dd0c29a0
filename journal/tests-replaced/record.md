# Tests replaced when records reached version 6

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `device/test_records.py::test_devices_hold_unless_the_auditor_countersigned_the_record[older version]` | A coordinator can't avoid the countersignature by writing an older version | `test_a_host_takes_no_record_of_an_older_version_than_its_head`, in the same file: the record is now refused altogether |
