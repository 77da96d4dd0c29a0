# Tests of the OCPP and SunSpec adapters and the blueprints that were replaced

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_redialling_a_sunspec_device_does_not_renew_its_old_setpoint` waited for a trial of the timeout on each new connection | An old setpoint is not renewed by a redial | The same test. The timeout is now tried once, to spare flash, so it checks that the device's own deadline has not moved, and that a fault is shown |
| `test_trouble_is_reported_and_ends_by_itself` expected "neither model 704 nor 124" from an inverter that is listed as a battery | Trouble is reported | The same test. Reading comes first, so the message names the missing state of charge. `test_an_inverter_that_cannot_be_steered_is_still_read` has the missing control |
| `test_n422_an_inverter_that_is_held_at_zero_offers_its_sun_until_it_sleeps` called private methods | As its name says | The same test, through the running adapter |
