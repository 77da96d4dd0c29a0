"""Reads the month or zone that an option names, and spells a time for a report."""

import argparse
import re
import warnings
from datetime import UTC, datetime

import tzlocal

from hushgrid.system.calendar import Calendar


def utc(at: float) -> str:
    return f"{datetime.fromtimestamp(at, UTC):%Y-%m-%d %H:%M} UTC"


def parse_zone(text: str) -> Calendar:
    try:
        return Calendar.named(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from error


def machines_calendar() -> Calendar:
    """Returns that of the zone to which this machine is set, or of UTC if that zone has no name."""
    try:
        with warnings.catch_warnings(action="ignore"):
            tzlocal.reload_localzone()
            return Calendar.named(tzlocal.get_localzone_name() or "UTC")
    except (LookupError, ValueError, OSError):
        return Calendar()


def parse_month(text: str) -> str:
    """Returns it as YYYY-MM."""
    if (found := re.fullmatch(r"(19[7-9]\d|2\d{3})-(0?[1-9]|1[0-2])", text, re.ASCII)) is None:
        raise argparse.ArgumentTypeError(f"{text[:40]!r} is not a month such as 2027-01")
    return f"{found[1]}-{int(found[2]):02}"
