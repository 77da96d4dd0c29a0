"""Reads the month that an option names."""

import argparse
import re


def parse_month(text: str) -> str:
    """Returns it as YYYY-MM."""
    if (found := re.fullmatch(r"(19[7-9]\d|2\d{3})-(0?[1-9]|1[0-2])", text, re.ASCII)) is None:
        raise argparse.ArgumentTypeError(f"{text[:40]!r} is not a month such as 2027-01")
    return f"{found[1]}-{int(found[2]):02}"
