# Leads: what two testers of homes and devices had no time for

Status: fixed

**Found by.** Independent tests of a home over MQTT, and of chargers, inverters and gateways, by reading the code. Each lead that is called shown
failed its test here before the fix. They were shown in one process, and not on a running market. The tests are in `tests/devices/`.

| lead | how it showed | fix | test |
|---|---|---|---|
| A ceiling is learnt as a share | Shown | [Q4](Q4-ceiling-scales-up-a-cut.md) | There |
| A meter's clock is a minute slow | Shown | [N720](N720-meter-in-parts-is-misdated.md) | There |
| A charger is offline just at a gate | Shown | [N723](N723-blip-at-a-gate-frees-the-car.md) | There |
| A slow generator gives 5 to 10% less than it is told | Shown: at a high price it was run down from 5,000 to 2,470 kW in 16 intervals | Its share is of its rating, and not of what it can ramp to | `test_a_slow_generator_that_gives_a_little_less_than_it_is_told_is_not_run_down` |
| A departure passes while `needed_kwh` is silent | Shown: the next stay was bid at any price | A car that needs more after a silence has been out. An OCPP charger's count can't show that, so its car still hurries | `test_a_car_that_was_silent_at_its_departure_hurries_only_if_it_stayed` |
| A slow disk | Shown: no reading was taken and nothing was cut, for as long as one flush hung | Notes, the status and choices are written beside the devices' thread | `test_slow_disk.py` |
| A hybrid's losses at night | Shown: 2.3 kW was counted for an output of 2 | Its battery gives no more than its output | `test_a_hybrids_parts_add_up_to_its_output_at_night` |
| `on_state = 4`, and the second relay is offline | Shown: blocked for all of three hours | After ten minutes with no power the pump gets state 3, which is then normal operation | `test_a_second_relay_that_is_offline_does_not_leave_the_pump_blocked` |
| One high reading, or Wh that are called kWh | Shown: 15 or all 20 kWh were counted in three minutes | No step counts that there was no time to give | `test_energy_that_there_was_no_time_to_give_ends_no_charge` |

They also noted these, without counting them.

| seen | verdict |
|---|---|
| Of two like batteries with modes, and room for one, neither charged | It did not last in any of 24 simulated houses. `test_two_like_batteries_with_modes_and_room_for_one_do_not_both_wait` guards it |
| A gate just after a cut bids `base` too low | [N791](N791-a-gate-lifts-a-cut.md) |
| A command is cut between a gate and its record, and is still marked fresh | Shown. It is now marked stale: `test_a_setpoint_that_a_gate_cuts_before_the_next_record_is_marked_stale` |
| The last setpoint counts for 0.1 s after a restart | Shown. Setpoints now go first: `test_an_agent_that_starts_ends_its_earlier_setpoint_before_it_says_that_it_is_online` |
| A charger with no TriggerMessage is not steered after a restart, until it gives a status | Shown. Its power now shows that it is charging: `test_a_charger_that_cannot_be_asked_its_status_shows_its_car_by_charging` |
| An inverter was held low after a cloud | Shown, for 57 s: the meter saw the sun first, and that was taken for other export. Panels may now have risen to their limit since their reading: `test_panels_get_their_room_back_after_a_cloud_though_the_meter_shows_the_sun_first` |
| A battery was cut just after the first gate | Shown on real processes, in 4 of 12 runs of 0.3.0. With no steady moment yet, a meter that showed its start first was taken for other load. The rest now stays as it was while a command takes effect: `test_a_battery_is_not_cut_at_the_first_gate_though_the_meter_shows_its_start_first` |
| A load point that is removed from evcc counts for good | Shown: [N1203](N1203-a-removed-load-point-counts.md) |
| A silent car keeps an assumed fuse binding | True, and kept: it may be drawing, and the heating's duty is spared. `test_a_car_that_is_silent_may_draw` |
| A tank chatters in random house 1116 | It did not show. That tank switched once in four intervals of 300 s, and never in seven of 150 s. In houses 1100 to 1115 none switched twice |
