"""Reads the month that an option names, and spells a time for a report."""

import argparse
import re
from datetime import UTC, datetime


def utc(at: float) -> str:
    return f"{datetime.fromtimestamp(at, UTC):%Y-%m-%d %H:%M} UTC"


def parse_month(text: str) -> str:
    """Returns it as YYYY-MM."""
    if (found := re.fullmatch(r"(19[7-9]\d|2\d{3})-(0?[1-9]|1[0-2])", text, re.ASCII)) is None:
        raise argparse.ArgumentTypeError(f"{text[:40]!r} is not a month such as 2027-01")
    return f"{found[1]}-{int(found[2]):02}"
