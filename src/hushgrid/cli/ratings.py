"""A rating, as the options of `init` and `enroll` give it."""

import argparse
import contextlib
import math


def parse_rating(text: str) -> float:
    """A rating on the command line, in kW. "none" is an infinite one."""
    with contextlib.suppress(ValueError):
        rating_kw = math.inf if text == "none" else float(text)
        if rating_kw > 0:
            return rating_kw
    raise argparse.ArgumentTypeError(f'give a number of kW above 0, or "none", not {text!r}')
