# A model's check of the tests replaced for the pages and for speed

The rows are those of [pages.md](pages.md) and [speed.md](speed.md).

| row | as strict? | what was done |
|---|---|---|
| A cell's missing hosts | No. The new test called a function, so no test saw a host's name on the page | `test_console_history.py` chooses a cell in the browser, and reads its hosts |
| Banners by their titles | Yes | |
| "+7.36 kW setpoint" | No. The new words had no figure, and after the restart nothing checked the car's power | `test_real_home.py` awaits "Waiting to charge", and "Charging at 7.4 kW" before and after the restart |
| "masked sum" | No. The tour looked only for the proof | It looks for both |
| A jump or a sleep in the save | Yes, up to the act: all 12 cases fail if a host reads its clock only when the record arrives. But nothing struck in the save, which can now follow the act | Two new tests strike there, with the leader away. Both pass, and fail if the host neither ends freshness nor holds |
| The cheap prover's cells | As strict as it can be. The emulators have no dither now, so they match real homes only within the bound on rounding, which is checked for both | |
| A certificate is read once | Yes. It fails without the cache | |

`tests/pages/tour.py` now loses the generator last. It still checks that the banners end and the host's homes come back.
