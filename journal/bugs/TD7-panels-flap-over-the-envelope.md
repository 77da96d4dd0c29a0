# TD7: panels with no `available_kw` flapped over the envelope

Status: fixed

**Found by** an independent test of homes and gateways, on real processes.

**How it showed.** They were at 9 kW under a limit of 4 for a third of the time.

**Cause.** Their reading was taken for their sun, so they were let go once they obeyed.

**Fix.** Unknown sun counts as `peak_kw`.

**Test.** `test_with_no_word_of_their_sun_they_stay_within_the_envelope` in `tests/devices/test_panels_over_mqtt.py`.

**Cost.** Nothing that was measured.
