"""A sensor's live readings count, though its clock goes back."""

import datetime
import json
import time

import pytest

from hushgrid.system.mqtt_readings import read
from hushgrid.system.sensor_clock import SensorClock

CLOCKS_GO_BACK_AT = datetime.datetime(2027, 10, 31, 1, tzinfo=datetime.UTC).timestamp()


@pytest.fixture
def in_berlin():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        yield patch
    time.tzset()


@pytest.mark.parametrize("after_s", [-3599, -1, 0, 1, 1800, 3599, 3600])
def test_a_local_time_is_read_rightly_in_both_hours_as_summer_time_ends(in_berlin, after_s):
    taken_at = CLOCKS_GO_BACK_AT + after_s
    stamp = time.strftime("%Y-%m-%dT%H:%M:%S", time.localtime(taken_at))
    with in_berlin.context() as patch:
        patch.setattr(time, "time", lambda: taken_at + 2)
        heard = read(json.dumps({"value": 1, "at": stamp}).encode())
    assert heard.taken_at == taken_at


@pytest.mark.parametrize("every_s", [0.5, 1, 10])
@pytest.mark.parametrize("back_s", [60, 3600, 1.8e9])
def test_readings_are_live_again_soon_after_a_clock_is_set_back_and_once_it_is_set_right(back_s, every_s):
    clock = SensorClock()
    stamped_ages_s = [0] * 3 + [back_s] * 8 + [0] * 3
    ages_s = [clock.age_s(age_s, k * every_s) for k, age_s in enumerate(stamped_ages_s)]
    assert ages_s[7:] == pytest.approx([0] * 7, abs=0.001)


@pytest.mark.parametrize(
    ("every_s", "stamped_ages_s"),
    [(1, [0, 0, 90, 0, 0]), (1, [0, *range(90, 100)]), (0.01, [0, *range(90, 80, -1)]), (1, [90] * 9)],
    ids=["one that was held up", "a frozen one", "a queue", "a slow line"],
)
def test_but_old_readings_stay_old(every_s, stamped_ages_s):
    clock = SensorClock()
    assert [clock.age_s(age_s, k * every_s) for k, age_s in enumerate(stamped_ages_s)] == stamped_ages_s


def test_a_frozen_sensor_grows_old_though_its_stamp_is_ahead():
    clock = SensorClock()
    assert [clock.age_s(now - 3600, now) for now in range(0, 400, 100)][1:] == [100, 200, 300]
