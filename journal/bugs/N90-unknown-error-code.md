# N90: a charger that answered with an error code of its own was never steered

Status: fixed

**How it showed.** A charger answered `GetCompositeSchedule` with `RpcFrameworkError`, a code that OCPP 1.6 lacks. The agent closed the connection before its first profile.

**Cause.** The library raises another kind of exception for such a code. [W17](W17-slow-charger-clock.md)'s fix makes that request, which many chargers lack, on every connection.

**Fix.** An error of any code is a refusal.

**Test.** `tests/devices/test_charger_quirks.py`: `any_error_for_a_composite_schedule`, also through `ocpp-rpc`.

**Cost.** None.
