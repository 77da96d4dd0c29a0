# N422: an inverter that is held at zero goes on offering sun that has gone

Status: open

**How it showed.** An independent tester found it on real processes. At a price of -200, a SunSpec inverter with 5 kW of sun was held at zero. The sun went, and it was still bid at 5 kW.
When the price rose to 95 it was scheduled 5 kW, marked fresh, and had none to give. The next bid was right. An inverter whose sun stayed was bid rightly throughout.

**Cause.** While a limit binds, the panels are taken to have what they last had ([N130](N130-curtailment-ends.md)). At a limit of zero the output is the same with sun and without.

**Test.** `test_n422_*` in `tests/findings/test_n420_to_n423_more_real_devices.py`, which is expected to fail.

**No fix has been tried.** The limit could be lifted for a moment before each gate, but that breaks the setpoint. The old figure could lapse, but then the bid is too low when the sun has stayed. Some inverters give their state or their DC voltage, which would show the night.
