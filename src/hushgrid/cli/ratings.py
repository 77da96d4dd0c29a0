"""A rating, as the options of `init` and `enroll` give it."""

import argparse
import contextlib

from hushgrid.market.units import MAX_AGENT_KW


def parse_rating(text: str) -> float:
    """Returns it in kW. Every agent has one, since its bids are proved against it."""
    with contextlib.suppress(ValueError):
        if 0 < float(text) <= MAX_AGENT_KW:
            return float(text)
    raise argparse.ArgumentTypeError(
        f"every agent needs a rating: give a number of kW above 0 and up to {MAX_AGENT_KW:.0f}, not {text!r}"
    )
