"""Days and months are those of the cooperative's zone, whatever the machine's is."""

from datetime import date, timedelta

import pytest

from hushgrid.system.calendar import Calendar
from tests.zones import ZONES, machine_in, moment


@pytest.mark.parametrize("zone", [*ZONES, "America/Havana", "America/Santiago"])
def test_each_day_and_month_begins_just_as_the_one_before_ends(zone):
    """The clocks of the last two zones change at midnight."""
    calendar = Calendar(zone)
    with machine_in("Asia/Kathmandu"):
        for day in (date(2027, 1, 1) + timedelta(days) for days in range(365)):
            start = calendar.start_of(day)
            assert (calendar.day_of(start - 1), calendar.day_of(start)) == (day - timedelta(1), day)
            assert calendar.month_of(start) == f"{day:%Y-%m}"
            if day.day == 1:
                before, month = (calendar.month(calendar.month_of(at)) for at in (start - 1, start))
                assert before.ends_at == month.starts_at == start


def test_adelaide_is_half_an_hour_off_in_summer_and_in_winter():
    calendar = Calendar.named("australia/adelaide")
    hours = [calendar.offset_s(moment(day, "UTC")) / 3600 for day in ("2027-01-01", "2027-07-01")]
    assert hours == [10.5, 9.5]


@pytest.mark.parametrize("name", ["", "Berlin", "Europe", "../zones", "+01:00"])
def test_what_is_no_zone_is_refused(name):
    with pytest.raises(ValueError, match="not a zone such as"):
        Calendar.named(name)
