# Tests changed with the pages

None was deleted. These assertions changed with what the pages say.

| old assertion | the promise | now |
|---|---|---|
| `test_page.py`: with cells, "1,500 gone: 77 and 1,499 more" | An operator can find a cell's missing hosts | The count stays there. Hosts come on request: `test_alarms.py::test_a_cells_missing_hosts_are_those_left_out_or_in_trouble` |
| `test_page.py`: banners titled by their codes | Each problem is a banner | The same, by their titles |
| `test_real_home.py`: "+7.36 kW setpoint" and the like | The page shows what a device was told | The same, in the new words. That test still checks the setpoint and the charger's profile |
| `test_real_home.py`: "masked sum" on the page | The page lists what left the house | `tests/pages/tour.py`, `all_is_well` |
